package pacing

import (
	"slices"
	"sync"
	"time"
)

// SharedPacer paces the record backlogs of all shards of a node with one window, which it grants in
// round-robin order. It is safe for concurrent use.
type SharedPacer struct {
	origin time.Time

	mutex sync.Mutex
	pacer *Pacer
	// queue holds the flows that wait for the window. Only the first may reserve.
	queue []*Flow
}

// NewSharedPacer takes hasManyShards for a cluster that cannot afford a Raft round per KiB of backlog.
// A smaller one needs small fragments to fill a slow link without a queue.
func NewSharedPacer(now time.Time, hasManyShards bool) *SharedPacer {
	p := NewPacer()
	// A larger fragment would delay the shard's live requests while it applies.
	p.minWindow, p.maxFragmentSize = 8<<10, 16<<10
	if hasManyShards {
		p.minWindow, p.minFragmentSize, p.minReductionSamples = 16<<10, 8<<10, 8
	}
	return &SharedPacer{origin: GetOrigin(now), pacer: p}
}

// Flow is one shard's use of a SharedPacer. Its methods must not run concurrently.
type Flow struct {
	shared        *SharedPacer
	wake          func()
	isQueued      bool
	inFlightBytes int
}

// NewFlow takes a function that other flows call when this one should repeat SendFragment. It must not block.
func (s *SharedPacer) NewFlow(wake func()) *Flow { return &Flow{shared: s, wake: wake} }

// SendFragment calls send if the window allows it. send returns the size that it has sent, which may exceed
// maxSize by one record. Otherwise the flow stays queued, and retries after delay unless that is 0.
func (f *Flow) SendFragment(now time.Time, send func(maxSize int) int) (isSent bool, delay time.Duration) {
	s, reservedSize := f.shared, 0
	s.mutex.Lock()
	if !f.isQueued {
		f.isQueued, s.queue = true, append(s.queue, f)
	}
	if s.queue[0] == f {
		reservedSize, delay = s.pacer.ReserveFragment(now.Sub(s.origin), MaxFragmentSize)
	}
	s.mutex.Unlock()
	if reservedSize == 0 {
		return false, delay
	}
	size := send(reservedSize)
	f.inFlightBytes += size
	s.mutex.Lock()
	s.pacer.chargeBytes(size - reservedSize)
	s.mutex.Unlock()
	f.LeaveQueue()
	return true, 0
}

// LeaveQueue must follow a refused SendFragment that the caller will not repeat.
func (f *Flow) LeaveQueue() {
	if f.isQueued {
		f.isQueued = false
		f.updateShared(func(s *SharedPacer) {
			s.queue = slices.DeleteFunc(s.queue, func(other *Flow) bool { return other == f })
		})
	}
}

// FinishFragment records the end of a fragment.
func (f *Flow) FinishFragment(now, sendTime time.Time, size int, isReceived bool) {
	f.inFlightBytes -= size
	f.updateShared(func(s *SharedPacer) {
		s.pacer.FinishFragment(now.Sub(s.origin), sendTime.Sub(s.origin), size, isReceived)
	})
}

// RecordRoundTrip is Pacer.UpdateBaseDelay.
func (f *Flow) RecordRoundTrip(now time.Time, roundTrip time.Duration) {
	f.shared.mutex.Lock()
	defer f.shared.mutex.Unlock()
	f.shared.pacer.UpdateBaseDelay(now.Sub(f.shared.origin), max(roundTrip, 1))
}

// Close releases the unfinished fragments.
func (f *Flow) Close() {
	f.LeaveQueue()
	f.FinishFragment(f.shared.origin, f.shared.origin, f.inFlightBytes, false)
}

// updateShared applies change, and wakes the first queued flow unless that is the caller.
func (f *Flow) updateShared(change func(*SharedPacer)) {
	s, first := f.shared, f
	s.mutex.Lock()
	change(s)
	if len(s.queue) > 0 {
		first = s.queue[0]
	}
	s.mutex.Unlock()
	if first != f {
		first.wake()
	}
}
