package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// A fast election runs when there is evidence that the group has no leader. The voters send pre-votes
// at once, staggered by rank, and repeat them, since the others may get the
// evidence later. Pre-votes change no state, so wrong evidence at a minority is harmless. Real votes
// wait for an fsync and are never repeated faster than Raft's own timeout.
const (
	campaignStagger      = 20 * time.Millisecond
	preVoteRetryInterval = 25 * time.Millisecond
	fastElectionDuration = 2 * electionTimeout
	// preVoteGrantDelay leaves time for the recipient of a pre-vote to request the real vote.
	preVoteGrantDelay = 100 * time.Millisecond
	// transferTimeoutTicks outlasts a 300 ms fsync stall at the target.
	transferTimeoutTicks = 5
	// maxStalledTicks is how long a leader's disk may stall before a follower takes over.
	maxStalledTicks = 10
	// lostVoterTicks is the silence that confirms that a voter which is down has been lost.
	lostVoterTicks = 3
	// maxIsolatedTicks lets liveness notice the end of an outage before an isolated leader starts a transfer.
	maxIsolatedTicks = 5
)

type electionState struct {
	// fastDeadline is the end of the fast election, or in the past.
	fastDeadline time.Duration
	// suspendedUntil postpones fast campaigns while another election may be under way.
	suspendedUntil time.Duration
	hasTimer       bool
	// isTransferring stays true until leadership ends.
	isTransferring    bool
	transferTickCount int
	// deferredTimeoutNow is the MsgTimeoutNow that waits for this leader to apply its log, or nil.
	deferredTimeoutNow *raftpb.Message
	// isolatedTickCount counts this leader's consecutive ticks with Options.IsIsolated.
	isolatedTickCount int
	// durableTerm is the term on the disk.
	durableTerm uint64
	// deferredVotes holds the last vote that each node has granted for a term above durableTerm.
	deferredVotes map[ids.NodeID]*WireMessage
}

// updateElection follows a change of term, role or leader.
func (g *Group) updateElection() {
	g.election.isTransferring, g.election.transferTickCount, g.election.isolatedTickCount = false, 0, 0
	g.election.deferredTimeoutNow = nil
	switch {
	case g.leader != raft.None:
		g.election.fastDeadline, g.election.suspendedUntil = 0, 0
	case g.role == raft.StateCandidate:
		g.suspendCampaigns(electionTimeout)
	}
}

func (g *Group) suspendCampaigns(duration time.Duration) {
	g.election.suspendedUntil = max(g.election.suspendedUntil, clock.ReadClock()+duration)
}

func (g *Group) recordGrantedVote(response *raftpb.Message) {
	switch {
	case response.GetReject():
	case response.GetType() == raftpb.MsgPreVoteResp:
		g.suspendCampaigns(preVoteGrantDelay)
	case response.GetType() == raftpb.MsgVoteResp:
		g.suspendCampaigns(electionTimeout)
	}
}

// forgetLeader lets a follower vote without waiting for the election timeout.
func (g *Group) forgetLeader() {
	g.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	g.refreshRole()
}

func (g *Group) replaceLeader() {
	g.forgetLeader()
	g.startFastElection()
}

func (g *Group) startFastElection() {
	self, voters := g.self.getRaftID(), g.log.applied.Voters
	if g.leader != raft.None || g.isSuspended() || !g.isVoter(self) || g.term == bootstrapTerm && voters[0] != self {
		return
	}
	g.election.fastDeadline = clock.ReadClock() + fastElectionDuration
	var delay time.Duration
	for _, voter := range voters[:slices.Index(voters, self)] {
		if g.isUp(voter) {
			delay += campaignStagger
		}
	}
	g.scheduleCampaign(delay)
}

func (g *Group) scheduleCampaign(delay time.Duration) {
	if !g.election.hasTimer {
		g.election.hasTimer = true
		time.AfterFunc(delay, func() { g.mailbox.postSignal(signalCampaign) })
	}
}

func (g *Group) campaignIfDue() {
	g.election.hasTimer = false
	now := clock.ReadClock()
	if now >= g.election.fastDeadline {
		return
	}
	if now >= g.election.suspendedUntil && g.canCampaign() && g.isVoter(g.self.getRaftID()) {
		if err := g.node.Campaign(); err != nil {
			g.logger.Warn("campaign failed", "error", err)
		}
		g.refreshRole()
	}
	g.scheduleCampaign(preVoteRetryInterval)
}

// canCampaign is false while the term is not durable, so a replica with a stalled disk wastes only one election.
func (g *Group) canCampaign() bool {
	return g.IsVerified() && !g.hasLostEntries() && g.term <= g.election.durableTerm
}

// deferVote reports whether a MsgVoteResp must wait for this replica's own vote to become durable. Raft
// would let the other voters elect it before that. After a crash it could then win the same term again
// with a shorter log, and an entry of its first leadership would outrank committed ones of the second.
func (g *Group) deferVote(node ids.NodeID, response *WireMessage) bool {
	if response.Reject || response.Term <= g.election.durableTerm {
		return false
	}
	g.election.deferredVotes[node] = response
	return true
}

