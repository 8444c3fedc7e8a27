package health

import (
	"math"
	"time"
)

const (
	// minReportCount is reached by the heartbeats alone, so an idle site finds a slow node too.
	minReportCount = 2.2
	reportHalfLife = time.Second
	// falseAlarmHalfLife is also the mean interval between the examinations of a healthy node in a noisy site.
	falseAlarmHalfLife = 10 * time.Second

	// A vote lasts for at least minVoteDuration. That doubles with each vote that follows the previous one within voteMemory.
	minVoteDuration = 2 * time.Second
	maxVoteDuration = time.Minute
	voteMemory      = 2 * time.Minute
)

// decayingCount is a sum whose terms lose half of their weight in each half-life.
type decayingCount struct {
	value      float64
	updateTime time.Duration
}

// addCount returns the new sum.
func (c *decayingCount) addCount(now, halfLife time.Duration, count float64) float64 {
	c.value, c.updateTime = c.value*math.Exp2(-float64(now-c.updateTime)/float64(halfLife))+count, now
	return c.value
}

// suspicion pools the reports of a whole site about one node.
type suspicion struct {
	// extraReports raises the threshold above the reports that have proved to be noise.
	reports, extraReports decayingCount
}

func (s *suspicion) getThreshold(now time.Duration) float64 {
	return minReportCount + s.extraReports.addCount(now, falseAlarmHalfLife, 0)
}

// recordReport reports whether the node should be examined.
func (s *suspicion) recordReport(now time.Duration) bool {
	return s.reports.addCount(now, reportHalfLife, 1) >= s.getThreshold(now)
}

// recordFalseAlarm doubles the threshold.
func (s *suspicion) recordFalseAlarm(now time.Duration) {
	s.reports = decayingCount{}
	s.extraReports.addCount(now, falseAlarmHalfLife, s.getThreshold(now))
}

// voteBackoff keeps a node that is slow intermittently out of service for longer each time.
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
