package api

import "time"

// The measurements behind these values are in journal/load-shedding.md.
const (
	sheddingWindow = 500 * time.Millisecond
	// slowWriteLatency exceeds the latency of a write at its home with a round trip of 300 ms.
	slowWriteLatency = 500 * time.Millisecond
	// A window is congested if fewer than one in fastWriteDivisor writes was fast. The minimum latency
	// would not do: queues differ between shards, and the replay of an idempotency key skips most of them.
	fastWriteDivisor = 10
	// minWriteCount is the smallest sample that distinguishes a queue from a stall.
	minWriteCount = 10
	// congestedWindowThreshold outlasts the burst of slow completions that follows a stall.
	congestedWindowThreshold = 3
	// targetLatency is the mean latency at the concurrency limit. With half of it, clients that retry
	// within milliseconds are refused so often that a third of the throughput is lost.
	targetLatency       = time.Second
	minConcurrencyLimit = 256
	// limitGrowthDivisor sets the growth of the limit in a window that is not congested.
	limitGrowthDivisor = 8
	// refusalFreeWindowThreshold exceeds Retry-After, so the limit is still in force for the retries.
	refusalFreeWindowThreshold = 4
)

// windowStatistics describes the tenants' requests at one node during one window.
type windowStatistics struct {
	duration time.Duration
	// completionCount covers all admitted requests, and writeCount only the successful small writes.
	completionCount, writeCount, fastWriteCount, refusalCount int64
	// inFlightCount is the value at the end of the window.
	inFlightCount int64
}

// sheddingController derives a concurrency limit from consecutive windows. It reads no clock.
type sheddingController struct {
	// limit is the maximum number of requests in flight, or 0 for no limit.
	limit int64
	// congestedWindowCount counts consecutive windows, of which the first ended with initialInFlightCount.
	congestedWindowCount   int
	initialInFlightCount   int64
	refusalFreeWindowCount int
}

func (c *sheddingController) updateLimit(window windowStatistics) {
	if window.writeCount < minWriteCount || window.duration > 2*sheddingWindow {
		// The node is idle or stalled, and refusals would not shorten a stall.
		*c = sheddingController{}
		return
	}
	isCongested := window.fastWriteCount*fastWriteDivisor < window.writeCount
	if c.limit == 0 {
		if c.detectOverload(isCongested, window.inFlightCount) {
			*c = sheddingController{limit: computeConcurrencyLimit(window)}
		}
		return
	}
	if c.refusalFreeWindowCount++; window.refusalCount > 0 {
		c.refusalFreeWindowCount = 0
	}
	switch {
	case c.refusalFreeWindowCount >= refusalFreeWindowThreshold:
		*c = sheddingController{}
	case isCongested:
		// Completions come in batches, so the rate of one window is noisy.
		c.limit = (c.limit + computeConcurrencyLimit(window)) / 2
	case window.refusalCount > 0:
		// Slots may be held by requests that cost nothing, such as those whose home is unreachable.
		c.limit += c.limit / limitGrowthDivisor
	}
}

// detectOverload reports a queue that has lasted for congestedWindowThreshold windows without shrinking.
// The backlog of a failover is as slow, but shrinks.
func (c *sheddingController) detectOverload(isCongested bool, inFlightCount int64) bool {
	if !isCongested {
		c.congestedWindowCount = 0
		return false
	}
	if c.congestedWindowCount++; c.congestedWindowCount >= congestedWindowThreshold {
		if inFlightCount >= c.initialInFlightCount {
			return true
		}
		c.congestedWindowCount = 1
	}
	if c.congestedWindowCount == 1 {
		c.initialInFlightCount = inFlightCount
	}
	return false
}

// computeConcurrencyLimit applies Little's law: concurrency is the completion rate times the latency.
func computeConcurrencyLimit(window windowStatistics) int64 {
	return max(window.completionCount*int64(targetLatency)/int64(window.duration), minConcurrencyLimit)
}
