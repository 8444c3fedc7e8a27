package health

import "time"

const (
	// A vote lasts for at least minVoteDuration. That doubles with each vote that follows the previous one within voteMemory.
	minVoteDuration = 2 * time.Second
	maxVoteDuration = time.Minute
	voteMemory      = 2 * time.Minute
)

// voteBackoff keeps a node that loses a route intermittently out of service for longer each time.
type voteBackoff struct {
	duration, withdrawalTime time.Duration
}

// startVote returns the least duration of a vote that begins now.
func (b *voteBackoff) startVote(now time.Duration) time.Duration {
	if now-b.withdrawalTime > voteMemory {
		b.duration = 0
	}
	b.duration = min(max(2*b.duration, minVoteDuration), maxVoteDuration)
	return b.duration
}

func (b *voteBackoff) endVote(now time.Duration) { b.withdrawalTime = now }
