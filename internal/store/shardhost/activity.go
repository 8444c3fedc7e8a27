package shardhost

import (
	"sync/atomic"
	"time"
)

// activityPeriod is the least time after its last use for which a node counts as active.
const activityPeriod = 15 * time.Second

// activityTracker tells whether any shard of this node was used recently. A use reads no clock.
type activityTracker struct {
	onActivation func()
	// remainingPeriods is 2 after a use. The timer runs while it is positive.
	remainingPeriods atomic.Int32
}

func (t *activityTracker) isActive() bool { return t.remainingPeriods.Load() > 0 }

func (t *activityTracker) recordUse() {
	if t.remainingPeriods.Load() < 2 && t.remainingPeriods.Swap(2) == 0 {
		time.AfterFunc(activityPeriod, t.endPeriod)
		go t.onActivation()
	}
}

func (t *activityTracker) endPeriod() {
	if t.remainingPeriods.Add(-1) > 0 {
		time.AfterFunc(activityPeriod, t.endPeriod)
	}
}
