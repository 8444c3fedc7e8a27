package admission

// The latency of writes cannot tell a queue from a fixed delay, so minProcessingLimit is high, and the nodes that
// share saturated cores together admit more than they can finish. A scheduling delay proves that the cores are the cause.

import (
	"cmp"
	"time"
)

// During a scheduling delay, Processing admits the work of delayedWindowDuration plus windowRoundTripCount round trips.
const (
	delayedWindowDuration = 500 * time.Millisecond
	minDelayedLimit       = 128 << 10
)

// SetSchedulingDelaySource registers a function that is positive while this process waits for its cores. It returns
// the time by which that may delay an answer, and must not block.
func (c *Controller) SetSchedulingDelaySource(getDelay func() time.Duration) {
	c.getSchedulingDelay.Store(&getDelay)
}

// GetSchedulingDelay is 0 without a source.
func (c *Controller) GetSchedulingDelay() time.Duration {
	if getDelay := c.getSchedulingDelay.Load(); getDelay != nil {
		return (*getDelay)()
	}
	return 0
}

// applySchedulingDelayLocked returns limit, or less during a scheduling delay. The result grows while requests take less than its duration.
func (c *Controller) applySchedulingDelayLocked(usage intervalUsage, limit int64) int64 {
	isDelayed := c.GetSchedulingDelay() > 0
	if c.Processing.hasSchedulingDelay.Store(isDelayed); !isDelayed {
		return limit
	}
	windowDuration := delayedWindowDuration + windowRoundTripCount*c.roundTrips.base.getValue()
	window := max(minDelayedLimit, int64(usage.costPerSecond*windowDuration.Seconds()))
	return min(cmp.Or(limit, window), window)
}
