package admission

// The minimum window of Processing lets a slow cluster work, but holds seconds of work where the capacity is low.
// One latency cannot tell these cases apart. So a node that refuses requests anyway sheds load: it lowers the minimum,
// and restores it if the throughput falls instead of the latency. journal/minimum-window.md has the measurements.

import "time"

const (
	// sheddingExpiry without a refusal ends the shedding. docs/guarantees.md states it.
	sheddingExpiry = 3 * time.Second
	// The limit keeps this percentile of the writes at sheddingTargetFactor times the target of the median. The median
	// misses the queue of a disk, because half of the writes have no file.
	sheddingPercentile   = 90
	sheddingTargetFactor = 1.25
	// The limit changes slowly, because an admitted create causes most of its load later.
	minSheddingFactor, maxSheddingFactor = 0.92, 1.04
	// sheddingIncrementDivisor lowers the limit's increment, which would keep the latency of a small window above the target.
	sheddingIncrementDivisor = 4
	// New envelopes get newWorkShare of the limit, so that the steps of admitted ones rarely wait, and for at most maxSheddingWait.
	newWorkShare    = 0.6
	maxSheddingWait = 80 * time.Millisecond

	// The minimum limit is minWorkShare of the work that the node finished in one latency target at the start.
	minWorkShare = 0.3
	// It also admits usualDemandFactor times the lowest demand of the last one to two usualDemandPeriod before the
	// overload. The earlier load then fits even if it is slower than the target, so the refusals end when it returns.
	usualDemandPeriod = 10 * time.Second
	usualDemandFactor = 1.5

	// The shedding is ineffective while the latency exceeds ineffectiveLatencyFactor times the target, although the limit is within
	// lowLimitIncrementCount increments of its minimum and the throughput is below ineffectiveThroughputShare of that at the start.
	lowLimitIncrementCount     = 16
	ineffectiveLatencyFactor   = 1.25
	ineffectiveThroughputShare = 0.75
	// After maxIneffectiveDuration it ends until the next multiple of retryPeriod on the wall clock, when all nodes retry together.
	maxIneffectiveDuration = time.Second
	retryPeriod            = 30 * time.Second
	// firstRetryPeriod is shorter, because the first attempt of an overload fails if the other nodes do not refuse yet.
	firstRetryPeriod = 3 * time.Second
)

// sheddingRule decides when the minimum window does not apply. It reads no clock.
type sheddingRule struct {
	// smoothedDemand and usualDemand cover the times without overload.
	smoothedDemand float64
	usualDemand    windowedMinimum[float64]

	isActive                         bool
	startTime, expiryTime, retryTime time.Time
	nextRetryPeriod                  time.Duration
	startCostPerSecond               float64
	// lowLimit is the limit up to which a further decrease has no effect.
	lowLimit int64
	// effectiveTime is the end of the last interval in which the shedding was not ineffective.
	effectiveTime time.Time
}

// adjustSample takes a sample whose minLimit is the minimum window. All nodes must have the same target,
// or those with a higher one displace the others.
func (r *sheddingRule) adjustSample(now time.Time, usage intervalUsage, sample delaySample) delaySample {
	if !usage.isOverloaded {
		r.nextRetryPeriod = firstRetryPeriod
		r.smoothedDemand = decayFactor*r.smoothedDemand + (1-decayFactor)*float64(usage.demand)
		r.usualDemand.addSample(now, usualDemandPeriod, max(r.smoothedDemand, 1))
	}
	wasActive, adjusted := r.isActive, sample
	adjusted.target = time.Duration(sheddingTargetFactor * float64(sample.target))
	if r.updateState(now, usage, adjusted); !r.isActive {
		return sample
	}
	workPerTarget := r.startCostPerSecond * adjusted.target.Seconds()
	usualLimit := usualDemandFactor * min(r.usualDemand.getValue(), workPerTarget) / newWorkShare
	adjusted.minLimit = int64(max(minWorkShare*workPerTarget, usualLimit, RequestCost))
	adjusted.increment, adjusted.isShedding = sample.increment/sheddingIncrementDivisor, true
	if sample.delay > now.Sub(r.startTime)-updateInterval {
		// These writes were admitted before the start, so they say nothing about the new limit.
		adjusted.delay = min(sample.delay, adjusted.target)
	}
	r.lowLimit = adjusted.minLimit + lowLimitIncrementCount*adjusted.increment
	if !wasActive {
		adjusted.newLimit = max(int64(workPerTarget/newWorkShare), adjusted.minLimit)
	}
	return adjusted
}

func (r *sheddingRule) updateState(now time.Time, usage intervalUsage, sample delaySample) {
	if usage.hasRefused {
		r.expiryTime = now.Add(sheddingExpiry)
	}
	switch {
	case now.After(r.expiryTime):
		r.isActive = false
	case sample.delay == 0:
	case !r.isActive:
		if usage.hasRefused && !now.Before(r.retryTime) {
			r.isActive, r.startTime, r.effectiveTime, r.startCostPerSecond = true, now, now, usage.costPerSecond
		}
	case !r.isIneffective(usage, sample):
		r.effectiveTime = now
	case now.Sub(r.effectiveTime) >= maxIneffectiveDuration:
		r.isActive, r.retryTime = false, now.Add(r.nextRetryPeriod).Truncate(r.nextRetryPeriod)
		r.nextRetryPeriod = retryPeriod
	}
}

// isIneffective is false with a shared minimum window, because the processors are then known to be saturated.
func (r *sheddingRule) isIneffective(usage intervalUsage, sample delaySample) bool {
	return sample.minLimit == minProcessingLimit && float64(sample.delay) > ineffectiveLatencyFactor*float64(sample.target) &&
		usage.limit <= r.lowLimit && usage.costPerSecond < ineffectiveThroughputShare*r.startCostPerSecond
}
