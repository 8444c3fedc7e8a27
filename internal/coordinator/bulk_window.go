package coordinator

import "time"

const (
	// toleratedBulkDelay is how long a batch may queue. Signers share the shards' logs, so they queue as long.
	toleratedBulkDelay = 15 * time.Millisecond
	minBatchesPerShard = 3
	// maxBatchCount bounds the memory of one bulk send.
	maxBatchCount = 128
	// windowStep changes the window by up to half of its size in each round trip.
	windowStep = 0.5
	// maxPacingCredit lets batches that a late timer has delayed catch up.
	maxPacingCredit = 2 * time.Millisecond
)

// bulkWindow sets the number of batches in flight, so that the median batch queues for toleratedBulkDelay
// (journal/bulk-send-window.md).
type bulkWindow struct {
	size, minSize float64
	// baseLatency is the lowest latency so far, which stands for that of an idle cluster.
	baseLatency time.Duration
	// nextStartTime is the earliest start of the next batch.
	nextStartTime time.Time
}

func newBulkWindow(shardCount int, firstRowLatency time.Duration) *bulkWindow {
	size := float64(min(minBatchesPerShard*shardCount, maxBatchCount))
	return &bulkWindow{size: size, minSize: size, baseLatency: firstRowLatency}
}

func (w *bulkWindow) getBatchCount() int { return int(w.size) }

// reserveStart returns how long the next batch must wait. Batches that start together would stay one burst,
// which queues at every stage, so the starts of a window are spread over a round trip.
func (w *bulkWindow) reserveStart(now time.Time) time.Duration {
	delay := max(w.nextStartTime.Sub(now), -maxPacingCredit)
	w.nextStartTime = now.Add(delay + w.baseLatency/time.Duration(w.size))
	return max(delay, 0)
}

func (w *bulkWindow) recordLatency(latency time.Duration) {
	w.baseLatency = min(w.baseLatency, latency)
	if latency <= w.baseLatency+toleratedBulkDelay {
		w.size = min(w.size+windowStep, maxBatchCount)
	} else {
		w.size = max(w.size-windowStep, w.minSize)
	}
}
