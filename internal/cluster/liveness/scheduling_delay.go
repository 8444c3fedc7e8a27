package liveness

const (
	// minSchedulingDelayTicks ignores a tick that is late only by the rounding of the clock.
	minSchedulingDelayTicks = 2
	// pauseTicks is the delay from which the process was paused. That counts as outageTicks, so only a repetition extends a timeout.
	pauseTicks = 40
	// maxRepeatedDelayTicks keeps one short pause from counting as saturated cores.
	maxRepeatedDelayTicks = outageTicks / 2
	// schedulingDelayDecayTicks is the time in which one tick of delay is forgotten.
	schedulingDelayDecayTicks = 20
	maxSchedulingDelayTicks   = outageTicks + maxExtensionTicks/2
)

// schedulingDelay extends every timeout of a process whose own ticks were recently late by over outageTicks in all.
// Such a process cannot tell a failed node from one that waits for the same cores.
type schedulingDelay struct {
	// remainingTicks is the time until all delay is forgotten.
	remainingTicks int
	// repeatedTicks is remainingTicks if a late tick counts at most maxRepeatedDelayTicks.
	repeatedTicks int
}

func (s *schedulingDelay) recordLateTick(delayTicks int) {
	if delayTicks >= pauseTicks {
		delayTicks = outageTicks
	}
	if delayTicks >= minSchedulingDelayTicks {
		s.remainingTicks, s.repeatedTicks = addDelay(s.remainingTicks, delayTicks), addDelay(s.repeatedTicks, min(delayTicks, maxRepeatedDelayTicks))
	}
}

func addDelay(remainingTicks, delayTicks int) int {
	return min(remainingTicks+delayTicks*schedulingDelayDecayTicks, maxSchedulingDelayTicks*schedulingDelayDecayTicks)
}

func (s *schedulingDelay) advanceTicks(elapsedTicks int) {
	s.remainingTicks, s.repeatedTicks = max(s.remainingTicks-elapsedTicks, 0), max(s.repeatedTicks-elapsedTicks, 0)
}

// getExtensionTicks returns twice the recent delay beyond outageTicks, which is at most maxExtensionTicks.
func (s *schedulingDelay) getExtensionTicks() int {
	return 2 * max(s.remainingTicks/schedulingDelayDecayTicks-outageTicks, 0)
}

// isRepeated reports whether the delay proves saturated cores.
func (s *schedulingDelay) isRepeated() bool {
	return s.repeatedTicks/schedulingDelayDecayTicks > outageTicks
}
