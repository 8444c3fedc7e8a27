package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// receiveMessage handles a message of a frame.
func (g *Group) receiveMessage(node ids.NodeID, wire *WireMessage) {
	from := Member{node, wire.FromIncarnation}.getRaftID()
	switch {
	case wire.Query != nil:
		g.handleQuery(from, wire.Query)
	case wire.Answer != nil:
		g.handleAnswer(from, wire.Answer)
	case !g.admitMessage(from, wire):
	case wire.IsWake:
		g.handleWakeMessage(from, wire.Term)
	case wire.IsDigestEcho:
		g.handleDigestEcho(from, wire)
	default:
		g.receiveRaftMessage(from, wire)
	}
}

func (g *Group) receiveRaftMessage(from uint64, wire *WireMessage) {
	switch wire.getRaftType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !g.admitVoteRequest(from, wire) {
			return
		}
	case raftpb.MsgVoteResp:
		if g.deferVote(getNode(from), wire) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.hasLostEntries() || !g.IsVerified() {
			return
		}
	case raftpb.MsgApp:
		if slices.ContainsFunc(wire.Entries, g.isEntryRefused) {
			return
		}
		g.detectReplacedEntries(wire)
	case raftpb.MsgHeartbeat:
		g.detectLostEntries(wire)
		g.withholdUnverifiedCommit(wire)
	default:
	}
	isStale := wire.Term < g.term // A deposed leader's digest must not stop the replicas that have succeeded it.
	g.stepRemoteMessage(decodeMessage(from, g.self.getRaftID(), wire), wire)
	if !isStale {
		g.checkDigest(wire)
	}
}

func (g *Group) isEntryRefused(entry *LogEntry) bool {
	canStore := g.host.options.CanStoreCommand
	return canStore != nil && entry.Type == int32(raftpb.EntryNormal) && entry.Data != nil && !canStore(g.id, entry.Data)
}

func (g *Group) stepRemoteMessage(message *raftpb.Message, wire *WireMessage) {
	from := message.GetFrom()
	g.stepMessage(message)
	if wire.Term != g.term || g.role != raft.StateLeader && from != g.leader {
		g.refreshRole()
	}
	if wire.Term != g.term {
		return
	}
	switch wire.getRaftType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		g.recordLeaderMessage(wire)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if g.role == raft.StateLeader && g.isMember(from) {
			g.handleFollowerResponse(from, wire)
		}
	default:
	}
}

func (g *Group) handleFollowerResponse(from uint64, wire *WireMessage) {
	g.recordFollowerMessage(from, wire)
	g.hasProbe = g.hasProbe || wire.Reject || wire.getRaftType() == raftpb.MsgHeartbeatResp && g.isProbeDue(from)
	if wire.HasLostEntries {
		// Raft never lowers a follower's match index within a term, so only a new term can repair it.
		g.logger.Warn("a follower lost acknowledged entries, so the leader starts a new term", "follower", decodeMember(from).String())
		g.stepDown()
	}
}

// isProbeDue is false while the last append to a follower is probably in flight, and not lost.
func (g *Group) isProbeDue(follower uint64) bool {
	return clock.ReadClock()-g.getFollower(follower).route.lastAppendTime >= tickInterval/2
}

// detectLostEntries removes from a heartbeat a commit index beyond the log, on which Raft would panic.
// The leader sends only indexes that this replica has acknowledged, so the disk was rolled back.
func (g *Group) detectLostEntries(heartbeat *WireMessage) {
	if heartbeat.Commit <= g.log.lastIndex {
		return
	}
	g.recordLostEntries(logPosition{heartbeat.Term, heartbeat.Commit})
	heartbeat.Commit, heartbeat.QuiescenceIndex = 0, 0
}

// withholdUnverifiedCommit leaves the commit index to the appends, which compare terms. An old disk may hold
// other entries at the indexes that the leader takes for acknowledged, and Raft would apply them.
func (g *Group) withholdUnverifiedCommit(heartbeat *WireMessage) {
	if g.IsVerified() {
		return
	}
	state := &g.verification
	state.withheldCommit = logPosition{heartbeat.Term, heartbeat.Commit}
	if heartbeat.Commit >= max(state.floor.index, 1) && (logPosition{g.log.lastTerm, g.log.lastIndex}).isBefore(state.floor) {
		g.recordLostEntries(state.withheldCommit) // An idle leader sends no append.
	}
	heartbeat.Commit, heartbeat.QuiescenceIndex = 0, 0
}

// detectReplacedEntries finds another entry at an index that this replica has acknowledged.
func (g *Group) detectReplacedEntries(message *WireMessage) {
	withheld := g.verification.withheldCommit
	if message.Term != withheld.term || message.Index > withheld.index {
		return
	}
	if term, err := g.log.Term(message.Index); err == nil && term != message.LogTerm {
		g.recordLostEntries(withheld)
	}
}

// recordLostEntries takes the term and commit index of a heartbeat.
func (g *Group) recordLostEntries(commit logPosition) {
	if !g.hasLostEntries() {
		g.logger.Error("the log lacks acknowledged entries", "last_index", g.log.lastIndex, "commit_index", commit.index)
	}
	g.lostIndex, g.lostTerm = max(g.lostIndex, commit.index), commit.term
}

func (g *Group) hasLostEntries() bool { return g.log.applied.Index < g.lostIndex }
