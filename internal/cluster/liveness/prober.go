package liveness

import (
	"cmp"

	"serafin.example/store/internal/base/ids"
)

const (
	// maxRoundTripTicks caps the round trip estimate, which late replies of a paused node would inflate.
	maxRoundTripTicks = 10
	// coldRoundTripCount is the cost of a probe without a connection: TCP, TLS and the call.
	coldRoundTripCount = 3
	// minSweepTicks is the least interval between the sweeps that late replies cause.
	minSweepTicks = 2
	// suspectSweepTicks replaces sweepTicks for a node of the peer site to which a call was slow before the probe.
	suspectSweepTicks = 2
	// hintRetryTicks covers the transport's redial delay and the reset of a stale connection.
	hintRetryTicks = 8
)

// probe is one heartbeat call. The caller passes it back with the result.
type probe struct {
	node ids.NodeID
	// isTimed is true if the probe left on a working connection, so its delay is a round trip sample.
	isTimed bool
	// isMTUCheck pads a probe of the peer site, and its reply.
	isMTUCheck bool
}

// proberConfig holds the timing of a prober, in ticks.
type proberConfig struct {
	heartbeatTicks int
	// These are the times beyond the round trip after which the partner's missing reply causes a sweep,
	// and any node's missing reply makes it unreachable and then silent. A vote needs more: see countsForVote.
	sweepTicks, timeoutTicks, silenceTicks int
	// retryTicks is the interval at which one of the unreachable nodes is probed again.
	retryTicks int
	// isRemote enables the round trip estimate and the reset of stale connections.
	isRemote bool
}

type target struct {
	node         ids.NodeID
	pendingCount int
	// isAwaited is true while a probe is unanswered. awaitedTicks counts the whole ticks of that time
	// since the last reply, and is -1 until the first of them begins.
	isAwaited     bool
	awaitedTicks  int
	isConnected   bool
	isUnreachable bool
	// hasRefused is true if the last probe that ended was failed by the node itself.
	hasRefused bool
	// isSuspected is true if a probe other than a regular heartbeat is unanswered.
	isSuspected bool
	// isReported is true from a caller's report of a slow or failed call until the next reply.
	isReported bool
	// probeTick is the prober's tickCount at the last probe.
	probeTick int
	// remainingRetryTicks is the number of ticks at which an unreachable node is still probed.
	remainingRetryTicks int
	// stallExpiryTick is the tickCount until which the node counts as starved.
	stallExpiryTick int
	// expectedTicks is the prober's roundTripTicks at the last probe.
	expectedTicks int
	mtu           mtuCheck
}

// prober finds out which nodes of one site answer this node. It sends regular heartbeats to one partner
// only: the first reachable target. All others are probed on suspicion, singly or in a sweep.
type prober struct {
	config  proberConfig
	output  *effects
	targets []*target
	byNode  map[ids.NodeID]*target

	tickCount, lastSweepTick int
	lastHeartbeatPeriod      int
	isInTick                 bool
	roundTripTicks           int
	retryIndex               int
	// timeoutExtension never delays the verdict on the peer site. starvation does, and belongs to the detector.
	timeoutExtension timeoutExtension
	starvation       *starvation
	// isHeardByWitness is true while the witness reports that the targets' site runs.
	isHeardByWitness bool
	congestion       congestion
}

// setTargets orders nodes as a ring that starts at firstIndex. A node that was a target keeps its state.
func (p *prober) setTargets(config proberConfig, nodes []ids.NodeID, firstIndex int) {
	previous := p.byNode
	p.config, p.targets, p.byNode = config, nil, map[ids.NodeID]*target{}
	for offset := range nodes {
		node := nodes[(firstIndex+offset)%len(nodes)]
		added := cmp.Or(previous[node], &target{node: node})
		p.targets, p.byNode[node] = append(p.targets, added), added
	}
}

func (p *prober) getPartner() *target {
	for _, t := range p.targets {
		if !t.isUnreachable && !t.mtu.isRunning {
			return t
		}
	}
	return nil
}

// getOverdueTicks returns by how many ticks the reply of t is later than the round trip and the timeout extension explain.
func (p *prober) getOverdueTicks(t *target) int {
	roundTripCount := 1
	if !t.isConnected {
		roundTripCount = coldRoundTripCount
	}
	overdueTicks := t.awaitedTicks - roundTripCount*p.roundTripTicks
	if !p.config.isRemote {
		overdueTicks -= max(p.timeoutExtension.getTicks(), p.starvation.schedulingDelay.getExtensionTicks())
	}
	return overdueTicks
}

