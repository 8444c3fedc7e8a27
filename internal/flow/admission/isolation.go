package admission

import "time"

const (
	// saturationDuration with waiters shows the throughput of the saturated cluster.
	saturationDuration = 1500 * time.Millisecond
	// An interval without waiters cancels idlePenalty intervals with them.
	idlePenalty = 2
	// maxIsolationDuration is the age at which that throughput is measured again.
	maxIsolationDuration = time.Minute
	lightTenantExpiry    = 2 * time.Second

	isolationAllowance = 12 * time.Millisecond
	minIsolationLimit  = 512 << 10
	// minThroughputShare bounds what the heavy tenants lose.
	minThroughputShare = 0.8
	// maxDemandFactor ends an isolation before the growth of the queue counts as overload.
	maxDemandFactor = 1.15
)

// isolationRule lowers the latency target while heavy tenants saturate a node that also serves a light one.
// The light tenant skips the Limiter's queue, but not the queues of processors and disks behind it.
type isolationRule struct {
	saturatedDuration, remainingDuration, remainingLightDuration time.Duration
	// suspendedDuration is positive after the isolation has made the queue of a load below the capacity grow.
	suspendedDuration time.Duration
	// entryUsage is the interval before the isolation.
	entryUsage intervalUsage
}

func (r *isolationRule) adjustSample(usage intervalUsage, sample delaySample, roundTrip time.Duration) delaySample {
	if r.updateState(usage); r.remainingDuration == 0 {
		return sample
	}
	minCost := minThroughputShare * r.entryUsage.costPerSecond * updateInterval.Seconds()
	releasedCost := max(usage.getReleasedCost(), 1)
	throughputTarget := float64(sample.delay) * minCost / float64(releasedCost)
	// Below the usual minimum, the throughput decides even if no limit can reach the usual target.
	if usage.peakUsed >= sample.minLimit {
		throughputTarget = min(throughputTarget, float64(sample.target))
	}
	return delaySample{delay: sample.delay, target: max(time.Duration(throughputTarget), roundTrip+isolationAllowance), minLimit: minIsolationLimit}
}

func (r *isolationRule) updateState(usage intervalUsage) {
	if r.remainingLightDuration = max(r.remainingLightDuration-updateInterval, 0); usage.hasLightTenant {
		r.remainingLightDuration = lightTenantExpiry
	}
	if usage.hasQueued {
		r.saturatedDuration = min(r.saturatedDuration+updateInterval, saturationDuration)
	} else {
		r.saturatedDuration = max(r.saturatedDuration-idlePenalty*updateInterval, 0)
	}
	r.suspendedDuration = max(r.suspendedDuration-updateInterval, 0)
	if r.remainingDuration == 0 {
		if r.saturatedDuration == saturationDuration && r.remainingLightDuration > 0 && (r.suspendedDuration == 0 || usage.isOverloaded) {
			r.remainingDuration, r.entryUsage = maxIsolationDuration, usage
		}
		return
	}
	if !r.entryUsage.isOverloaded && float64(usage.demand) > maxDemandFactor*float64(r.entryUsage.demand) {
		*r = isolationRule{suspendedDuration: maxIsolationDuration}
		return
	}
	hasCausedOverload := usage.isOverloaded && !r.entryUsage.isOverloaded
	if r.remainingDuration -= updateInterval; hasCausedOverload || min(r.remainingDuration, r.saturatedDuration, r.remainingLightDuration) == 0 {
		*r = isolationRule{}
	}
}
