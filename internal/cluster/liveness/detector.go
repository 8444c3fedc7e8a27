package liveness

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	tickInterval = 50 * time.Millisecond
	// startGraceTicks delays the first vote of a process that has never reached most of the peer site.
	startGraceTicks = 100
	// auditTicks is the interval of sweeps while a part of the peer site is unreachable. They find a
	// majority that failed gradually, whose last members were nobody's partner.
	auditTicks = 40
	// isolationTicks is how long most of its own site must be silent before a node counts as isolated.
	isolationTicks = 12
	// stalledMajorityTicks is how long isMajorityStalled must hold before a node counts as isolated.
	stalledMajorityTicks = 80
	// inboundOnlyTicks covers the redials after an outage, during which only the peer site's calls may arrive.
	inboundOnlyTicks = 60
)

// timing holds the intervals for one size of site. A peer site is voted gone after up to
// peer.heartbeatTicks for the first lost heartbeat, the ticks until the sweep, peer.silenceTicks and the vote delay.
type timing struct{ site, peer proberConfig }

// maxSmallSiteSize separates the two timings. An idle node's cost is its wake-ups, so the nodes of a large
// site sleep for 300 ms at a time. Their callers' reports find a silent node sooner than the heartbeats do.
const maxSmallSiteSize = 8

var (
	smallSiteTiming = timing{
		site: proberConfig{heartbeatTicks: 2, sweepTicks: 3, timeoutTicks: 3, silenceTicks: 3, retryTicks: 10},
		peer: proberConfig{heartbeatTicks: 4, sweepTicks: 4, timeoutTicks: 4, silenceTicks: 12, retryTicks: 8, isRemote: true},
	}
	largeSiteTiming = timing{
		site: proberConfig{heartbeatTicks: 6, sweepTicks: 3, timeoutTicks: 3, silenceTicks: 3, retryTicks: 40},
		peer: proberConfig{heartbeatTicks: 6, sweepTicks: 4, timeoutTicks: 4, silenceTicks: 10, retryTicks: 40, isRemote: true},
	}
)

// effects is the I/O that a detector asks for.
type effects struct {
	probes []probe
	// needsBroadcast asks to send the table to all other nodes of the site.
	needsBroadcast bool
	// staleControlNodes and staleDataNodes ask to close the control connection, or all others, to a node.
	staleControlNodes, staleDataNodes []ids.NodeID
	// mtuPrecheckNode, unless 0, asks to find out whether large packets pass between this node and that one.
	mtuPrecheckNode ids.NodeID
	// isSiteLate is indexed by ids.Site, and true if a node of that site is late to answer.
	isSiteLate [ids.SiteWitness]bool
}

// detector is the failure detector of one node, with no I/O and no clock. It joins the node's own probes
// with the site's table, which is broadcast on every change and repaired by the heartbeats.
type detector struct {
	self       ids.NodeID
	site, peer *prober
	table      table
	indexes    map[ids.NodeID]int
	output     effects
	starvation starvation

	isReady, isVoting bool
	wasIsolated       bool
	// isDegraded is true while this node has lost a route, so that it would misjudge others.
	isDegraded bool
	// isStalled is true while this node answers heartbeats, but cannot do its work.
	isStalled bool
	// hasStalledMember is true while a node of this site, which may be this one, is down because it is stalled.
	hasStalledMember bool
	// stalledMajorityTickCount counts the consecutive ticks with isMajorityStalled.
	stalledMajorityTickCount int
	// isCutFromSite is true while the peer site confirms an isolation, which is sooner than silence would.
	isCutFromSite       bool
	remainingGraceTicks int
	// inboundOnlyDeadlineTick is the peer prober's tickCount from which isInboundOnly holds, or 0.
	inboundOnlyDeadlineTick int
	// lastClockTick and plannedClockTick are the previous and the next tick, numbered by the wall clock.
	lastClockTick, plannedClockTick int
	// isClaimed holds the unreachable nodes that this node has announced as down. It announces each
	// outage once, so a refuted claim stays refuted while only this node's route is lost.
	isClaimed map[ids.NodeID]bool
}

