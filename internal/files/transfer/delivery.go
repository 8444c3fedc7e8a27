package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/net/transport"
)

const (
	// storeAllowance is the part of a write's latency, beyond the round trip, that does not count as transfer time.
	storeAllowance = 15 * time.Millisecond
	// minDeliverySample is the least number of queued bytes that says something about the rate.
	minDeliverySample      = 64 << 10
	roundTripProbeInterval = 500 * time.Millisecond
	// A route is fast for fastRouteLifetime after a stream over InitialWindow was confirmed within
	// longStoreAllowance beyond the round trip, which implies at least 35 MB/s.
	longStoreAllowance = 30 * time.Millisecond
	fastRouteLifetime  = 10 * time.Second
)

// deliveryEstimator predicts by how much a write arrives later than a small message that is sent with it.
type deliveryEstimator struct {
	mutex     sync.Mutex
	probeTime time.Time
	// roundTrip is that of the last probe, or 0. It includes a router's queue, which delays every message.
	roundTrip time.Duration
	// costs holds the nanoseconds per queued byte of the last writes. Their median ignores a short stall.
	costs       [9]float64
	sampleCount int
	// fastTime is when the latest stream over InitialWindow was confirmed, or zero if that one was slow or failed.
	fastTime time.Time
}

func (e *deliveryEstimator) recordLongWrite(now time.Time, latency time.Duration, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.fastTime = now; err != nil || latency > e.roundTrip+longStoreAllowance {
		e.fastTime = time.Time{}
	}
}

func (e *deliveryEstimator) isFast(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return now.Sub(e.fastTime) < fastRouteLifetime
}

// HasFastRoute reports whether the destination has recently confirmed a stream over InitialWindow without delay.
func (s *Stream) HasFastRoute() bool { return s.link.delivery.isFast(time.Now()) }

func (e *deliveryEstimator) recordWrite(latency time.Duration, queuedBytes int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.roundTrip > 0 && queuedBytes >= minDeliverySample {
		e.costs[e.sampleCount%len(e.costs)] = float64(max(latency-e.roundTrip-storeAllowance, 0)) / float64(queuedBytes)
		e.sampleCount++
	}
}

func (e *deliveryEstimator) estimateLag(queuedBytes int) time.Duration {
	e.mutex.Lock()
	costs := e.costs
	e.mutex.Unlock()
	slices.Sort(costs[:])
	return time.Duration(costs[len(costs)/2] * float64(queuedBytes))
}

func (e *deliveryEstimator) reserveProbe(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isDue := now.Sub(e.probeTime) >= roundTripProbeInterval
	if isDue {
		e.probeTime = now
	}
	return isDue
}

func (e *deliveryEstimator) recordRoundTrip(roundTrip time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.roundTrip = roundTrip
}

// EstimateLag returns the lag that BeginEstimatedCommit would now report for size bytes.
func (s *Stream) EstimateLag(size int) time.Duration {
	return s.link.delivery.estimateLag(s.link.getPendingWriteBytes() + size)
}

func (k *link) getPendingWriteBytes() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.pendingWriteBytes
}

// BeginEstimatedCommit is BeginCommit. lag is the expected transfer time of the stream and of the writes
// queued ahead of it, beyond storeAllowance. onEnd takes the error of the call, and must not block.
func (s *Stream) BeginEstimatedCommit(ctx context.Context, last iobuffer.Shared, onEnd func(error)) (call *Call, lag time.Duration) {
	call, estimator := s.links.newCall(s.message.Node), &s.link.delivery
	call.stream = s
	queuedBytes := s.link.getPendingWriteBytes() + int(s.size) + len(last.Data)
	if queuedBytes >= minDeliverySample && estimator.reserveProbe(call.startTime) {
		probe := Message{Node: s.message.Node, Channel: transport.ChannelControl, Method: methodProbe, Timeout: probeTimeout}
		s.links.StartCall(probe, func(_ []byte, err error) {
			if err == nil {
				estimator.recordRoundTrip(time.Since(call.startTime))
			}
		})
	}
	if len(last.Data) > initialSegmentSize {
		// Abort and MarkSuperseded can discard a queued segment, but not the body of a call.
		s.sendSegment(last)
		last = iobuffer.Shared{}
	}
	isLong := s.size+int64(len(last.Data)) > InitialWindow
	s.Commit(ctx, last, func(reply []byte, err error) {
		if isLong {
			estimator.recordLongWrite(time.Now(), time.Since(call.startTime), err)
		}
		if err == nil && s.PrefixSize == 0 {
			estimator.recordWrite(time.Since(call.startTime), queuedBytes)
		}
		onEnd(err)
		call.finish(reply, err)
	})
	return call, estimator.estimateLag(queuedBytes)
}
