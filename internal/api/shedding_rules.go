package api

import "time"

// The measurements behind these values are in journal/load-shedding.md.
const (
	// A window lasts for sheddingWindow, and then until it has minWriteCount writes or is a stall.
	sheddingWindow = 250 * time.Millisecond
	minWriteCount  = 10
	stallDuration  = 3 * sheddingWindow
	// slowWriteLatency exceeds the latency of a write with a round trip of 300 ms.
	slowWriteLatency = 400 * time.Millisecond
	// A window is congested if fewer than one in fastWriteDivisor writes was fast. The minimum latency
	// would not do: queues differ between shards, and the replay of an idempotency key skips most of them.
	fastWriteDivisor = 10
	// congestedWindowThreshold is the number of windows over which the queue must have grown.
	congestedWindowThreshold = 3
	// recoveryWindowCount covers the burst after a stall, in which clients catch up and the queue can grow.
	recoveryWindowCount = 8
	// targetLatency is the mean latency of a write at the concurrency limit.
	targetLatency       = 750 * time.Millisecond
	minConcurrencyLimit = 256
	// createSharePercent is the part of all slots that new envelopes may fill. Refusing one create also
	// removes the envelope's later requests, and leaves no signing half done.
	createSharePercent = 67
	// limitGrowthDivisor bounds the growth of the limit in one window.
	limitGrowthDivisor = 8
	// refusalFreeWindowThreshold exceeds Retry-After, so the limit is still in force for the retries.
	refusalFreeWindowThreshold = 12
)

// windowStatistics describes the tenants' requests at one node during one window.
type windowStatistics struct {
	duration time.Duration
	// totalLatency is the sum over all completed requests, and writeLatency over the successful small writes.
	totalLatency, writeLatency               time.Duration
	writeCount, fastWriteCount, refusalCount int64
	// inFlightCount is the value at the end of the window.
	inFlightCount int64
}

func (w *windowStatistics) isStall() bool { return w.duration >= stallDuration }

func (w *windowStatistics) isCongested() bool {
	return w.fastWriteCount*fastWriteDivisor < w.writeCount
}

func (w *windowStatistics) isComplete() bool {
	return w.duration >= sheddingWindow && w.writeCount >= minWriteCount || w.isStall()
}

func (w *windowStatistics) getMeanWriteLatency() time.Duration {
	return max(w.writeLatency/time.Duration(w.writeCount), time.Microsecond)
}

// computeConcurrencyLimit scales the mean concurrency, which follows from Little's law, to targetLatency.
// The latency of all requests would not do as the measure, because reads wait far less than writes.
func (w *windowStatistics) computeConcurrencyLimit() int64 {
	concurrency := w.totalLatency.Seconds() / w.duration.Seconds()
	return max(int64(concurrency*targetLatency.Seconds()/w.getMeanWriteLatency().Seconds()), minConcurrencyLimit)
}

// sheddingController derives a concurrency limit from consecutive windows. It reads no clock.
type sheddingController struct {
	// limit is the number of requests in flight at which new envelopes are refused, or 0 for no limit.
	limit int64
	// congested holds the latest consecutive congested windows.
	congested []windowStatistics
	// ignoredWindowCount is the number of coming congested windows that follow a stall too closely.
	ignoredWindowCount     int
	refusalFreeWindowCount int
}

func (c *sheddingController) updateLimit(window windowStatistics) {
	switch {
	case c.limit != 0 && window.refusalCount > 0:
		c.refusalFreeWindowCount = 0
		c.adjustLimit(window)
	case window.isStall():
		// The node is idle or stalled, and refusals would not shorten a stall.
		*c = sheddingController{ignoredWindowCount: recoveryWindowCount}
	case c.limit != 0:
		if c.refusalFreeWindowCount++; c.refusalFreeWindowCount >= refusalFreeWindowThreshold {
			*c = sheddingController{}
		}
	case !window.isCongested():
		*c = sheddingController{}
	case c.ignoredWindowCount > 0:
		c.ignoredWindowCount--
	case c.detectOverload(window):
		// The queue stops growing at once, and the following windows find its length.
		*c = sheddingController{limit: max(window.inFlightCount*createSharePercent/100, minConcurrencyLimit)}
	}
}

func (c *sheddingController) adjustLimit(window windowStatistics) {
	highest := c.limit + c.limit/limitGrowthDivisor
	if window.isStall() {
		// Slots may be held by requests that cost nothing, such as those whose home is unreachable.
		c.limit = highest
		return
	}
	// Completions come in batches, so the result of one window is noisy.
	const smoothingDivisor = 4
	c.limit = min(c.limit+(window.computeConcurrencyLimit()-c.limit)/smoothingDivisor, highest)
}

// detectOverload reports a queue beyond targetLatency in which both the count and the wait grow. The
// backlog of a failover is as long, but shrinks.
func (c *sheddingController) detectOverload(window windowStatistics) bool {
	if c.congested = append(c.congested, window); len(c.congested) < congestedWindowThreshold {
		return false
	}
	first := c.congested[0]
	c.congested = c.congested[1:]
	return window.inFlightCount >= first.inFlightCount && window.getMeanWriteLatency() >= max(first.getMeanWriteLatency(), targetLatency)
}
