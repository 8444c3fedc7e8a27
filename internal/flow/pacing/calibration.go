package pacing

import (
	"slices"
	"time"
)

const (
	calibrationPeriod = 2500 * time.Millisecond
	pauseLength       = 60 * time.Millisecond
	// sampleInterval keeps the rate during a pause at about that of minWindow.
	sampleInterval = 15 * time.Millisecond
	// maxForeignDelay bounds the queue that pacers whose clocks disagree can build.
	maxForeignDelay = 30 * time.Millisecond
)

// GetOrigin returns a time from which a Pacer's times can count. Pacers on machines whose wall clocks
// agree within about 20 ms then pause together. The result keeps the monotonic reading of now.
func GetOrigin(now time.Time) time.Time {
	return now.Add(-now.Sub(now.Truncate(calibrationPeriod)))
}

// calibration measures the delay that the backlog does not cause, such as that of a host short of CPU.
// All pacers that have seen a queue pause at the start of the same period. Their queue is then empty, so
// whatever delay remains is foreign. A pacer that paused alone would measure the queue of the others.
type calibration struct {
	// pauseTime is the start of the current or next pause, or of the last one if none is requested.
	pauseTime, previousPauseTime time.Duration
	nextSampleTime               time.Duration
	// delays holds the least delay of each recent pause, the newest first. sampledPause is that of delays[0].
	delays       [4]time.Duration
	sampledPause time.Duration
}

func (c *calibration) requestPause(now time.Duration) {
	if now >= c.pauseTime+pauseLength {
		c.previousPauseTime, c.pauseTime = c.pauseTime, now.Truncate(calibrationPeriod)+calibrationPeriod
	}
}

func (c *calibration) isPaused(now time.Duration) bool {
	start := now.Truncate(calibrationPeriod)
	return start != 0 && (start == c.pauseTime || start == c.previousPauseTime) && now-start < pauseLength
}

// reserveSample returns 0 if a sample may be sent now, and otherwise the time to wait.
func (c *calibration) reserveSample(now time.Duration) time.Duration {
	if now < c.nextSampleTime {
		return c.nextSampleTime - now
	}
	c.nextSampleTime = now + sampleInterval
	return 0
}

func (c *calibration) recordSample(sendTime, excessDelay time.Duration) {
	if pause := sendTime.Truncate(calibrationPeriod); pause != c.sampledPause {
		copy(c.delays[1:], c.delays[:])
		c.sampledPause, c.delays[0] = pause, maxForeignDelay
	}
	c.delays[0] = min(c.delays[0], excessDelay)
}

// getForeignDelay is the second highest of the recent pauses: one may have met a burst of live traffic,
// or not have all its samples yet. Half of targetDelay already allows for ordinary jitter.
func (c *calibration) getForeignDelay() time.Duration {
	sorted := c.delays
	slices.Sort(sorted[:])
	return max(sorted[len(sorted)-2]-targetDelay/2, 0)
}
