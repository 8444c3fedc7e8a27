package liveness

const (
	// minSpikeTicks is the rise of the round trip, from one reply to the next, that counts as a retransmission or a stall.
	minSpikeTicks = 6
	// spikeSpacingTicks lets the replies that the end of one stall releases count as one spike.
	spikeSpacingTicks = 4
	// minSpikeCount spikes are persistent jitter, until the round trip has changed by under minQueueTicks for minSteadyTicks.
	minSpikeCount  = 2
	minSteadyTicks = 20
	// maxSteadyGapTicks is the longest time between two replies of a steady link.
	maxSteadyGapTicks = 10
)

// jitterDetector recognizes a lossy link by round trips that are all late and keep jumping. Such a link can be silent for
// longer than a cut takes to its verdict. A constant delay has one spike, and a link that flaps has prompt replies between its cuts.
type jitterDetector struct {
	lastDelayTicks, spikeCount int
	// maxDelayTicks is the longest round trip since spikeCount was 0.
	maxDelayTicks int
	// These are values of the prober's tickCount.
	lastReplyTick, lastSpikeTick, lastChangeTick int
}

func (d *jitterDetector) recordRoundTrip(delayTicks, tickCount int, isLate bool) {
	changeTicks, gapTicks := delayTicks-d.lastDelayTicks, tickCount-d.lastReplyTick
	d.lastDelayTicks, d.lastReplyTick = delayTicks, tickCount
	if max(changeTicks, -changeTicks) >= minQueueTicks || gapTicks > maxSteadyGapTicks {
		d.lastChangeTick = tickCount
	} else if tickCount-d.lastChangeTick >= minSteadyTicks {
		d.spikeCount = 0
	}
	if !isLate {
		d.spikeCount = 0
	} else if changeTicks >= minSpikeTicks && (d.spikeCount == 0 || tickCount-d.lastSpikeTick >= spikeSpacingTicks) {
		d.spikeCount, d.lastSpikeTick = d.spikeCount+1, tickCount
	}
	if d.maxDelayTicks = max(d.maxDelayTicks, delayTicks); d.spikeCount == 0 {
		d.maxDelayTicks = 0
	}
}

// getToleratedSilenceTicks allows for one more retransmission than any reply has needed, which doubles its delay.
func (d *jitterDetector) getToleratedSilenceTicks() int {
	if d.spikeCount < minSpikeCount {
		return 0
	}
	return min(2*d.maxDelayTicks, maxReplyGapTicks)
}
