package coordinator

import (
	"cmp"
	"slices"
	"time"
)

// Sizes and costs are in rows. journal/bulk-send-window.md has the measurements.
const (
	// The target delays are how long the fastest of delayFilterLength batches may queue. Signers share the nodes and
	// the link, so they queue as long. The filter ignores the jitter of a busy host, which no window would remove.
	targetDelayWithSigners, targetDelayAlone = 3 * time.Millisecond, 20 * time.Millisecond
	delayFilterLength                        = 4
	// signerTimeout is how long after a shard's last report of signers the lower target applies.
	signerTimeout                                   = time.Second
	minWindowSize, initialWindowSize, maxWindowSize = 96, 128, 8192
	// bytesPerRowCost is the size of request that costs as much as one more row.
	bytesPerRowCost = 1 << 10
	// In one round trip the window at most doubles, and shrinks by at most maxWindowReduction.
	maxWindowReduction = 0.5
	// A base latency is the lowest of one to two times baseLatencyPeriod.
	baseLatencyPeriod = 5 * time.Second
	// windowIdleTimeout is the pause after which the window starts anew.
	windowIdleTimeout = time.Second
	// maxPacingCredit lets batches that a late timer has delayed catch up.
	maxPacingCredit = 2 * time.Millisecond
	// maxPacedRoundTrip keeps a first batch that waited for a failover from slowing the next ones.
	maxPacedRoundTrip = 50 * time.Millisecond
)

// bulkWindow sets how many rows all bulk sends of a node have in flight. The windows of all nodes see the same
// delay, so together they keep it near targetBulkDelay. The zero value is ready for use.
type bulkWindow struct {
	size float64
	// A repeated row, and any row at a site that is alone, does not cross the link.
	localBase, crossingBase baseLatency
	roundTrip               time.Duration
	recentDelays            [delayFilterLength]time.Duration
	// signerTime is when a shard last reported steps outside bulk sends.
	signerTime time.Time
	// nextStartTime is the earliest start of the next batch.
	nextStartTime time.Time
}

// baseLatency is the lowest recent latency, which stands for that of an idle cluster.
type baseLatency struct {
	current, previous time.Duration
	periodStartTime   time.Time
}

func (b *baseLatency) addSample(now time.Time, latency time.Duration) (base time.Duration) {
	switch age := now.Sub(b.periodStartTime); {
	case age >= 2*baseLatencyPeriod:
		*b = baseLatency{latency, latency, now}
	case age >= baseLatencyPeriod:
		*b = baseLatency{latency, b.current, now}
	}
	b.current = min(b.current, latency)
	return min(b.current, b.previous)
}

func (w *bulkWindow) getSize() int { return int(w.size) }

// reserveStart returns how long a batch must wait. Batches that start together would stay one burst,
// which queues at every stage, so the starts of a window are spread over a round trip.
func (w *bulkWindow) reserveStart(now time.Time, cost int) time.Duration {
	if now.Sub(w.nextStartTime) > windowIdleTimeout {
		w.size = initialWindowSize
	}
	delay := max(w.nextStartTime.Sub(now), -maxPacingCredit)
	w.nextStartTime = now.Add(delay + cmp.Or(w.roundTrip, maxPacedRoundTrip)*time.Duration(cost)/time.Duration(w.size))
	return max(delay, 0)
}

func (w *bulkWindow) recordLatency(now time.Time, cost int, latency time.Duration, hasCrossedLink bool) {
	history := &w.localBase
	if hasCrossedLink {
		history = &w.crossingBase
	}
	base := history.addSample(now, latency)
	copy(w.recentDelays[1:], w.recentDelays[:])
	w.recentDelays[0], w.roundTrip = latency-base, min(base, maxPacedRoundTrip)
	targetDelay := targetDelayAlone
	if now.Sub(w.signerTime) < signerTimeout {
		targetDelay = targetDelayWithSigners
	}
	growth := max(1-float64(slices.Min(w.recentDelays[:]))/float64(targetDelay), -maxWindowReduction)
	// The latency of a large row is mostly its own, so it says little about the queues.
	w.size = min(max(w.size+growth*float64(min(cost, maxBatchRows)), minWindowSize), maxWindowSize)
}
