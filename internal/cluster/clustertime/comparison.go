package clustertime

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
)

const (
	// isolationTimeout is how long after the last reply from outside the site a comparison waits for another one.
	isolationTimeout = 3 * time.Second
	// comparisonHorizon is the longest suspension that cannot hide a deadline from HasDeadlinePassed, even before the next periodic round.
	comparisonHorizon = time.Hour
)

// comparison holds the callers of RequestComparison that wait for the same round.
type comparison struct {
	ended     chan struct{}
	callbacks []func()
	// needsAllReplies keeps a majority that has been suspended from ending the round, which then reads all clocks.
	needsAllReplies bool
}

// RequestComparison returns nil if deadline has passed. Otherwise all clocks of this machine may have stopped
// while deadline passed, and the result is closed once a round that starts after this call has compared them with the others.
// onEnd, unless nil, is called after that, and must not block.
func (c *Clock) RequestComparison(deadline time.Time, onEnd func()) <-chan struct{} {
	if !c.GuessTime().Before(deadline) {
		return nil
	}
	return c.joinComparison(false, onEnd)
}

func (c *Clock) joinComparison(needsAllReplies bool, onEnd func()) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextComparison == nil {
		c.nextComparison = &comparison{ended: make(chan struct{})}
		c.RequestRound()
	}
	c.nextComparison.needsAllReplies = c.nextComparison.needsAllReplies || needsAllReplies
	if onEnd != nil {
		c.nextComparison.callbacks = append(c.nextComparison.callbacks, onEnd)
	}
	return c.nextComparison.ended
}

// HasDeadlinePassed waits for RequestComparison if deadline is within comparisonHorizon, and then returns the first result of JudgeDeadline.
func (c *Clock) HasDeadlinePassed(deadline time.Time) bool {
	if deadline.Sub(c.GuessTime()) <= comparisonHorizon {
		if compared := c.RequestComparison(deadline, nil); compared != nil {
			select {
			case <-compared:
			case <-c.stopped:
			}
		}
	}
	hasPassed, _ := c.JudgeDeadline(deadline)
	return hasPassed
}

// JudgeDeadline does not wait. isDisputed means that deadline has passed by the time of one location, and not by that of another.
func (c *Clock) JudgeDeadline(deadline time.Time) (hasPassed, isDisputed bool) {
	latest, earliest := cmp.Or(c.latest.Load(), &estimate{}), c.GetEarliestReportedTime()
	if !earliest.Add(latest.disputedLead).Before(deadline) {
		return true, false
	}
	return false, !earliest.Add(c.GetDisputedSpan()).Before(deadline)
}

// GetDisputedSpan returns the time between the earliest and the latest report that no two locations have outvoted.
func (c *Clock) GetDisputedSpan() time.Duration {
	contested := cmp.Or(c.latest.Load(), &estimate{}).getContestedRange()
	return contested.lag + contested.lead
}

// GetEarliestReportedTime is GuessTime, unless another location has shown an earlier time and no second one confirms it.
func (c *Clock) GetEarliestReportedTime() time.Time {
	return c.GuessTime().Add(-cmp.Or(c.latest.Load(), &estimate{}).getContestedRange().lag)
}

// getContestedRange returns the part of the dispute that applies to tokens and links. One location contests a time that
// two have confirmed only within the possible drift of either time. The lag of a site that has started in isolation is no report.
func (e *estimate) getContestedRange() (contested dispute) {
	for _, found := range e.locationDisputes {
		if !e.isConfirmed || max(found.lag, found.lead) <= max(getMaxDrift(e.agreed, e.confirmationTime), found.maxDrift)+outvotingMargin {
			contested = contested.mergeDispute(found.dispute)
		}
	}
	if e.isConfirmed {
		return contested
	}
	if e.dispute.lag >= e.agreed {
		return dispute{lag: contested.lag, lead: e.dispute.lead}
	}
	return e.dispute
}

// takeComparison returns nil if none has been requested since the last call.
func (c *Clock) takeComparison() (requested *comparison) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requested, c.nextComparison = c.nextComparison, nil
	return requested
}

// endComparisons does nothing after a round without a reply from outside the site, unless the site is isolated.
// A resumed site may first have to reconnect.
func (c *Clock) endComparisons(reports []clockReport) {
	now := clock.ReadClock()
	if slices.ContainsFunc(reports, func(report clockReport) bool { return report.node.GetSite() != reports[0].node.GetSite() }) {
		c.outsideReplyTime = now
	} else if now-c.outsideReplyTime < isolationTimeout {
		return
	}
	for _, compared := range c.runningComparisons {
		close(compared.ended)
		for _, onEnd := range compared.callbacks {
			onEnd()
		}
	}
	c.runningComparisons = nil
}
