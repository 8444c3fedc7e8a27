package pacing

import (
	"sync/atomic"
	"time"
)

const (
	// Live calls are delayed if their mean latency exceeds toleratedSlowdown times the baseline, plus toleratedJitter.
	toleratedSlowdown = 1.2
	toleratedJitter   = time.Millisecond
	// maxLatencySample keeps one silent node from dominating the mean.
	maxLatencySample = 100 * time.Millisecond
	minMeanSamples   = 8
	// Without a backlog, the baseline takes the mean of every baselineSamples calls.
	baselineSamples = 256
	// A mean moves the baseline by its difference, divided by one of these.
	baselineDivisor, floorBaselineDivisor = 8, 128
	// maxLatePercent is the tolerated share of calls that take maxLatencySample or longer.
	maxLatePercent = 3
	// A node has live traffic if its baseline is younger than busyBaselineAge.
	busyBaselineAge = 3 * time.Second
)

// liveLatency compares the live calls inside a site with those from before the backlog. It sees what neither
// the CPU times nor the link's delay show: the queues of the replicas' disks and network interfaces.
type liveLatency struct {
	sum, count, lateCount atomic.Int64
	// baseline is 0 until the first mean. The Throttle's mutex guards it.
	baseline time.Duration
	// baselineTime is the last update of baseline without a backlog.
	baselineTime time.Time
}

// RecordLiveCall takes the latency of a call inside the site for which a request waited.
func (t *Throttle) RecordLiveCall(latency time.Duration, getTime func() time.Time) {
	if t == nil {
		return
	}
	t.live.sum.Add(int64(min(latency, maxLatencySample)))
	if latency >= maxLatencySample {
		t.live.lateCount.Add(1)
	}
	if t.live.count.Add(1)%baselineSamples == 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if now := getTime(); now.Sub(t.sampleTime) > idleTimeout {
			t.live.baselineTime = now
			t.live.moveBaseline(t.live.takeMean(), baselineDivisor)
		}
	}
}

// hasLateCalls covers the calls since the last takeMean.
func (l *liveLatency) hasLateCalls() bool {
	return 100*l.lateCount.Load() > maxLatePercent*l.count.Load()
}

// takeMean returns the baseline if there are too few samples.
func (l *liveLatency) takeMean() time.Duration {
	if l.count.Load() < minMeanSamples {
		return l.baseline
	}
	l.lateCount.Store(0)
	return time.Duration(l.sum.Swap(0) / l.count.Swap(0))
}

func (l *liveLatency) moveBaseline(mean, divisor time.Duration) {
	if l.baseline == 0 {
		l.baseline = mean
	}
	l.baseline += (mean - l.baseline) / divisor
}

// checkDelay ends an interval of a backlog. A delay that lasts with the backlog at its floor has another cause.
func (l *liveLatency) checkDelay(isAtFloor bool) (isDelayed bool) {
	mean := l.takeMean()
	if isAtFloor || l.baseline == 0 {
		l.moveBaseline(mean, floorBaselineDivisor)
	} else if exceedsTolerance(l.baseline, mean) {
		l.moveBaseline(mean, baselineDivisor)
	}
	return exceedsTolerance(mean, l.baseline)
}

func exceedsTolerance(latency, reference time.Duration) bool {
	return latency > time.Duration(toleratedSlowdown*float64(reference))+toleratedJitter
}
