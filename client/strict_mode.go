package client

// StrictMode selects the creates and bulk sends that a site must not accept without the other site, even after a takeover.
type StrictMode int

const (
	// StrictNever is the default.
	StrictNever StrictMode = iota
	// StrictAfterUnknownOutcome selects those of which this Client has sent an attempt with an unknown outcome to the other site,
	// and those that a site may have forwarded to the other.
	StrictAfterUnknownOutcome
	// StrictAlways selects all, for a program that may be repeating the calls of an earlier process.
	StrictAlways
)

// getOtherSiteValue returns the value of otherSiteHeaderName, or "" to omit that header.
func (m StrictMode) getOtherSiteValue(hasTriedOtherSite bool) string {
	switch {
	case m == StrictAlways || m == StrictAfterUnknownOutcome && hasTriedOtherSite:
		return "strict"
	case hasTriedOtherSite:
		return "true"
	}
	return ""
}
