package clustertime

import (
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
}

// RequestComparison returns nil if deadline has passed. Otherwise all clocks of this machine may have stopped
// while deadline passed, and the result is closed once a round that starts after this call has compared them with the others.
// onEnd, unless nil, is called after that, and must not block.
func (c *Clock) RequestComparison(deadline time.Time, onEnd func()) <-chan struct{} {
	if !c.GuessTime().Before(deadline) {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextComparison == nil {
		c.nextComparison = &comparison{ended: make(chan struct{})}
		c.RequestRound()
	}
	if onEnd != nil {
		c.nextComparison.callbacks = append(c.nextComparison.callbacks, onEnd)
	}
	return c.nextComparison.ended
}

// HasDeadlinePassed waits for RequestComparison if deadline is within comparisonHorizon, and then compares deadline with the
// latest time that any process has evidence of.
func (c *Clock) HasDeadlinePassed(deadline time.Time) bool {
	if deadline.Sub(c.GuessTime()) <= comparisonHorizon {
		if compared := c.RequestComparison(deadline, nil); compared != nil {
			select {
			case <-compared:
			case <-c.stopped:
			}
		}
	}
	if latest := c.latest.Load(); latest != nil {
		deadline = deadline.Add(-latest.disputedLead)
	}
	return !c.GuessTime().Before(deadline)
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
