package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	updateInterval = 100 * time.Millisecond
	// engageSampleCount is the number of consecutive samples above the target that set a limit.
	engageSampleCount = 3
	// stallDuration without a sample removes the limit, because refusals would not shorten a stall.
	stallDuration = 800 * time.Millisecond
	// unusedDuration without a waiter removes the limit.
	unusedDuration = 3 * time.Second
	// The bounds of the change in one interval. A sample lags behind the limit by its own latency.
	minLimitFactor = 0.75
	maxLimitFactor = 1.25
)

// limitRule derives the limit of a Limiter that keeps a measured delay at its target. It reads no clock.
type limitRule struct {
	// increment is added in each interval, so that the limits of the nodes that share a resource converge.
	increment int64

	limit                         int64
	slowSampleCount               int
	stalledDuration, idleDuration time.Duration
}

// delaySample is the input for one interval.
type delaySample struct {
	// delay is 0 if nothing was measured.
	delay, target time.Duration
	minLimit      int64
	// maxLimit, unless 0, bounds the limit, and sets one if far more is in progress.
	maxLimit int64
}

func (r *limitRule) updateLimit(usage intervalUsage, sample delaySample) int64 {
	if r.idleDuration += updateInterval; usage.hasQueued || sample.delay > sample.target {
		r.idleDuration = 0
	}
	if r.stalledDuration += updateInterval; sample.delay != 0 {
		r.stalledDuration = 0
	}
	ratio := float64(sample.target) / float64(sample.delay)
	switch {
	case r.stalledDuration >= stallDuration || r.idleDuration >= unusedDuration:
		r.limit, r.slowSampleCount = noLimit, 0
	case sample.delay == 0:
	case r.limit != noLimit:
		r.limit = max(r.adjustLimit(usage, ratio), sample.minLimit)
	case ratio >= 1:
		r.slowSampleCount = 0
	default:
		if r.slowSampleCount++; r.slowSampleCount >= engageSampleCount {
			r.limit = max(int64(float64(usage.peakUsed)*max(ratio, minLimitFactor)), sample.minLimit)
		}
	}
	if sample.maxLimit != 0 && sample.delay != 0 && (r.limit != noLimit || usage.peakUsed > 2*sample.maxLimit+MaxPermitBytes) {
		r.limit = max(min(cmp.Or(r.limit, sample.maxLimit), sample.maxLimit), sample.minLimit)
	}
	return r.limit
}

func (r *limitRule) adjustLimit(usage intervalUsage, ratio float64) int64 {
	factor := min(max(math.Cbrt(ratio), minLimitFactor), maxLimitFactor)
	adjusted := int64(float64(r.limit)*factor) + r.increment
	if !usage.hasQueued {
		return min(adjusted, r.limit)
	}
	return adjusted
}
