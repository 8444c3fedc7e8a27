package liveness

const (
	// minStarvationStallTicks ignores the stalls that a busy but healthy machine has.
	minStarvationStallTicks = 3
	// toleratedStallTicks is the stalled time that extends nothing, so one short stall does not delay a failover.
	toleratedStallTicks = 6
	// maxExtensionTicks keeps the silence for a verdict below probeTimeout.
	maxExtensionTicks = 36
	// stallDecayTicks is the time in which one tick of stalled time is forgotten.
	stallDecayTicks = 20
)

// starvation extends the silence for a verdict and for isolation while stalls that end by themselves take more
// than 1/stallDecayTicks of the time. Both decisions cost more than a needless election, so they tolerate longer
// stalls than slack does, but they need more evidence. See journal/starvation.md.
type starvation struct {
	// remainingTicks is the time until all stalled time is forgotten.
	remainingTicks int
	// ticksSinceStall is the time since the end of the last recorded stall, up to outageTicks.
	ticksSinceStall int
}

// recordStall takes a stall that has just ended. Time that an earlier stall covers does not count again.
func (s *starvation) recordStall(stallTicks int) {
	const maxRemainingTicks = (toleratedStallTicks + maxExtensionTicks/2) * stallDecayTicks
	if stallTicks >= minStarvationStallTicks && stallTicks < outageTicks {
		s.remainingTicks = min(s.remainingTicks+min(stallTicks, s.ticksSinceStall)*stallDecayTicks, maxRemainingTicks)
		s.ticksSinceStall = 0
	}
}

func (s *starvation) advanceTicks(elapsedTicks int) {
	s.remainingTicks = max(s.remainingTicks-elapsedTicks, 0)
	s.ticksSinceStall = min(s.ticksSinceStall+elapsedTicks, outageTicks)
}

// getExtensionTicks returns twice the recent stalled time beyond toleratedStallTicks.
func (s *starvation) getExtensionTicks() int {
	return 2 * max(s.remainingTicks/stallDecayTicks-toleratedStallTicks, 0)
}
