// Package pacing lets a backlog fill a link without building a queue in front of live traffic.
package pacing

import (
	"math"
	"time"
)

const (
	// targetDelay is the standing queueing delay above which the window shrinks.
	targetDelay = 3 * time.Millisecond
	// minWindow is the floor: 68 kB/s per node at a 30 ms round trip.
	minWindow          = 2 << 10
	initialWindow      = 16 << 10
	maxWindow          = 8 << 20
	minFragmentSize    = 1 << 10
	fragmentsPerWindow = 16
	// MaxFragmentSize is the largest size that ReserveFragment returns.
	MaxFragmentSize = 128 << 10
	// growthStep is added to the relative growth of the window in each round without queueing.
	growthStep = 0.005
	maxGrowth  = 0.25
	// fairnessGain times the square root of the window is added too, so that small windows catch up.
	fairnessGain = 6
	// roundLength is in base delays. A longer round overlooks more bursts, and reacts later.
	roundLength = 2
	// smoothSpread is the range of round-trip times up to which live traffic has no bursts worth waiting out.
	smoothSpread     = 6 * time.Millisecond
	spreadRoundCount = 16
	// drainFactor shrinks the window below the estimated bandwidth-delay product. The queue then
	// empties, and every node can measure the base delay, also one that started later.
	drainFactor = 0.97
	// minReduction limits the loss from a burst of live traffic that lasts for a whole round.
	minReduction = 0.85
	// pacingGain makes the window, not the spacing of fragments, limit the rate.
	pacingGain = 1.2
	// maxBurst is the sending time that can be made up after a timer fires late.
	maxBurst = 2 * time.Millisecond
	// baseDelayPeriod is the time after which the base delay starts to follow a longer route.
	baseDelayPeriod = time.Minute
	// idleTimeout is the pause after which the window no longer describes the link.
	idleTimeout = 5 * time.Second
)

// Pacer decides when to transfer the next fragment of the backlog. It has no clock and does no I/O:
// times are offsets from the result of GetOrigin.
//
// The least round-trip time of a round, less the base delay, is the
// standing queue; bursts of live traffic and scheduling noise do not affect that minimum.
type Pacer struct {
	minWindow                        float64
	minFragmentSize, maxFragmentSize int
	// minReductionSamples keeps a small window, which has few samples per round, from mistaking noise for a queue.
	minReductionSamples int
	// burstTolerance is the multiple of the spread for which a queue must last, beyond a round, to count.
	burstTolerance int

	window        float64
	growth        float64
	inFlightBytes int
	nextSendTime  time.Duration

	// baseDelays holds the least round-trip time of the current and the previous period; 0 is unknown.
	baseDelays      [2]time.Duration
	periodStartTime time.Duration

	// reductionTime is the last reduction of the window. Fragments sent before it do not show its effect.
	reductionTime time.Duration
	// roundDelay is the least round-trip time of the round, or 0 before its first sample.
	roundDelay       time.Duration
	roundStartTime   time.Duration
	roundSampleCount int
	roundMaxDelay    time.Duration
	// spread is the moving average of the range of a round's round-trip times.
	spread      time.Duration
	calibration calibration
	// isLimited is true if the pacer delayed a fragment during the round, so that more window was of use.
	isLimited bool
}

// NewPacer returns a Pacer that may be alone on its link, so that a fragment must be a small part of the
// window to keep its own transmission time well below targetDelay.
func NewPacer() *Pacer {
	return &Pacer{
		window: initialWindow, growth: maxGrowth, minReductionSamples: 12,
		minWindow: minWindow, minFragmentSize: minFragmentSize, maxFragmentSize: MaxFragmentSize,
	}
}

// newBurstTolerantPacer returns a Pacer that waits for bursts of live traffic to pass before it takes a queue for
// its own. Where live files are large for the link, it uses more of the spare capacity than NewPacer and adds more delay.
func newBurstTolerantPacer() *Pacer {
	p := NewPacer()
	p.burstTolerance = 20
	return p
}

// GetInFlightBytes returns the size of the fragments that are reserved and not finished.
func (p *Pacer) GetInFlightBytes() int { return p.inFlightBytes }

func (p *Pacer) getBaseDelay() time.Duration {
	if p.baseDelays[1] == 0 {
		return p.baseDelays[0]
	}
	return min(p.baseDelays[0], p.baseDelays[1])
}

