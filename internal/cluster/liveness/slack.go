package liveness

const (
	// maxSlackTicks bounds the delay that recent stalls add to the detection of a real failure.
	maxSlackTicks = 8
	// outageTicks is the length from which a stall was a failure, and says nothing about the load.
	outageTicks = 16
	// slackDecayTicks is the time in which the slack shrinks by one tick.
	slackDecayTicks = 60
)

// slack extends the timeout of a node after stalls that ended by themselves: late replies, and late
// ticks of this process. A quiet site so keeps a short timeout, and a starved one avoids needless elections.
type slack struct {
	// remainingTicks is the time until the slack is 0.
	remainingTicks int
}

// recordStall allows for a next stall of twice the length.
func (s *slack) recordStall(stallTicks int) {
	if stallTicks < outageTicks {
		s.remainingTicks = max(s.remainingTicks, min(2*stallTicks, maxSlackTicks)*slackDecayTicks)
	}
}

func (s *slack) advanceTicks(elapsedTicks int) {
	s.remainingTicks = max(s.remainingTicks-elapsedTicks, 0)
}

func (s *slack) getTicks() int { return (s.remainingTicks + slackDecayTicks - 1) / slackDecayTicks }
