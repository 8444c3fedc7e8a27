package blob

// A hedge repeats a late transfer through another node. This file decides when, and has no I/O. See journal/hedges.md.

import (
	"math"
	"sync"
	"time"
)

const (
	// Hedges may cost hedgeShare of the transfers of their kind. Unused credit decays with the time constant
	// hedgeCreditLifetime, so a burst of hedges is at most half a second of the recent traffic, plus one file.
	hedgeShare          = 0.05
	hedgeCreditLifetime = 10 * time.Second
	// minTransferCost stands for the messages and the sync of a small file, in bytes.
	minTransferCost = 64 << 10
	// minHedgeMargin is the least time beyond the median latency after which a transfer is late.
	minHedgeMargin = 15 * time.Millisecond
	// Each sample moves a median by at most 1/medianStepDivisor. Among the first warmUpSampleCount
	// samples, which include handshakes, the lowest counts.
	medianStepDivisor = 32
	warmUpSampleCount = 4
	// Latencies are compared within classes of sizeClassWidth bytes. The last class has all larger sizes.
	sizeClassWidth = 256 << 10
	sizeClassCount = 4
)

// medianEstimate follows the median of a series of latencies.
type medianEstimate struct {
	latency     time.Duration
	sampleCount int
}

func (e *medianEstimate) addSample(latency time.Duration) {
	switch e.sampleCount++; {
	case e.sampleCount == 1:
		e.latency = latency
	case e.sampleCount <= warmUpSampleCount:
		e.latency = min(e.latency, latency)
	default:
		step := e.latency/medianStepDivisor + 1
		e.latency += min(max(latency-e.latency, -step), step)
	}
}

// hedgePolicy holds the usual latency and the budget of one kind of transfer. The zero value is ready for use.
type hedgePolicy struct {
	mutex   sync.Mutex
	medians [sizeClassCount]medianEstimate
	// credit is in bytes, as of creditTime. One hedge may make it negative.
	credit     float64
	creditTime time.Time
}

func (p *hedgePolicy) getMedian(size int64) *medianEstimate {
	return &p.medians[min(size/sizeClassWidth, sizeClassCount-1)]
}

func (p *hedgePolicy) decayCredit(now time.Time) {
	if p.credit > 0 {
		p.credit *= math.Exp(-now.Sub(p.creditTime).Seconds() / hedgeCreditLifetime.Seconds())
	}
	p.creditTime = now
}

// recordTransfer takes a successful transfer that is no hedge.
func (p *hedgePolicy) recordTransfer(startTime, now time.Time, size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getMedian(size).addSample(now.Sub(startTime))
	p.decayCredit(now)
	p.credit += hedgeShare * float64(max(size, minTransferCost))
}

// getLateLatency returns the latency from which a transfer of size bytes is late. isKnown is false during the warm-up.
func (p *hedgePolicy) getLateLatency(size int64) (latency time.Duration, isKnown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	median := p.getMedian(size)
	return median.latency + max(median.latency/2, minHedgeMargin), median.sampleCount >= warmUpSampleCount
}

// reserveHedge reports whether the budget allows a hedge of size bytes, and if so charges it.
func (p *hedgePolicy) reserveHedge(now time.Time, size int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.decayCredit(now); p.credit <= 0 {
		return false
	}
	p.credit -= float64(max(size, minTransferCost))
	return true
}