// recordDurableTerm follows each write of the hard state. A candidate's first one includes its own vote.
func (g *Group) recordDurableTerm(term uint64) {
	g.election.durableTerm = term
	for node, response := range g.election.deferredVotes {
		if response.Term <= term {
			delete(g.election.deferredVotes, node)
			g.receiveMessage(node, response)
		}
	}
}

// admitVoteRequest reacts to a MsgPreVote or MsgVote, and reports whether Raft may see it.
func (g *Group) admitVoteRequest(from uint64, request *WireMessage) bool {
	if from == g.leader && request.Term > g.term {
		g.replaceLeader() // The leader has stepped down or restarted.
	} else {
		g.leaveQuiescence(from)
	}
	switch isTransfer := request.getRaftType() == raftpb.MsgVote && len(request.Context) > 0; {
	case g.hasLostEntries() && request.Index < g.lostIndex:
		return false // The candidate lacks committed entries, which this replica's log no longer shows.
	case logPosition{request.LogTerm, request.Index}.isBefore(g.verification.floor):
		return false
	case isTransfer:
		return true
	default:
		return !g.winsPreVoteTie(from, request)
	}
}

// winsPreVoteTie prevents a split vote: of two simultaneous pre-candidates with equal logs, only the
// one with the higher id grants a pre-vote.
func (g *Group) winsPreVoteTie(from uint64, request *WireMessage) bool {
	return request.getRaftType() == raftpb.MsgPreVote && g.role == raft.StatePreCandidate && clock.ReadClock() < g.election.fastDeadline &&
		request.Term == g.term+1 && request.Index == g.log.lastIndex && request.LogTerm == g.log.lastTerm && g.self.getRaftID() < from
}

// TransferLeadership hands leadership to the voter on node, in the background. It does nothing unless
// this replica leads and that voter is current.
func (g *Group) TransferLeadership(node ids.NodeID) {
	g.Do(func() {
		if !g.canLead() || node == g.self.Node {
			return
		}
		for _, member := range g.listCurrentMembers() {
			if member.Node == node && g.isVoter(member.getRaftID()) {
				g.startTransfer(member.getRaftID())
				return
			}
		}
	})
}

// startTransfer keeps the state machine serving, so that its accepted proposals can still apply.
func (g *Group) startTransfer(target uint64) {
	g.submitProposals()
	g.sendDeferredMessages()
	g.election.isTransferring, g.hasProbe = true, true
	g.cancelReadIndex()
	g.node.TransferLeader(target)
}

// stepDown ends this replica's leadership. RawNode has no such call, but obeys any message of a later term.
func (g *Group) stepDown() {
	g.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(g.self.getRaftID()), Term: new(g.term + 1)})
	g.refreshRole()
	g.startFastElection()
}

// superviseLeadership runs on each tick of a leader. It ends a transfer that takes too long, and starts
// one if the leader's own disk has stalled: such a leader still sends heartbeats but applies nothing.
func (g *Group) superviseLeadership() {
	if g.election.isTransferring {
		if g.election.transferTickCount++; g.election.transferTickCount > transferTimeoutTicks {
			g.stepDown()
		}
		return
	}
	if g.hasLostQuorum() {
		g.stepDown()
		return
	}
	if g.transferFromIsolatedNode() || g.pendingWriteCount == 0 {
		return
	}
	if g.stalledTickCount++; g.stalledTickCount < maxStalledTicks {
		return
	}
	target := raft.None
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != g.leader && g.isVoter(id) && g.isResponsive(id) && progress.Match == g.log.lastIndex {
			target = id
		}
	})
	if target != raft.None {
		g.logger.Warn("the leader's disk has stalled, so it transfers leadership", "target", decodeMember(target).String())
		g.startTransfer(target)
	}
}

// transferFromIsolatedNode reports whether it has started a transfer. A node that receives only small frames is
// isolated, but keeps its quorums, because the responses of its followers are small.
func (g *Group) transferFromIsolatedNode() bool {
	if isIsolated := g.host.options.IsIsolated; isIsolated == nil || !isIsolated() {
		g.election.isolatedTickCount = 0
		return false
	}
	if g.election.isolatedTickCount++; g.election.isolatedTickCount < maxIsolatedTicks {
		return false
	}
	target, targetMatch := raft.None, uint64(0)
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		// A voter that is up for this node shares its isolation.
		if id != g.leader && g.isVoter(id) && !g.isUp(id) && g.getFollower(id).silentTickCount < lostVoterTicks && progress.Match > targetMatch {
			target, targetMatch = id, progress.Match
		}
	})
	if target != raft.None {
		g.startTransfer(target)
	}
	return target != raft.None
}

// hasLostQuorum finds sooner than Raft's own check, which takes up to two election timeouts, that a leader is cut
// from its followers. Until it steps down, the nodes that still reach it wait for it.
func (g *Group) hasLostQuorum() bool {
	voters, lostCount := g.log.applied.Voters, 0
	for _, voter := range voters {
		if voter != g.leader && !g.isUp(voter) && g.getFollower(voter).silentTickCount >= lostVoterTicks {
			lostCount++
		}
	}
	return 2*lostCount >= len(voters)
}