// newDetector takes a firstVersion that should exceed the versions of the node's earlier processes. If it
// does not, the node raises it when it receives a table.
func newDetector(self ids.NodeID, siteNodes, peerNodes []ids.NodeID, firstVersion uint64) *detector {
	d := &detector{self: self, isClaimed: map[ids.NodeID]bool{}, remainingGraceTicks: startGraceTicks}
	d.site = &prober{output: &d.output, starvation: &d.starvation}
	d.peer = &prober{output: &d.output, starvation: &d.starvation, roundTripTicks: maxRoundTripTicks}
	d.peer.congestion.baseRoundTripTicks = maxRoundTripTicks
	d.setNodes(siteNodes, peerNodes)
	selfIndex := d.indexes[self]
	d.peer.tickCount = selfIndex * d.peer.config.heartbeatTicks // Spreads the retries of the site's nodes over the retry interval.
	d.table[selfIndex].record = record(firstVersion) * versionUnit
	d.publishOwnRecord()
	if partner := d.site.getPartner(); partner != nil {
		d.site.sendProbe(partner) // The reply brings the site's table.
	}
	return d
}

// setNodes keeps what is known about the nodes that remain. This node is always a member of its site.
func (d *detector) setNodes(siteNodes, peerNodes []ids.NodeID) {
	siteNodes = slices.Compact(slices.Sorted(slices.Values(append([]ids.NodeID{d.self}, siteNodes...))))
	entries, indexes := make(table, len(siteNodes)), map[ids.NodeID]int{}
	for index, node := range siteNodes {
		entries[index].node, indexes[node] = node, index
		if previousIndex, isKnown := d.indexes[node]; isKnown {
			entries[index] = d.table[previousIndex]
		}
	}
	d.table, d.indexes = entries, indexes
	selfIndex, intervals := indexes[d.self], smallSiteTiming
	if len(siteNodes) > maxSmallSiteSize {
		intervals = largeSiteTiming
	}
	d.site.setTargets(intervals.site, slices.Delete(siteNodes, selfIndex, selfIndex+1), selfIndex)
	d.peer.setTargets(intervals.peer, slices.Sorted(slices.Values(peerNodes)), selfIndex)
	if d.isVoting {
		d.peer.startSweep() // A new member of the peer site that was never probed would count as reachable.
	}
}

func (d *detector) isMember(node ids.NodeID) bool {
	return node == d.self || d.getProber(node).byNode[node] != nil
}

func (d *detector) takeEffects() effects {
	taken := d.output
	d.output = effects{}
	return taken
}

func (d *detector) getProber(node ids.NodeID) *prober {
	if node.GetSite() == d.self.GetSite() {
		return d.site
	}
	return d.peer
}

func (d *detector) isUp(node ids.NodeID) bool {
	if index, found := d.indexes[node]; found && d.table[index].record.isDown() {
		return false
	}
	t := d.getProber(node).byNode[node]
	return t == nil || !t.isUnreachable
}

// isPeerSiteGone counts the vote of an unreachable node, which other nodes relay, only while this node agrees
// with it and reaches half of its site. Otherwise it might miss the withdrawal.
func (d *detector) isPeerSiteGone() bool {
	acceptsRelayedVotes := d.isVoting && !isMajority(d.site.countUnreachable(), len(d.table))
	voteCount := 0
	for _, entry := range d.table {
		if entry.record.isVoting() && (acceptsRelayedVotes || d.isUp(entry.node)) {
			voteCount++
		}
	}
	return isMajority(voteCount, len(d.table))
}

// isIsolated reports whether the nodes that still answer this node are, with it, less than half of its site.
// After stalledMajorityTicks, stalled nodes count as silent.
func (d *detector) isIsolated() bool {
	silenceTicks := isolationTicks + d.starvation.getExtensionTicks()
	silentCount := d.site.countTargets(func(t *target) bool { return t.isUnreachable && t.awaitedTicks >= silenceTicks })
	return d.isCutFromSite || isMajority(silentCount, len(d.table)) || d.isSiteStalled()
}

func (d *detector) isSiteStalled() bool { return d.stalledMajorityTickCount >= stalledMajorityTicks }

