package transfer

import (
	"math"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	// Each write moves the mean latency of its node by 1/meanLatencyDivisor of the difference. After maxMeanAge it replaces the mean.
	meanLatencyDivisor = 4
	maxMeanAge         = 500 * time.Millisecond
	// Without writes, the mean returns to the base latency with latencyHalfLife, so that the node is tried again.
	// The other candidates take longer: if they were late too, the link is full, and further connections only share it.
	latencyHalfLife      = time.Second
	spareLatencyHalfLife = 10 * time.Second
	// pendingByteCost corresponds to 200 MB/s.
	pendingByteCost = 5 * time.Nanosecond
	// Another node replaces the default one if it saves 1/switchGainDivisor of the base latency, and minSwitchGain.
	// BBR paces a connection by its past rate, so most writes should use the same one.
	switchGainDivisor = 2
	minSwitchGain     = 15 * time.Millisecond
	// The ratio of these steps makes the base latency about the 10th percentile.
	baseIncreaseDivisor = 128
	baseDecreaseDivisor = 16
	minBaseSampleCount  = 8
)

// baseLatency estimates the latency of a write to the peer site that meets no queue.
type baseLatency struct {
	mutex       sync.Mutex
	value       time.Duration
	sampleCount int
}

func (b *baseLatency) addSample(latency time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch b.sampleCount++; {
	case b.sampleCount == 1:
		b.value = latency
	case b.sampleCount <= minBaseSampleCount:
		b.value = min(b.value, latency)
	default:
		b.value = min(max(latency, b.value-b.value/baseDecreaseDivisor), b.value+b.value/baseIncreaseDivisor)
	}
}

func (b *baseLatency) getValue() (value time.Duration, isKnown bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.value, b.sampleCount >= minBaseSampleCount
}

func (l *Links) recordPeerWrite(message Message, latency time.Duration, byteCount int) {
	l.peerBaseLatency.addSample(latency)
	if message.PrecedingBytes > 0 {
		l.getLink(message.Node).isWarm.Store(true)
		l.warmUpCredit.Add(int64(byteCount))
	}
}

func (k *link) updateMeanLatencyLocked(now, startTime time.Time) {
	if latency := now.Sub(startTime); startTime.Sub(k.writeProgressTime) > maxMeanAge {
		k.meanWriteLatency = latency
	} else {
		k.meanWriteLatency += (latency - k.meanWriteLatency) / meanLatencyDivisor
	}
}

// estimateWriteDelay returns by how much the latency of a further write would exceed base.
func (k *link) estimateWriteDelay(now time.Time, base, halfLife time.Duration) time.Duration {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delay, silence := max(k.meanWriteLatency-base, 0), now.Sub(k.writeProgressTime)
	if k.pendingWriteCount > 0 {
		return max(delay, silence-base) + time.Duration(k.pendingWriteBytes)*pendingByteCost
	}
	return time.Duration(float64(delay) * math.Exp2(-float64(silence)/float64(halfLife)))
}

// SelectWriteTarget returns defaultNode, unless one of candidates would answer a write much sooner. All are nodes of the peer site.
func (l *Links) SelectWriteTarget(now time.Time, defaultNode ids.NodeID, candidates []ids.NodeID) ids.NodeID {
	base, isKnown := l.peerBaseLatency.getValue()
	if !isKnown {
		return defaultNode
	}
	best, bestDelay := defaultNode, l.getLink(defaultNode).estimateWriteDelay(now, base, latencyHalfLife)-max(base/switchGainDivisor, minSwitchGain)
	for _, node := range candidates {
		if delay := l.getLink(node).estimateWriteDelay(now, base, spareLatencyHalfLife); delay < bestDelay {
			best, bestDelay = node, delay
		}
	}
	return best
}
