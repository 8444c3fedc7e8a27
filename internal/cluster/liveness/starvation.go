package liveness

const (
	// minStarvationStallTicks ignores the stalls that a busy but healthy machine has.
	minStarvationStallTicks = 3
	// toleratedStallTicks is the stalled time that extends nothing, so one short stall does not delay a failover.
	toleratedStallTicks = 6
	// maxExtensionTicks keeps the silence for a verdict below probeTimeout.
	maxExtensionTicks = 36
	// stallDecayTicks is the time in which one tick of stalled time is forgotten.
	stallDecayTicks   = 20
	maxRemainingTicks = (toleratedStallTicks + maxExtensionTicks/2) * stallDecayTicks
	// spreadTicks is the period in which the stalls of different nodes count as one starvation.
	spreadTicks = 60
)

// starvation extends the silence for a verdict and for isolation while stalls that end by themselves take more
// than 1/stallDecayTicks of the time. Both decisions cost more than a needless election, so they tolerate longer
// stalls than timeout extension does, but they need more evidence. See journal/starvation.md.
type starvation struct {
	// remainingTicks is the time until all stalled time is forgotten.
	remainingTicks int
	// ticksSinceStall is the time since the end of the last recorded stall, up to outageTicks.
	ticksSinceStall int
	// remainingWidespreadTicks is positive after this node, or a third of a site, has stalled. Fewer
	// nodes cannot cause either decision, so their stalls alone extend nothing.
	remainingWidespreadTicks int
	schedulingDelay          schedulingDelay
}

func isStarvationStall(stallTicks int) bool {
	return stallTicks >= minStarvationStallTicks && stallTicks < outageTicks
}

// recordOwnStall takes a late tick of this node.
func (p *prober) recordOwnStall(stallTicks int) {
	p.timeoutExtension.recordStall(stallTicks)
	p.starvation.recordStall(stallTicks)
	if isStarvationStall(stallTicks) {
		p.starvation.remainingWidespreadTicks = maxRemainingTicks
	}
}

// recordDelay takes the delay of a reply of source. The round trip of the own site is 0.
func (p *prober) recordDelay(source *target, delayTicks int) {
	p.timeoutExtension.recordStall(delayTicks - p.roundTripTicks)
	p.starvation.recordStall(delayTicks - p.roundTripTicks)
	// The first late reply of a sweep raises roundTripTicks, which would hide the others.
	if !isStarvationStall(delayTicks - source.expectedTicks) {
		return
	}
	source.stallExpiryTick = p.tickCount + spreadTicks
	if 3*p.countTargets(func(t *target) bool { return t.stallExpiryTick > p.tickCount }) >= len(p.targets) {
		p.starvation.remainingWidespreadTicks = maxRemainingTicks
	}
}

// recordStall takes a stall that has just ended. Time that an earlier stall covers does not count again.
func (s *starvation) recordStall(stallTicks int) {
	if isStarvationStall(stallTicks) {
		s.remainingTicks = min(s.remainingTicks+min(stallTicks, s.ticksSinceStall)*stallDecayTicks, maxRemainingTicks)
		s.ticksSinceStall = 0
	}
}

func (s *starvation) advanceTicks(elapsedTicks int) {
	s.schedulingDelay.advanceTicks(elapsedTicks)
	s.remainingTicks = max(s.remainingTicks-elapsedTicks, 0)
	s.remainingWidespreadTicks = max(s.remainingWidespreadTicks-elapsedTicks, 0)
	s.ticksSinceStall = min(s.ticksSinceStall+elapsedTicks, outageTicks)
}

// getExtensionTicks returns twice the recent stalled time beyond toleratedStallTicks, and at least the extension for the scheduling delay.
func (s *starvation) getExtensionTicks() int {
	ownTicks := s.schedulingDelay.getExtensionTicks()
	if s.remainingWidespreadTicks == 0 {
		return ownTicks
	}
	return max(2*(s.remainingTicks/stallDecayTicks-toleratedStallTicks), ownTicks)
}
