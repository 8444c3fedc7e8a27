package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
)

// A leader sends an append or a ReadIndex heartbeat at once only to the fastest followers that complete a quorum.
// The others are standbys. Their messages are deferred until the next tick, when all groups of a node share the
// writes and the standby's fsync, or until the quorum is late. Raft cannot tell that from a slow network, so no
// safety argument depends on this file. See journal/standby-followers.md.
const (
	// minImmediateAppendCount gives each entry three copies at once, so a group of three defers no append.
	minImmediateAppendCount = 2
	// maxDeferredBytes limits the entries that are deferred for one follower.
	maxDeferredBytes = 32 << 10
	// A quorum is late after hedgeLatencyFactor times the latency of the fastest follower, within these limits.
	hedgeLatencyFactor           = 3
	minHedgeDelay, maxHedgeDelay = 5 * time.Millisecond, tickInterval / 2
	// latencySmoothing is the inverse of the weight of a new sample.
	latencySmoothing = 4
)

// appendLatency estimates the time from an append to its acknowledgement. It times one append at a time.
type appendLatency struct {
	average time.Duration
	// timedIndex is the last entry of the append that left at sendTime, or 0 once that is acknowledged.
	timedIndex uint64
	sendTime   time.Duration
}

func (l *appendLatency) recordAppend(lastIndex uint64, now time.Duration) {
	if l.timedIndex == 0 {
		l.timedIndex, l.sendTime = lastIndex, now
	}
}

func (l *appendLatency) recordAcknowledgement(index uint64, now time.Duration) {
	if l.timedIndex != 0 && index >= l.timedIndex {
		l.timedIndex, l.average = 0, l.average+(now-l.sendTime-l.average)/latencySmoothing
	}
}

// getEstimate rises while the follower is silent.
func (l *appendLatency) getEstimate(now time.Duration) time.Duration {
	if l.timedIndex == 0 {
		return l.average
	}
	return max(l.average, now-l.sendTime)
}

// followerRoute is a leader's state about the messages to one follower.
type followerRoute struct {
	latency        appendLatency
	lastAppendTime time.Duration
	// rank counts the followers that are preferred to this one. It is 0 for one that cannot be a standby.
	rank int
	// isHeartbeatPending is true from a heartbeat until the next heartbeat response.
	isHeartbeatPending bool
	// deferredAppend and deferredHeartbeat may be nil.
	deferredAppend, deferredHeartbeat *WireMessage
	deferredByteCount                 int
}

type standbyState struct {
	// ranking holds the voters that replicate and are up, from the fastest. isRanked limits its updates to one per raft.Ready.
	ranking  []*followerRoute
	isRanked bool
	// deferredIndex and deferredRead are the last entry and the number of the last ReadIndex with a deferred message, or 0.
	deferredIndex, deferredRead uint64
	// timedIndex and timedRead are their values at the start of timer. hedgeTime is 0 unless timer runs.
	timedIndex, timedRead uint64
	hedgeTime             time.Duration
	timer                 *eventloop.Timer
}

func (g *Group) rankFollowers() {
	state, now := &g.standby, clock.ReadClock()
	state.ranking, state.isRanked = state.ranking[:0], true
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == g.leader {
			return
		}
		route := &g.getFollower(id).route
		if route.rank = 0; !progress.IsLearner && progress.State == tracker.StateReplicate && g.isUp(id) {
			state.ranking = append(state.ranking, route)
		}
	})
	slices.SortStableFunc(state.ranking, func(first, second *followerRoute) int {
		return cmp.Compare(first.latency.getEstimate(now), second.latency.getEstimate(now))
	})
	for rank, route := range state.ranking {
		route.rank = rank
	}
}

// isStandby reports whether faster followers, at least minImmediateCount, complete a quorum without route.
func (g *Group) isStandby(route *followerRoute, minImmediateCount int) bool {
	voterCount := len(g.log.applied.Voters)
	immediateCount := max(voterCount/2, minImmediateCount)
	if immediateCount >= voterCount-1 || !g.canLead() || g.membership.changeDone != nil || g.needsEchoes() {
		return false
	}
	if !g.standby.isRanked {
		g.rankFollowers()
	}
	return route.rank >= immediateCount
}