// ReserveFragment returns the size of the fragment to request now, at most remainingBytes. If that
// is 0, the caller retries after delay, or after the next FinishFragment if delay is 0 too.
func (p *Pacer) ReserveFragment(now time.Duration, remainingBytes int) (size int, delay time.Duration) {
	if p.inFlightBytes == 0 && now-p.nextSendTime > idleTimeout {
		p.window, p.growth, p.roundDelay = min(p.window, initialWindow), maxGrowth, 0
	}
	if p.calibration.isPaused(now) {
		if delay = p.calibration.reserveSample(now); delay == 0 {
			size = min(minFragmentSize, remainingBytes)
		}
		p.inFlightBytes += size
		return size, delay
	}
	size = min(max(int(p.window)/fragmentsPerWindow, p.minFragmentSize), p.maxFragmentSize, remainingBytes)
	switch {
	case p.inFlightBytes > 0 && p.inFlightBytes+size/2 > int(p.window):
		p.isLimited = true
		return 0, 0
	case now < p.nextSendTime:
		p.isLimited = true
		return 0, p.nextSendTime - now
	}
	p.nextSendTime = max(p.nextSendTime, now-maxBurst)
	p.chargeBytes(size)
	return size, 0
}

// chargeBytes takes size from the window, and delays the next fragment by its share of a round trip.
func (p *Pacer) chargeBytes(size int) {
	p.nextSendTime += time.Duration(float64(p.getBaseDelay()) * float64(size) / (p.window * pacingGain))
	p.inFlightBytes += size
}

// FinishFragment records the end of a fragment that was requested at sendTime.
func (p *Pacer) FinishFragment(now, sendTime time.Duration, size int, isReceived bool) {
	p.inFlightBytes -= size
	if !isReceived {
		return
	}
	delay := max(now-sendTime, 1)
	p.UpdateBaseDelay(now, delay)
	if p.calibration.isPaused(sendTime) {
		p.calibration.recordSample(sendTime, delay-p.getBaseDelay())
		// The empty queue after a pause is no reason to grow.
		p.roundDelay, p.reductionTime = 0, now+p.getBaseDelay()
		return
	}
	if sendTime < p.reductionTime {
		return
	}
	if p.roundDelay == 0 {
		p.roundDelay, p.roundMaxDelay, p.roundStartTime, p.roundSampleCount = delay, delay, now, 0
	}
	p.roundDelay, p.roundMaxDelay = min(p.roundDelay, delay), max(p.roundMaxDelay, delay)
	p.roundSampleCount++
	if p.isRoundConclusive(now) {
		p.finishRound(now)
	}
}

func (p *Pacer) isRoundConclusive(now time.Duration) bool {
	overtime := now - p.roundStartTime - roundLength*p.getBaseDelay()
	if p.getQueueDelay() <= targetDelay {
		return overtime >= 0
	}
	return p.roundSampleCount >= p.minReductionSamples && overtime >= time.Duration(p.burstTolerance)*max(p.spread-smoothSpread, 0)
}

// UpdateBaseDelay takes a round-trip time. Samples from before a backlog starts keep the pacer from
// mistaking a queue that is already there for the length of the route.
func (p *Pacer) UpdateBaseDelay(now, delay time.Duration) {
	if p.baseDelays[0] == 0 || now-p.periodStartTime > baseDelayPeriod {
		p.baseDelays, p.periodStartTime = [2]time.Duration{delay, p.baseDelays[0]}, now
	}
	p.baseDelays[0] = min(p.baseDelays[0], delay)
}

func (p *Pacer) getQueueDelay() time.Duration {
	return max(p.roundDelay-p.getBaseDelay()-p.calibration.getForeignDelay(), 0)
}

func (p *Pacer) finishRound(now time.Duration) {
	p.spread += (p.roundMaxDelay - p.roundDelay - p.spread) / spreadRoundCount
	switch queueDelay := p.getQueueDelay(); {
	case queueDelay > targetDelay:
		p.window *= max(drainFactor*float64(p.getBaseDelay()+p.calibration.getForeignDelay())/float64(p.roundDelay), minReduction)
		p.growth, p.reductionTime = 0, now
		p.calibration.requestPause(now)
	case p.isLimited:
		if queueDelay > targetDelay/2 {
			p.growth = 0
		}
		p.growth = min(p.growth+growthStep, maxGrowth)
		headroom := 1 - float64(queueDelay)/float64(targetDelay)
		p.window += headroom * (p.window*p.growth + fairnessGain*math.Sqrt(p.window))
	}
	p.window = min(max(p.window, p.minWindow), maxWindow)
	p.roundDelay, p.isLimited = 0, false
}
