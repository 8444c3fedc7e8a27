package liveness

import (
	"slices"

	"serafin.example/store/internal/net/transport"
)

const (
	// minQueueTicks is the delay beyond the base round trip from which a reply has waited in a queue, or was retransmitted.
	minQueueTicks = 3
	// minPromptReplyCount consecutive replies without such a delay show that the link is not congested.
	minPromptReplyCount = 8
	// baseRoundTripLifetimeTicks is the time after which the base round trip rises by one tick, unless a reply confirms it.
	baseRoundTripLifetimeTicks = 1200
	// minOutageTicks without any traffic is an outage, after which silent connections are reset.
	minOutageTicks = 20
	// maxReplyGapTicks limits how long the peer site's requests replace replies, since they prove only one direction.
	maxReplyGapTicks = 100
	// maxCongestedSilenceTicks is the silence after which a node counts towards a vote on a congested link too.
	maxCongestedSilenceTicks = 400
)

// congestion tells a link that loses packets from one that is cut. On the former, TCP's backoff silences single
// connections for seconds while others deliver replies. See journal/bugs/lossy-link-gives-verdict.md.
type congestion struct {
	// These are the prober's tickCount at the last reply, to a probe or another call, and the last request of any target.
	lastReplyTick, lastRequestTick int
	// lastOutageTick is the last tickCount that followed minOutageTicks without either.
	lastOutageTick int
	// baseRoundTripTicks is the shortest recent round trip, and baseTick the tickCount at which it was set.
	baseRoundTripTicks, baseTick int
	// missingPromptReplyCount is positive from a late reply until minPromptReplyCount prompt ones have followed.
	missingPromptReplyCount int
	jitter                  jitterDetector
}

func (c *congestion) recordRoundTrip(delayTicks, tickCount int) {
	if delayTicks <= c.baseRoundTripTicks || tickCount-c.baseTick >= baseRoundTripLifetimeTicks {
		c.baseRoundTripTicks, c.baseTick = min(delayTicks, c.baseRoundTripTicks+1), tickCount
	}
	c.missingPromptReplyCount = max(c.missingPromptReplyCount-1, 0)
	isLate := delayTicks >= c.baseRoundTripTicks+minQueueTicks
	if isLate {
		c.missingPromptReplyCount = minPromptReplyCount
	}
	c.jitter.recordRoundTrip(delayTicks, tickCount, isLate)
}

func (c *congestion) detectOutage(tickCount int) {
	if tickCount-max(c.lastReplyTick, c.lastRequestTick) >= minOutageTicks {
		c.lastOutageTick = tickCount
	}
}

// shouldKeepConnection reports whether congestion explains the whole silence of t. A retransmission then succeeds
// sooner than a new handshake, whose timeout a single lost packet exceeds.
func (p *prober) shouldKeepConnection(t *target) bool {
	return p.tickCount-t.awaitedTicks > p.congestion.lastOutageTick && p.isSilenceFromCongestion(t, minOutageTicks)
}

func (p *prober) recordTraffic(traffic transport.PeerTraffic) {
	if traffic.HasReply {
		p.congestion.lastReplyTick = p.tickCount
		// The replies to the probes may come on new connections, which give no round trip.
		if p.getPartner() == nil && isMajority(p.countTargets(p.isSilent), len(p.targets)) {
			p.congestion.missingPromptReplyCount = minPromptReplyCount
		}
	}
	if traffic.HasRequest {
		p.congestion.lastRequestTick = p.tickCount
	}
}

// isSilenceFromCongestion reports whether packet loss can explain the silence of t. That needs traffic from its site
// within windowTicks, and no partner whose prompt replies show a link without congestion.
func (p *prober) isSilenceFromCongestion(t *target, windowTicks int) bool {
	replyAgeTicks, requestAgeTicks := p.tickCount-p.congestion.lastReplyTick, p.tickCount-p.congestion.lastRequestTick
	switch {
	case t.mtu.hasFailed:
		return false
	case slices.ContainsFunc(p.targets, func(other *target) bool { return other.hasRefused }):
		return false // The traffic may come from a node that has lost most of its site.
	case p.isHeardByWitness && replyAgeTicks < p.congestion.jitter.getToleratedSilenceTicks():
		return true
	case t.awaitedTicks >= maxCongestedSilenceTicks || replyAgeTicks >= maxReplyGapTicks:
		return false
	case p.congestion.missingPromptReplyCount > 0:
		return min(replyAgeTicks, requestAgeTicks) < windowTicks
	default:
		return replyAgeTicks < windowTicks && p.getPartner() == nil
	}
}
