package shard

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// leadership is the state that all components of a leader share.
type leadership struct {
	environment Environment
	machine     *machine
	proposer    *proposer
	protocol    *crosssite.State
	states      stateConfirmer
	isStopped   bool

	// now is the time of the latest event. wakeTime is the earliest time that needs a Flush, and
	// scheduledTime the one that the environment was given.
	now, wakeTime, scheduledTime time.Time
	// cleanupEpoch is the highest epoch committed or proposed. No later command may add a reference to a
	// file that was pinned at an earlier one.
	cleanupEpoch    uint64
	gateWaits       gateWaits
	announcedChecks announcedChecks
	// individualStepTime is when the latest step outside a bulk send applied.
	individualStepTime time.Time
	pages              pagePacer
	// truncationCounts counts the owed records of each envelope that are between a declaration's lookup and its Truncate.
	truncationCounts map[ids.CreateKey]int
}

// isDue reports whether deadline has passed, and otherwise arranges a Flush for it.
func (l *leadership) isDue(deadline time.Time) bool {
	if !l.now.Before(deadline) {
		return true
	}
	if l.wakeTime.IsZero() || deadline.Before(l.wakeTime) {
		l.wakeTime = deadline
	}
	return false
}

// scheduleWake keeps a pending earlier request, so that a busy leader rarely resets its timer.
func (l *leadership) scheduleWake() {
	if !l.wakeTime.IsZero() && (!l.now.Before(l.scheduledTime) || l.wakeTime.Before(l.scheduledTime)) {
		l.scheduledTime = l.wakeTime
		l.environment.ScheduleFlush(l.wakeTime.Sub(l.now))
	}
}

// isPinEpochStale reports whether this node has yet to learn the shard's cleanup epoch. A round that
// missed a reference may still be deleting, and a pin at an older epoch would not stop it.
func (l *leadership) isPinEpochStale() bool { return l.environment.GetPinEpoch() < l.cleanupEpoch }

func (l *leadership) isRecentlyFenced() bool {
	return l.machine.options.IsRecentlyFenced != nil && l.machine.options.IsRecentlyFenced()
}
