package liveness

const (
	// maxTimeoutExtensionTicks bounds the delay that recent stalls add to the detection of a real failure.
	maxTimeoutExtensionTicks = 8
	// outageTicks is the length from which a stall was a failure, and says nothing about the load.
	outageTicks = 16
	// timeoutExtensionDecayTicks is the time in which the timeout extension shrinks by one tick.
	timeoutExtensionDecayTicks = 60
)

// timeoutExtension extends the timeout of a node after stalls that ended by themselves: late replies, and late
// ticks of this process. A quiet site so keeps a short timeout, and a starved one avoids needless elections.
type timeoutExtension struct {
	// remainingTicks is the time until the timeout extension is 0.
	remainingTicks int
}

// recordStall allows for a next stall of twice the length.
func (s *timeoutExtension) recordStall(stallTicks int) {
	if stallTicks < outageTicks {
		s.remainingTicks = max(s.remainingTicks, min(2*stallTicks, maxTimeoutExtensionTicks)*timeoutExtensionDecayTicks)
	}
}

func (s *timeoutExtension) advanceTicks(elapsedTicks int) {
	s.remainingTicks = max(s.remainingTicks-elapsedTicks, 0)
}

func (s *timeoutExtension) getTicks() int {
	return (s.remainingTicks + timeoutExtensionDecayTicks - 1) / timeoutExtensionDecayTicks
}
