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
)

// bulkWindow sets the number of batches in flight, so that the median batch queues for toleratedBulkDelay
// (journal/bulk-send-window.md).
type bulkWindow struct {
	size, minSize float64
	// baseLatency is the lowest latency so far, which stands for that of an idle cluster.
	baseLatency time.Duration
}

func newBulkWindow(shardCount int, firstRowLatency time.Duration) *bulkWindow {
	size := float64(min(minBatchesPerShard*shardCount, maxBatchCount))
	return &bulkWindow{size: size, minSize: size, baseLatency: firstRowLatency}
}

func (w *bulkWindow) getBatchCount() int { return int(w.size) }

func (w *bulkWindow) recordLatency(latency time.Duration) {
	w.baseLatency = min(w.baseLatency, latency)
	if latency <= w.baseLatency+toleratedBulkDelay {
		w.size = min(w.size+windowStep, maxBatchCount)
	} else {
		w.size = max(w.size-windowStep, w.minSize)
	}
}
