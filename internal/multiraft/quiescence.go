package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"serafin.example/store/internal/base/clock"
)

// A quiescent replica gets no ticks, so it sends no heartbeats and has no election timeout.
//
// An idle leader marks its heartbeats to each follower that has the whole log. The heartbeat carries the
// final commit index; the follower becomes quiescent and says so in its response. The leader keeps
// ticking until every follower that is up has done so, which covers lost messages. ConfirmLeadership
// does not end quiescence. What ends it:
//
//   - A new entry.
//   - Liveness: followers of a down leader elect another, and a leader resumes a follower that returns.
//   - A wake message or a vote request. A replica that starts sends wake messages, so a restart that is
//     too fast for liveness is noticed. If they are lost, its pre-votes have the same effect.
//   - Group.Wake. A leader that is cut from its followers alone steps down when it is next used, while
//     they stay quiescent until a request that finds no leader wakes one of them.
const (
	idleTicksBeforeQuiescence = 2
	// overdueTimeout is the silence after which a peer that should be sending is reported to liveness.
	overdueTimeout = tickInterval * 3 / 2
)

type quiescenceState struct {
	// index is the log index at which this follower is quiescent, or 0.
	index uint64
	// leaderContactTime is when this follower last heard from its leader or left quiescence.
	leaderContactTime time.Duration
	// wasLeaderUp is the leader's liveness at its last message.
	wasLeaderUp bool

	// idleTickCount counts this leader's ticks since the last entry or wake.
	idleTickCount int
	followers     map[uint64]*followerState
}

// followerState is what a leader knows about another member.
type followerState struct {
	quiescenceIndex uint64
	// echoedIndex is the last entry whose digest it has echoed.
	echoedIndex uint64
	// silentTickCount counts the heartbeats since its last response.
	silentTickCount int
	route           followerRoute
}

// Wake makes a quiescent group check that its leader works. Call it when a request found no working leader.
func (g *Group) Wake() { g.mailbox.postSignal(signalWake) }

func (g *Group) resetQuiescence() {
	g.quiescence.index, g.quiescence.idleTickCount, g.quiescence.leaderContactTime = 0, 0, clock.ReadClock()
	clear(g.quiescence.followers)
}

func (g *Group) getFollower(raftID uint64) *followerState {
	follower := g.quiescence.followers[raftID]
	if follower == nil {
		follower = &followerState{}
		g.quiescence.followers[raftID] = follower
	}
	return follower
}

// isResponsive reports whether a member of this leader's group is up and answers heartbeats.
func (g *Group) isResponsive(raftID uint64) bool {
	return raftID == g.leader || g.isUp(raftID) && g.getFollower(raftID).silentTickCount < electionTicks
}

func (g *Group) recordLeaderMessage(message *WireMessage) {
	state := &g.quiescence
	state.leaderContactTime, state.wasLeaderUp = clock.ReadClock(), g.isUp(g.leader)
	switch {
	case !state.wasLeaderUp:
		state.index = 0 // No liveness change would report the failure of this leader.
	case message.getRaftType() != raftpb.MsgApp || len(message.Entries) > 0:
		state.index = message.QuiescenceIndex
	}
}

func (g *Group) recordFollowerMessage(from uint64, message *WireMessage) {
	follower := g.getFollower(from)
	follower.silentTickCount = 0
	if message.getRaftType() == raftpb.MsgHeartbeatResp {
		follower.quiescenceIndex, follower.route.isHeartbeatPending = message.QuiescenceIndex, false
	} else if !message.Reject {
		follower.route.latency.recordAcknowledgement(message.Index, clock.ReadClock())
	}
}

func (g *Group) isIdleLeader() bool {
	return g.canLead() && g.quiescence.idleTickCount >= idleTicksBeforeQuiescence && g.log.applied.Index == g.log.lastIndex
}

// areFollowersQuiescent is false without a quorum, so that the leader keeps ticking and steps down.
func (g *Group) areFollowersQuiescent() bool {
	areQuiescent, voterCount := true, 0
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != g.leader {
			if !g.isUp(id) {
				return
			}
			areQuiescent = areQuiescent && progress.State == tracker.StateReplicate && g.getFollower(id).quiescenceIndex == g.log.lastIndex
		}
		if !progress.IsLearner {
			voterCount++
		}
	})
	return areQuiescent && voterCount > len(g.log.applied.Voters)/2
}

