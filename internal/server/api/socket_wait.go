package api

import "time"

const (
	// minChargedWait exceeds the resolution of the kernel's arrival time.
	minChargedWait = 20 * time.Millisecond
	// minRemainingTimeout is left to a request however long it has waited.
	minRemainingTimeout = time.Second
)

// computeChargedWait returns how much of socketWait, the time from a request's arrival until the node read it, counts
// towards timeout. That is none if timeout has passed, as in a pause, since a 503 would be late too.
// It adds schedulingDelay, by which the 503 may follow the timeout.
func computeChargedWait(socketWait, schedulingDelay, timeout time.Duration) time.Duration {
	if socketWait < minChargedWait || socketWait >= timeout {
		socketWait = 0
	}
	return max(min(socketWait+schedulingDelay, timeout-minRemainingTimeout), 0)
}
