package admission

import "time"

// maxUnqueuedDelay is the time beyond the base round trip up to which a probe has met no queue.
const maxUnqueuedDelay = busyLinkDelay / 2

// probeSchedule reduces the probes to one pair per interval while the link has no queue. The last results stand in
// for the omitted probes, so that every period has the same weight in the medians. See journal/periodic-messages.md.
type probeSchedule struct {
	linkResult, siteResult ProbeResult
	// expiry is when the successor of linkResult is overdue, or zero if linkResult has met a queue.
	expiry       time.Time
	omittedCount int
}

func (s *probeSchedule) recordResult(now time.Time, crossesLink bool, result ProbeResult, baseRoundTrip time.Duration) {
	switch {
	case !crossesLink:
		s.siteResult = result
	case result.RoundTrip > baseRoundTrip+maxUnqueuedDelay:
		s.expiry = time.Time{}
	default:
		s.linkResult, s.expiry = result, now.Add(updateInterval+maxUnqueuedDelay)
	}
}

// omitProbes reports whether the last results replace the pair of probes that is due.
func (s *probeSchedule) omitProbes(now time.Time, isLinkLimited bool) bool {
	if s.omittedCount++; s.omittedCount == probesPerInterval || isLinkLimited || !now.Before(s.expiry) || s.siteResult.RoundTrip == 0 {
		s.omittedCount = 0
	}
	return s.omittedCount > 0
}

func (c *Controller) sampleRoundTrips(now time.Time) {
	isLinkLimited := c.Link.getState().Limit != 0
	c.mutex.Lock()
	isOmitted, linkResult, siteResult := c.probes.omitProbes(now, isLinkLimited), c.probes.linkResult, c.probes.siteResult
	c.mutex.Unlock()
	if isOmitted {
		c.recordRoundTrip(now, true, linkResult)
		c.recordRoundTrip(now, false, siteResult)
	} else {
		c.sendProbe(true)
		c.sendProbe(false)
	}
}

func (c *Controller) recordProbeResult(now time.Time, crossesLink bool, result ProbeResult) {
	c.recordRoundTrip(now, crossesLink, result)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.probes.recordResult(now, crossesLink, result, c.roundTrips.base.getValue()+c.siteRoundTrip.getValue())
}