// routeAppend queues or defers a MsgApp, and reports whether the log writer has an append to send.
func (g *Group) routeAppend(message *raftpb.Message) (isQueued bool) {
	routed, route := g.encodeMessage(message), &g.getFollower(message.GetTo()).route
	if route.deferredAppend == nil || !mergeMessages(route.deferredAppend, routed.message) {
		isQueued = g.queueDeferredAppend(routed.node, route)
		route.deferredAppend = routed.message
	}
	route.deferredByteCount += routed.message.countEntryBytes()
	if len(message.Entries) == 0 || route.deferredByteCount > maxDeferredBytes || !g.isStandby(route, minImmediateAppendCount) {
		return g.queueDeferredAppend(routed.node, route)
	}
	g.standby.deferredIndex = max(g.standby.deferredIndex, routed.message.getLastIndex())
	return isQueued
}

func (m *WireMessage) getLastIndex() uint64 { return m.Index + uint64(len(m.Entries)) }

func (g *Group) queueDeferredAppend(node ids.NodeID, route *followerRoute) (isQueued bool) {
	message := route.deferredAppend
	if message == nil {
		return false
	}
	route.deferredAppend, route.deferredByteCount, route.lastAppendTime = nil, 0, clock.ReadClock()
	if len(message.Entries) > 0 {
		route.latency.recordAppend(message.getLastIndex(), route.lastAppendTime)
	}
	g.host.writer.queueAppend(routedMessage{node, message})
	return true
}

// routeHeartbeat defers only the heartbeats that start a ReadIndex. Those of a tick go to all followers.
func (g *Group) routeHeartbeat(to uint64, routed routedMessage) {
	route := &g.getFollower(to).route
	if len(routed.message.Context) > 0 && g.current.signals&signalTick == 0 && g.isStandby(route, 1) {
		route.deferredHeartbeat, g.standby.deferredRead = routed.message, g.readIndex.requestCount
		return
	}
	route.deferredHeartbeat, route.isHeartbeatPending = nil, true
	g.outbox.add(routed)
}

// sendDeferredMessages drops the heartbeats of a ReadIndex that has ended.
func (g *Group) sendDeferredMessages() {
	hasAppend := false
	for id, follower := range g.quiescence.followers {
		route := &follower.route
		if route.deferredAppend != nil && g.isServing {
			// A heartbeat commits only what its follower has acknowledged, so the standby would apply one tick late.
			route.deferredAppend.Commit = max(route.deferredAppend.Commit, g.log.applied.Index)
		}
		hasAppend = g.queueDeferredAppend(getNode(id), route) || hasAppend
		if route.deferredHeartbeat != nil && g.isReadPending(g.standby.deferredRead) {
			g.outbox.add(routedMessage{getNode(id), route.deferredHeartbeat})
		}
		route.deferredHeartbeat = nil
	}
	g.standby.deferredIndex, g.standby.deferredRead = 0, 0
	if hasAppend {
		g.host.writer.sendAppends()
	}
}

func (g *Group) isReadPending(number uint64) bool {
	return g.readIndex.isRequesting && g.readIndex.requestCount == number
}

func (g *Group) isQuorumPending(index, readNumber uint64) bool {
	return g.isServing && (index > g.log.hardState.Commit || g.isReadPending(readNumber))
}

// updateHedgeTimer follows the events of each run. It sends the deferred messages if a quorum is late.
func (g *Group) updateHedgeTimer() {
	state := &g.standby
	if state.hedgeTime != 0 {
		if g.isQuorumPending(state.timedIndex, state.timedRead) {
			if clock.ReadClock() < state.hedgeTime {
				return
			}
			g.demoteSilentFollowers()
			g.sendDeferredMessages()
		}
		state.hedgeTime = 0
		state.timer.Stop()
	}
	if g.isQuorumPending(state.deferredIndex, state.deferredRead) {
		g.startHedgeTimer()
	}
}

func (g *Group) startHedgeTimer() {
	state, delay := &g.standby, minHedgeDelay
	if len(state.ranking) > 0 {
		delay = min(max(hedgeLatencyFactor*state.ranking[0].latency.average, minHedgeDelay), maxHedgeDelay)
	}
	state.timedIndex, state.timedRead, state.hedgeTime = state.deferredIndex, state.deferredRead, clock.ReadClock()+delay
	if state.timer == nil {
		state.timer = eventloop.AfterFunc(delay, g.mailbox.job.Schedule)
	} else {
		state.timer.Reset(delay)
	}
}

// demoteSilentFollowers ranks last those that delay a ReadIndex, because a group that only serves reads times no append.
func (g *Group) demoteSilentFollowers() {
	var maxLatency time.Duration
	for _, route := range g.standby.ranking {
		maxLatency = max(maxLatency, route.latency.average)
	}
	for _, route := range g.standby.ranking {
		if route.isHeartbeatPending {
			route.latency.average = maxLatency + 1
		}
	}
}
