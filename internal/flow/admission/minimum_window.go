package admission

import "time"

const (
	// In a site of over maxSmallSiteNodeCount nodes, the minimum windows of all nodes together would hold more work than
	// saturated processors finish within a request's timeout. Such a site then shares one.
	maxSmallSiteNodeCount = 10
	// The processors count as saturated while timers are late by saturatedTimerDelay on average.
	saturatedTimerDelay = 4 * time.Millisecond
	// maxTimerDelay keeps a single pause from counting as saturation.
	maxTimerDelay = 10 * saturatedTimerDelay
	// timerSampleCount is the number of samples in the time constant of the average, about a second.
	timerSampleCount = 40
)

// minimumWindowRule gives the minimum window of Processing. It reads no clock.
type minimumWindowRule struct {
	timerDelay time.Duration
	isShared   bool
}

func (r *minimumWindowRule) addTimerDelay(delay time.Duration) {
	r.timerDelay += (min(delay, maxTimerDelay) - r.timerDelay) / timerSampleCount
}

// updateWindow keeps a shared window until the overload ends, because refusals relieve the processors.
func (r *minimumWindowRule) updateWindow(siteNodeCount int64, isOverloaded bool) int64 {
	r.isShared = siteNodeCount > maxSmallSiteNodeCount && (r.timerDelay > saturatedTimerDelay || r.isShared && isOverloaded)
	if r.isShared {
		return minProcessingLimit / siteNodeCount
	}
	return minProcessingLimit
}
