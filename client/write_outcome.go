package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

const (
	// otherSiteHeaderName tells a site that the other site may have created the request's envelopes.
	otherSiteHeaderName = "Serafin-Tried-Other-Site"
	// triedSiteHeaderName tells which site may have created them, for URLs behind which a load balancer selects the site.
	triedSiteHeaderName = "Serafin-Tried-Site"
	// strictForwardingHeaderName tells a site not to create a key that it may have forwarded, until the other site answers.
	strictForwardingHeaderName = "Serafin-Strict-Forwarding"
	maxUnresolvedWriteCount    = 10_000
	maxUnresolvedCreateCount   = 100_000
)

type writeID struct{ tenant, path, idempotencyKey string }

// parseTenant returns the subject of token, which outlives its renewal, or else token itself. The server verifies it.
func parseTenant(token string) string {
	var claims jwt.Claims
	if parsed, err := jwt.ParseSigned(token, []jose.SignatureAlgorithm{jose.EdDSA}); err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil {
		return token
	}
	return claims.Subject
}

// attemptSite is the destination of an attempt.
type attemptSite struct {
	// pool is nil for the site to which another has forwarded the attempt.
	pool *sitePool
	// answeringName is the site of the node that has answered, or empty.
	answeringName string
}

// writeOutcome is what the failed attempts of a write may have done.
type writeOutcome struct {
	isUnknown bool
	// unconfirmedAttempt is the latest answer with reasonOutcomeUnknown, or nil.
	unconfirmedAttempt error
	// sites holds the sites that may have applied an attempt, or may still apply it.
	sites []attemptSite
	// receiptSites holds the sites with single_site receipts for a create or a bulk send. They join sites if those are requested again.
	receiptSites []attemptSite
	// uncheckedSites holds the sites with such receipts that may also hold the missing rows of a bulk send, from another process.
	uncheckedSites []attemptSite
}

// recordFailure takes the error of an attempt that site may have received.
func (o *writeOutcome) recordFailure(site attemptSite, err error) {
	problem, isProblem := errors.AsType[*Problem](err)
	if isProblem && problem.Reason == reasonOutcomeUnknown {
		o.unconfirmedAttempt = problem
	}
	if isProblem && !isCallbackError(err) && problem.isDefinite() {
		o.recordForwarding(site, problem)
		o.isUnknown = o.isUnknown || problem.Reason == reasonKeyInDoubt
		return
	}
	o.isUnknown = true
	o.addSite(site)
}

// recordForwarding adds the peer of site if problem says that the peer may apply the attempt.
func (o *writeOutcome) recordForwarding(site attemptSite, problem *Problem) {
	if problem.IsNotAppliedHere {
		o.isUnknown = true
		o.addSite(attemptSite{answeringName: map[string]string{"a": "b", "b": "a"}[site.answeringName]})
	}
}

func (o *writeOutcome) addReceiptSite(site attemptSite) {
	if !slices.Contains(o.receiptSites, site) {
		o.receiptSites = append(slices.Clip(o.receiptSites), site)
	}
}

func (o *writeOutcome) addSite(site attemptSite) {
	if !slices.Contains(o.sites, site) {
		o.sites = append(slices.Clip(o.sites), site)
	}
}

// reportReceiptSites precedes a request for envelopes that may have single_site receipts.
func (o *writeOutcome) reportReceiptSites() {
	for _, site := range o.receiptSites {
		o.addSite(site)
	}
}

func (o *writeOutcome) setUnchecked(site attemptSite, isUnchecked bool) {
	o.uncheckedSites = slices.DeleteFunc(slices.Clone(o.uncheckedSites), func(other attemptSite) bool { return other == site })
	if isUnchecked {
		o.uncheckedSites = append(o.uncheckedSites, site)
	}
}

// listReportedSites returns the sites about which the next attempt tells the other site.
func (o *writeOutcome) listReportedSites() []attemptSite {
	return slices.Concat(o.sites, o.uncheckedSites)
}

func (o *writeOutcome) includesOtherSite(site *sitePool) bool {
	return slices.ContainsFunc(o.listReportedSites(), func(attempted attemptSite) bool { return attempted.pool != nil && attempted.pool != site })
}

// formatTriedSites returns the list of sites for triedSiteHeaderName.
func (o *writeOutcome) formatTriedSites() string {
	var names []string
	for _, attempted := range o.listReportedSites() {
		names = append(names, cmp.Or(attempted.answeringName, "unknown"))
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ",")
}

// isDefinite reports whether the answering site has not applied the attempt and never will.
func (p *Problem) isDefinite() bool {
	return p.IsNotApplied || p.IsNotAppliedHere || p.Status < http.StatusInternalServerError
}

// trackWrite runs send, which sends write, and wraps its error in a *WriteError. Calls with one key or identity run
// one at a time, so that each starts with the outcome of all earlier attempts.
func (c *Client) trackWrite(ctx context.Context, write *call, send func() error) error {
	id := writeID{c.tenant, write.path, cmp.Or(write.identity, write.idempotencyKey)}
	if id.idempotencyKey != "" {
		unlock, err := c.runningWrites.lockWrite(ctx, id)
		if err != nil {
			return &WriteError{IdempotencyKey: write.idempotencyKey, Err: err, IsOutcomeUnknown: true}
		}
		defer unlock()
	}
	var isFound bool
	if write.outcome, isFound = c.unresolvedCreates.Peek(id); !isFound {
		write.outcome, _ = c.unresolvedWrites.Peek(id)
	}
	receiptSites, _ := c.singleSiteCreates.Peek(id)
	for _, site := range receiptSites {
		write.outcome.addReceiptSite(site)
	}
	err := send()
	if err == nil && len(write.outcome.receiptSites) > 0 {
		c.singleSiteCreates.Add(id, write.outcome.receiptSites)
	}
	switch {
	case !write.outcome.isUnknown:
	case err == nil:
		c.unresolvedWrites.Remove(id)
		c.unresolvedCreates.Remove(id)
	case write.isCreate && len(write.outcome.listReportedSites())+len(write.outcome.receiptSites) > 0:
		c.unresolvedCreates.Add(id, write.outcome)
	default:
		c.unresolvedCreates.Remove(id)
		c.unresolvedWrites.Add(id, write.outcome)
	}
	if err == nil {
		return nil
	}
	return &WriteError{IdempotencyKey: write.idempotencyKey, Err: err, IsOutcomeUnknown: write.outcome.isUnknown || errors.Is(err, ErrVerification)}
}
