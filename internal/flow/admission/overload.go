package admission

import "time"

const (
	// referenceDuration is the start of a standing queue, in which a burst or a fixed number of clients has arrived.
	referenceDuration = 400 * time.Millisecond
	// Beyond the reference, the demand must grow by half, by minGrowthCount requests and by the work of minGrowthDuration.
	minGrowthCount    = 6
	minGrowthDuration = 150 * time.Millisecond
	// sufficientGrowthDuration of work replaces the half of a large reference, which a sudden overload leaves.
	sufficientGrowthDuration = 400 * time.Millisecond
	// overloadExpiry covers Retry-After, and the gaps between the refusals of a mild overload.
	overloadExpiry = 10 * time.Second
	// maxDisplacementDuration is the time for which pushes can explain a standing queue. Beyond it they are no burst.
	maxDisplacementDuration = 5 * time.Second
)

// queueSample is the state of a Limiter at the end of an interval.
type queueSample struct {
	waiterCount int
	// demand is the cost in progress plus the queued cost.
	demand                  int64
	costPerSecond           float64
	hasRefused, hasReleased bool
	// hasRefusingNeighbor replaces growth, because the refusals of other nodes stop the growth of this node's queue.
	hasRefusingNeighbor bool
	// isDisplaced means that pushes take much of the resource, so the queue grows although the arrivals may fit.
	isDisplaced bool
}

// overloadDetector tells arrivals above the capacity, whose queue keeps growing, from a burst, the backlog of a
// failover and clients in a closed loop, whose queue does not.
type overloadDetector struct {
	stalledDuration, standingDuration time.Duration
	reference                         queueSample
	// remainingDuration is positive during overload.
	remainingDuration time.Duration
	// isBehindBurst means that a burst of pushes explains the queue of the latest sample.
	isBehindBurst bool
}

func (d *overloadDetector) isOverloaded() bool { return d.remainingDuration > 0 }

func (d *overloadDetector) addSample(sample queueSample) {
	d.remainingDuration = max(d.remainingDuration-updateInterval, 0)
	d.standingDuration += updateInterval
	if d.stalledDuration += updateInterval; sample.hasReleased {
		d.stalledDuration = 0
	}
	d.isBehindBurst = sample.isDisplaced && !d.isOverloaded() && d.standingDuration <= maxDisplacementDuration
	hasGrown := false
	switch {
	case sample.waiterCount == 0 || d.stalledDuration >= referenceDuration:
		d.standingDuration, d.reference = 0, queueSample{}
	case d.standingDuration <= referenceDuration || d.isBehindBurst:
		d.reference = queueSample{waiterCount: max(d.reference.waiterCount, sample.waiterCount), demand: max(d.reference.demand, sample.demand)}
	default:
		minGrowth := min(d.reference.demand/2, int64(sample.costPerSecond*sufficientGrowthDuration.Seconds()))
		minGrowth = max(minGrowth, int64(sample.costPerSecond*minGrowthDuration.Seconds()))
		hasGrown = sample.demand > d.reference.demand+minGrowth && sample.waiterCount >= d.reference.waiterCount+minGrowthCount
	}
	if d.isBehindBurst {
		return
	}
	if hasGrown || sample.hasRefused || (d.isOverloaded() || sample.hasRefusingNeighbor) && d.standingDuration > referenceDuration {
		d.remainingDuration = overloadExpiry
	}
}
