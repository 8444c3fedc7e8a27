package pacing

import "time"

// liveStepTimeout is the time after its latest step for which a node has live traffic.
const liveStepTimeout = 2 * time.Second

// RecordLiveStep is called when a shard that this node leads has stored a client's step.
func (b *BackgroundBudget) RecordLiveStep(now time.Time) {
	if b != nil {
		b.liveStepUnixNano.Store(now.UnixNano())
	}
}

// HasLiveSteps reports whether RecordLiveStep was called recently.
func (b *BackgroundBudget) HasLiveSteps() bool {
	return b != nil && time.Since(time.Unix(0, b.liveStepUnixNano.Load())) < liveStepTimeout
}