func (g *Group) needsTicks() bool {
	switch {
	case g.pendingWriteCount > 0: // A follower handles completed writes with its next event.
		return true
	case !g.IsVerified():
		return g.GetQuarantineReason() == ""
	case g.role == raft.StateLeader:
		return g.readIndex.isRequesting || g.needsEchoes() || !g.isIdleLeader() || !g.areFollowersQuiescent()
	case g.leader == raft.None:
		return g.isVoter(g.self.getRaftID())
	default:
		return g.quiescence.index == 0
	}
}

func (g *Group) updateTicking() {
	if needsTicks := g.needsTicks(); needsTicks != g.isTicking {
		g.isTicking = needsTicks
		g.host.ticker.setSubscribed(&g.mailbox, needsTicks)
		if !needsTicks {
			g.log.evictEntries(0)
			g.submitWrites(g.host.tickWriter.addGroup)
		}
	}
}

func (g *Group) handleTick() {
	switch {
	case !g.isTicking:
	case g.isSuspended() || !g.IsVerified() && g.leader == raft.None:
		g.tickVerification()
	case g.role == raft.StateLeader:
		g.tickLeader()
	case g.quiescence.index == 0:
		g.tickFollower()
	}
}

func (g *Group) tickLeader() {
	g.quiescence.idleTickCount++
	g.sendDeferredMessages()
	g.host.writer.sendAppends() // In case the writer is blocked by a stalled disk.
	for _, member := range g.listOtherMembers() {
		follower := g.getFollower(member)
		if follower.silentTickCount++; follower.silentTickCount == electionTicks/2 {
			g.host.options.ReportFailure(getNode(member))
		}
	}
	g.node.Tick()
	if g.refreshRole(); g.role == raft.StateLeader {
		g.superviseLeadership()
	}
}

func (g *Group) tickFollower() {
	if silence := clock.ReadClock() - g.quiescence.leaderContactTime; g.leader != raft.None && silence > g.host.options.Transport.ExtendTimeout(overdueTimeout) {
		switch {
		case !g.isUp(g.leader):
			g.replaceLeader()
		case silence > electionTimeout && (!g.isVoter(g.self.getRaftID()) || !g.IsVerified()):
			g.forgetLeader() // This replica does not campaign, so it would otherwise tick and refuse votes forever.
		default:
			g.host.options.ReportFailure(getNode(g.leader))
			g.sendWake(g.leader)
		}
	}
	if g.canCampaign() {
		g.node.Tick()
		g.refreshRole()
	}
}

func (g *Group) handleLivenessChange() {
	switch {
	case g.role == raft.StateLeader:
		g.sendDeferredMessages()
		for _, member := range g.listOtherMembers() {
			if !g.isUp(member) {
				g.getFollower(member).quiescenceIndex = 0
				g.node.ReportUnreachable(member)
			}
		}
	case g.leader != raft.None && g.quiescence.wasLeaderUp && !g.isUp(g.leader):
		g.replaceLeader()
	}
}

func (g *Group) handleWakeCall() {
	if g.quiescence.index != 0 {
		g.sendWakeToAll()
	}
	g.leaveQuiescence(g.self.getRaftID())
}

func (g *Group) handleWakeMessage(from, term uint64) {
	if from == g.leader && term >= g.term {
		g.forgetLeader() // Leaders send no wake messages, so this one has restarted.
	}
	g.leaveQuiescence(from)
	g.startFastElection()
}

// leaveQuiescence makes a leader send heartbeats again, and makes a follower expect them.
func (g *Group) leaveQuiescence(requester uint64) {
	switch {
	case g.role == raft.StateLeader && g.isMember(requester):
		g.quiescence.idleTickCount = 0
		for _, follower := range g.quiescence.followers {
			follower.quiescenceIndex = 0
		}
	case g.quiescence.index != 0:
		g.quiescence.index, g.quiescence.leaderContactTime = 0, clock.ReadClock()
		g.sendWake(g.leader)
	}
}

func (g *Group) sendWakeToAll() {
	for _, member := range g.listOtherMembers() {
		g.sendWake(member)
	}
}

func (g *Group) sendWake(to uint64) {
	routed := g.newMessage(to)
	routed.message.IsWake, routed.message.Term = true, g.term
	g.outbox.add(routed)
}