// isMajorityStalled reports whether most of the site is down, in part by a stall. At most half of a site counts as
// stalled, so a stall of shared storage does not suffice.
func (d *detector) isMajorityStalled() bool {
	if !d.hasStalledMember {
		return false
	}
	downCount := 0
	for _, entry := range d.table {
		if !d.isUp(entry.node) {
			downCount++
		}
	}
	return isMajority(downCount, len(d.table))
}

// isInboundOnly reports whether the peer site's heartbeats arrive, while this site finds it gone and no probe of this
// node gets a response. The node then fails those heartbeats, so that both sites see a cut and the witness decides.
func (d *detector) isInboundOnly() bool {
	return d.inboundOnlyDeadlineTick != 0 && d.peer.tickCount >= d.inboundOnlyDeadlineTick && d.isPeerSiteGone()
}

// recordResponse takes a reply to a probe, or its refusal. A refusal must count: two sites would otherwise
// keep failing each other's heartbeats after the fault.
func (d *detector) recordResponse(from ids.NodeID) {
	if d.getProber(from) == d.peer {
		d.inboundOnlyDeadlineTick = 0
	}
}

// updateIsolation ends the calls that wait for this site when the node becomes isolated, so that its
// clients get an answer and go elsewhere.
func (d *detector) updateIsolation() {
	isIsolated := d.isIsolated()
	if isIsolated && !d.wasIsolated {
		for _, t := range d.site.targets {
			if t.isUnreachable || d.isCutFromSite {
				d.output.staleDataNodes = append(d.output.staleDataNodes, t.node)
			}
		}
	}
	d.wasIsolated = isIsolated
	if d.site.countUnreachable() >= MinPartialLossCount {
		d.output.isSiteLate[d.self.GetSite()] = true
	}
}

func isMajority(count, total int) bool { return 2*count > total }

// setReady also opens the connections to the peer site, which tells its nodes that this one is back.
func (d *detector) setReady() {
	if !d.isReady {
		d.isReady = true
		d.publishOwnRecord()
		d.peer.startSweep()
	}
}

func (d *detector) setStalled(isStalled bool) {
	if isStalled != d.isStalled {
		d.isStalled = isStalled
		d.publishOwnRecord()
	}
}

func (d *detector) publishOwnRecord() {
	own := &d.table[d.indexes[d.self]].record
	*own = *own&^flagMask + versionUnit
	if !d.isReady || d.isStalled {
		*own |= flagDown
	}
	if d.isVoting {
		*own |= flagVote
	}
	d.output.needsBroadcast = true
}

// planNextTick returns the number on the wall clock of the next tick that this node must not sleep through.
// The caller asks after every event.
func (d *detector) planNextTick(clockTick int) int {
	next := max(clockTick, d.lastClockTick) + 1
	if stride := d.site.config.heartbeatTicks; !d.site.needsEveryTick() && !d.peer.needsEveryTick() {
		next += (stride - next%stride) % stride
	}
	if d.plannedClockTick == 0 || next < d.plannedClockTick {
		d.plannedClockTick = next
	}
	return d.plannedClockTick
}

// advanceTick counts a tick that is not on time as one, however long the process was paused.
func (d *detector) advanceTick(clockTick int) {
	elapsedTicks := 1
	if clockTick == d.plannedClockTick && d.lastClockTick != 0 {
		elapsedTicks = min(clockTick-d.lastClockTick, d.site.config.heartbeatTicks)
	}
	d.starvation.advanceTicks(elapsedTicks)
	if d.plannedClockTick != 0 {
		d.starvation.schedulingDelay.recordLateTick(clockTick - d.plannedClockTick)
		d.site.recordOwnStall(clockTick - d.plannedClockTick)
		d.peer.recordOwnStall(clockTick - d.plannedClockTick)
	}
	d.lastClockTick, d.plannedClockTick = clockTick, 0
	d.site.advanceTicks(clockTick, elapsedTicks)
	d.claimUnreachableNodes()
	if d.stalledMajorityTickCount += elapsedTicks; !d.isMajorityStalled() {
		d.stalledMajorityTickCount = 0
	}
	d.updateIsolation()
	if !d.isReady {
		return
	}
	d.remainingGraceTicks = max(d.remainingGraceTicks-elapsedTicks, 0)
	d.peer.advanceTicks(clockTick, elapsedTicks)
	d.updateVote()
	if !d.isVoting && d.peer.tickCount-d.peer.lastSweepTick >= auditTicks && d.peer.countUnreachable() > 0 {
		d.peer.startSweep()
	}
}

