package blob

import (
	"sync"
	"time"
)

const (
	// deferralPeriod is below half a round trip between the sites, so a client that has its receipt
	// usually finds all copies.
	deferralPeriod = 10 * time.Millisecond
	// maxDeferredSize is the file size up to which a copy costs less than its messages and its sync.
	maxDeferredSize = maxGateRoutedSize
)

// deferredWrites holds the writes whose third copy waits for the next multiple of deferralPeriod on the
// wall clock. The copies that all nodes send to one replica then share socket writes and a sync.
type deferredWrites struct {
	mutex  sync.Mutex
	writes []*siteWrite
}

func (d *deferredWrites) addWrite(w *siteWrite) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writes = append(d.writes, w); len(d.writes) == 1 {
		time.AfterFunc(deferralPeriod-time.Duration(w.startTime.UnixNano())%deferralPeriod, d.sendCopies)
	}
}

func (d *deferredWrites) sendCopies() {
	d.mutex.Lock()
	writes := d.writes
	d.writes = make([]*siteWrite, 0, len(writes))
	d.mutex.Unlock()
	for _, w := range writes {
		w.sendDeferredCopy()
	}
}

// sendDeferredCopy also completes the quorum of a write whose first or second node is slow.
func (w *siteWrite) sendDeferredCopy() {
	defer w.dropReference()
	w.mutex.Lock()
	if !w.isFinished {
		w.startSubstituteTimer()
	}
	if w.states[writeQuorum] == targetDeferred {
		w.sendAndUnlock(writeQuorum, writeQuorum+1)
	} else {
		w.mutex.Unlock()
	}
}