// getSuspicionTicks is getOverdueTicks less the extension for the scheduling delay, which at the peer site is otherwise a part of the silence.
func (p *prober) getSuspicionTicks(t *target) int {
	if p.config.isRemote {
		return p.getOverdueTicks(t) - p.starvation.schedulingDelay.getExtensionTicks()
	}
	return p.getOverdueTicks(t)
}

// isTimedOut applies the timeout extension to a node of the peer site, but only until it is silent.
func (p *prober) isTimedOut(t *target) bool {
	if p.config.isRemote {
		return p.getSuspicionTicks(t) >= min(p.config.timeoutTicks+p.timeoutExtension.getTicks(), p.config.silenceTicks)
	}
	return p.getOverdueTicks(t) >= p.config.timeoutTicks
}

func (p *prober) getSilenceTicks() int {
	if p.config.isRemote {
		return p.config.silenceTicks + p.starvation.getExtensionTicks()
	}
	return p.config.silenceTicks
}

func (p *prober) isSilent(t *target) bool { return p.getOverdueTicks(t) >= p.getSilenceTicks() }

func (p *prober) countTargets(matches func(*target) bool) (count int) {
	for _, t := range p.targets {
		if matches(t) {
			count++
		}
	}
	return count
}

func (p *prober) countUnreachable() int {
	return p.countTargets(func(t *target) bool { return t.isUnreachable })
}

// needsEveryTick reports whether a timeout or a retry may be due before the next heartbeat.
func (p *prober) needsEveryTick() bool {
	return p.countTargets(func(t *target) bool {
		hasPendingTimeout := !p.isSilent(t) || p.config.isRemote && !p.countsForVote(t)
		return t.remainingRetryTicks > 0 || t.isAwaited && (t.isSuspected || t.awaitedTicks != 0) && hasPendingTimeout
	}) > 0
}

// causesSweep reports whether the reply of t is so late that the other nodes must be probed. Their silence
// counts only from their probes, so this sets the time of the verdict on a peer site.
func (p *prober) causesSweep(t, partner *target) bool {
	overdueTicks := p.getSuspicionTicks(t)
	return t == partner && overdueTicks >= p.config.sweepTicks ||
		p.config.isRemote && !t.isUnreachable && (t.isSuspected && overdueTicks >= suspectSweepTicks || t.isReported && p.haveRepliesStopped())
}

// haveRepliesStopped reports whether no node of the peer site has answered any call for a tick more than the round trip.
func (p *prober) haveRepliesStopped() bool {
	return p.tickCount-p.congestion.lastReplyTick > p.roundTripTicks
}

// advanceTicks sends a heartbeat at the first tick of each period of heartbeatTicks on the wall clock.
func (p *prober) advanceTicks(clockTick, elapsedTicks int) {
	p.tickCount += elapsedTicks
	p.timeoutExtension.advanceTicks(elapsedTicks)
	p.congestion.detectOutage(p.tickCount)
	p.isInTick = true
	partner, needsSweep := p.getPartner(), false
	for _, t := range p.targets {
		if t.isAwaited && (t.isUnreachable || !t.mtu.isRunning) {
			if t.awaitedTicks < 0 {
				t.awaitedTicks = 0
			} else {
				t.awaitedTicks += elapsedTicks
			}
			needsSweep = needsSweep || p.causesSweep(t, partner)
			t.isUnreachable = t.isUnreachable || p.isTimedOut(t)
			if (!t.isUnreachable || partner == nil) && p.getSuspicionTicks(t) >= suspectSweepTicks {
				p.output.isSiteLate[t.node.GetSite()] = true
			}
		}
	}
	if partner = p.getPartner(); partner != nil && clockTick/p.config.heartbeatTicks != p.lastHeartbeatPeriod {
		p.lastHeartbeatPeriod = clockTick / p.config.heartbeatTicks
		p.sendHeartbeat(partner)
	}
	if needsSweep && p.tickCount-p.lastSweepTick >= minSweepTicks {
		p.startSweep()
	}
	if p.tickCount%p.config.retryTicks < elapsedTicks {
		p.scheduleNextRetry()
	}
	for _, t := range p.targets {
		p.retryTarget(t)
	}
	p.probeBeforeMTUChecks()
	p.isInTick = false
}

func (p *prober) sendProbe(t *target) {
	t.isSuspected = true
	p.sendHeartbeat(t)
}

func (p *prober) sendHeartbeat(t *target) { p.queueProbe(t, t.mtu.hasFailed) }

func (p *prober) queueProbe(t *target, isMTUCheck bool) {
	if t.mtu.isRunning {
		return
	}
	if isMTUCheck {
		t.mtu.isRequested, t.mtu.isRunning = false, true
	}
	if !t.isAwaited && !p.isInTick {
		t.awaitedTicks = -1
	}
	t.isAwaited, t.probeTick, t.expectedTicks = true, p.tickCount, p.roundTripTicks
	t.pendingCount++
	p.output.probes = append(p.output.probes, probe{node: t.node, isTimed: t.isConnected && !isMTUCheck, isMTUCheck: isMTUCheck})
}