// claimUnreachableNodes announces nothing while most of the site is unreachable, since the fault is then
// probably at this node.
func (d *detector) claimUnreachableNodes() {
	if d.isDegraded {
		return
	}
	isIsolated := isMajority(d.site.countUnreachable(), len(d.table))
	for _, t := range d.site.targets {
		if !t.isUnreachable || d.isClaimed[t.node] {
			continue
		}
		d.isClaimed[t.node] = true
		if claimed := &d.table[d.indexes[t.node]].record; !isIsolated && !claimed.isDown() {
			*claimed |= flagDown
			d.output.needsBroadcast = true
		}
	}
}

func (d *detector) updateVote() {
	countsForVote := d.peer.countsForVote
	if d.isPeerSiteGone() {
		countsForVote = d.peer.isSilent // The vote delay cannot prevent a verdict that already holds.
	}
	isVoting := d.remainingGraceTicks == 0 && isMajority(d.peer.countTargets(countsForVote), len(d.peer.targets))
	if d.isVoting {
		// Only replies withdraw a vote, not a longer allowance for a connection that must be dialed again.
		isVoting = isMajority(d.peer.countUnreachable(), len(d.peer.targets))
	}
	if isVoting != d.isVoting {
		d.isVoting = isVoting
		d.publishOwnRecord()
	}
}

func (d *detector) reportFailure(node ids.NodeID) {
	if p := d.getProber(node); p == d.site || d.isReady {
		p.reportFailure(node)
	}
}

// recordMessage takes a heartbeat or broadcast that another node originated.
func (d *detector) recordMessage(from ids.NodeID) {
	p := d.getProber(from)
	p.recordHint(from)
	if p == d.peer && d.inboundOnlyDeadlineTick == 0 && d.isPeerSiteGone() {
		d.inboundOnlyDeadlineTick = p.tickCount + inboundOnlyTicks
	}
}

func (d *detector) recordReply(sent probe, delay time.Duration) {
	p := d.getProber(sent.node)
	p.recordReply(sent, int(delay/tickInterval))
	delete(d.isClaimed, sent.node)
	if p == d.peer {
		if d.remainingGraceTicks > 0 && isMajority(p.countTargets(func(t *target) bool { return t.isConnected }), len(p.targets)) {
			d.remainingGraceTicks = 0
		}
		if d.isVoting {
			d.updateVote()
		}
	}
}

func (d *detector) recordError(sent probe) { d.getProber(sent.node).recordError(sent) }

// mergeTable takes another node's table. A change of a vote makes this node check the peer site itself.
func (d *detector) mergeTable(received table) {
	for _, entry := range received {
		index, found := d.indexes[entry.node]
		if !found || entry.record <= d.table[index].record {
			continue
		}
		previous := d.table[index].record
		d.table[index].record = entry.record
		if entry.node == d.self {
			d.publishOwnRecord()
			continue
		}
		if !entry.record.isDown() {
			d.site.recordHint(entry.node)
			d.followVote(previous.isVoting(), entry.record.isVoting())
		}
	}
}

func (d *detector) followVote(wasVoting, isVoting bool) {
	if isVoting {
		d.remainingGraceTicks = 0
	}
	if partner := d.peer.getPartner(); partner != nil && isVoting && !wasVoting {
		d.output.mtuPrecheckNode = partner.node // An idle node has no data connection that could stall.
	}
	switch {
	case wasVoting && !isVoting:
		d.peer.recordHintForAll()
	case isVoting && !wasVoting && d.isReady && !d.isVoting && d.peer.lastSweepTick != d.peer.tickCount:
		d.peer.startSweep()
	}
}
