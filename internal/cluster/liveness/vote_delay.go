package liveness

// The silence that a vote needs beyond silenceTicks. A wrong verdict costs the durability of the writes
// that follow it, and a late one only delays them.
const (
	minVoteDelayTicks = 8
	// heardVoteDelayTicks applies while the witness receives the peer site's heartbeats. After a link cut,
	// the verdict and the grant must still precede the timeout of the waiting requests.
	heardVoteDelayTicks = 28
)

// SetPeerHeardByWitness tells whether the witness receives the heartbeats of most nodes of an unfenced peer site.
func (m *Monitor) SetPeerHeardByWitness(isHeard bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detector.peer.isHeardByWitness = isHeard
}

// countsForVote reports whether t has been silent for long enough to count towards a vote against its site.
func (p *prober) countsForVote(t *target) bool {
	delayTicks := minVoteDelayTicks
	if p.isHeardByWitness {
		delayTicks = heardVoteDelayTicks
	}
	requiredTicks := p.config.silenceTicks + min(delayTicks+p.starvation.getExtensionTicks(), maxExtensionTicks)
	return p.getOverdueTicks(t) >= requiredTicks && !p.isSilenceFromCongestion(t, requiredTicks)
}