// startSweep probes every node that has no probe in flight.
func (p *prober) startSweep() {
	p.lastSweepTick = p.tickCount
	for _, t := range p.targets {
		if t.pendingCount == 0 {
			p.sendProbe(t)
		}
	}
}

// scheduleNextRetry selects the unreachable nodes in turn, so a lost site costs the same whatever its size.
func (p *prober) scheduleNextRetry() {
	for range p.targets {
		p.retryIndex = (p.retryIndex + 1) % len(p.targets)
		if t := p.targets[p.retryIndex]; t.isUnreachable && (t.pendingCount == 0 || p.isStale(t)) {
			t.remainingRetryTicks = max(t.remainingRetryTicks, 1)
			return
		}
	}
}

// isStale reports whether the connection to t was working before t became silent. A restarted node does
// not know it, and after a cut its retransmissions have backed off.
func (p *prober) isStale(t *target) bool { return p.config.isRemote && t.isConnected && p.isSilent(t) }

// isProbeDropped reports whether the last probe is too old for a reply. A fenced node drops probes on
// a working connection, and after its return the retry would otherwise wait for probeTimeout.
func (p *prober) isProbeDropped(t *target) bool {
	return p.config.isRemote && p.tickCount-t.probeTick >= p.getSilenceTicks()+coldRoundTripCount*p.roundTripTicks
}

func (p *prober) retryTarget(t *target) {
	switch {
	case t.remainingRetryTicks == 0:
		return
	case t.pendingCount == 0:
		p.sendProbe(t)
	case !t.mtu.isRunning && (p.isStale(t) || p.isProbeDropped(t)) && !p.shouldKeepConnection(t):
		t.isConnected, t.probeTick = false, p.tickCount
		p.output.staleControlNodes = append(p.output.staleControlNodes, t.node)
		return // The next tick dials again.
	case t.remainingRetryTicks == 1:
		return // The last retry waits for the end of a dial that began too early.
	}
	t.remainingRetryTicks--
}

// reportFailure probes a node that is not known to be unreachable. One probe in flight does not suffice,
// because its reply may have left before the failure.
func (p *prober) reportFailure(node ids.NodeID) {
	if t := p.byNode[node]; t != nil && !t.isUnreachable && t.pendingCount <= 1 {
		t.isReported = true
		p.sendProbe(t)
	}
}

// recordHint takes a sign that an unreachable node may be back. Only a reply proves it.
func (p *prober) recordHint(node ids.NodeID) {
	t := p.byNode[node]
	if t == nil || !t.isUnreachable {
		return
	}
	if t.remainingRetryTicks == 0 && t.pendingCount == 0 {
		p.sendProbe(t)
	}
	t.remainingRetryTicks = hintRetryTicks
}

func (p *prober) recordHintForAll() {
	for _, t := range p.targets {
		p.recordHint(t.node)
	}
}

func (p *prober) recordReply(sent probe, delayTicks int) {
	t := p.byNode[sent.node]
	hasReturned := t.isUnreachable
	p.congestion.lastReplyTick = p.tickCount
	if sent.isTimed {
		p.congestion.recordRoundTrip(delayTicks, p.tickCount)
	}
	switch hadOutage := t.awaitedTicks > p.getSilenceTicks()+p.roundTripTicks; {
	case !p.config.isRemote:
		p.recordDelay(t, delayTicks)
	case hadOutage && hasReturned:
		p.output.staleDataNodes = append(p.output.staleDataNodes, t.node)
	case sent.isTimed:
		p.recordDelay(t, delayTicks)
		p.roundTripTicks = min(delayTicks, maxRoundTripTicks)
	}
	*t = target{node: t.node, pendingCount: t.pendingCount - 1, isConnected: true, stallExpiryTick: t.stallExpiryTick, expectedTicks: t.expectedTicks, mtu: t.mtu}
	if t.pendingCount > 0 {
		t.isAwaited, t.isSuspected, t.awaitedTicks = true, true, -1
	}
	p.advanceMTUCheck(t, sent, hasReturned)
	if hasReturned {
		p.recordHintForAll()
	}
}

// recordError takes a probe that failed: the connection broke or was refused, or the node is not ready.
func (p *prober) recordError(sent probe) {
	t := p.byNode[sent.node]
	wasPartner := t == p.getPartner()
	t.isAwaited, t.isUnreachable, t.isConnected = true, true, false
	if sent.isMTUCheck {
		p.recordMTUFailure(t)
	}
	if wasPartner && p.lastSweepTick != p.tickCount {
		p.startSweep()
	}
	t.pendingCount--
}
