package multiraft

import "go.etcd.io/raft/v3/raftpb"

// Replicas whose programs differ can compute different states from one log. So a leader adds the digest of its
// state to each append and heartbeat, and a follower stops if its own digest at that entry differs. The message
// that lets a follower apply an entry usually has that entry's digest, also the last one before quiescence.
//
// The leader is right even against all its followers, because it may have sent its results to the other site.
// The group then loses its majority and is rebuilt from the leader's replica. See journal/replica-comparison.md.

// ReasonUnexposedDivergence is the quarantine reason of a replica whose differing results nobody has seen.
// They must not be merged: they may include a step that the leader has rejected.
const ReasonUnexposedDivergence = "this follower has computed another state than its leader"

// reasonExposedDivergence is that of a replica that may have led since its state was last compared.
const reasonExposedDivergence = "this former leader has computed another state than its successor"

// recentDigestCount is the number of entries by which a leader may apply later than its follower and still be compared.
const recentDigestCount = 32

// DigestSource is a StateMachine whose replicas are compared.
type DigestSource interface {
	// GetDigest returns a hash of the effects of all commands so far, or 0 to skip the comparison.
	GetDigest() uint64
}

// stateDigest describes the state after one entry. A value of 0 means that it is unknown.
type stateDigest struct{ index, term, value uint64 }

func getLaterDigest(first, second stateDigest) stateDigest {
	if second.index > first.index {
		return second
	}
	return first
}

type digestComparison struct {
	// recent is indexed by the entry's index modulo its length.
	recent [recentDigestCount]stateDigest
	// awaited holds the leader's earliest and latest digest that this replica has yet to reach, and the latest of its voters.
	awaited [3]stateDigest
	// ledIndex is the last entry that this replica may have applied as the leader.
	ledIndex, matchedIndex, appliedIndex uint64
}

// addOwnDigest takes the digest of each applied entry, and reports whether it differs from the leader's.
func (c *digestComparison) addOwnDigest(own stateDigest) (differs bool) {
	c.recent[own.index%recentDigestCount], c.appliedIndex = own, own.index
	for _, awaited := range c.awaited {
		if awaited.index == own.index && c.compareDigest(awaited) {
			return true
		}
	}
	return false
}

// addLeaderDigest reports whether this replica has had another digest at that entry.
func (c *digestComparison) addLeaderDigest(leader stateDigest) (differs bool) {
	if leader.index <= c.appliedIndex {
		return c.compareDigest(leader)
	}
	if c.awaited[1] = leader; c.awaited[0].index <= c.appliedIndex {
		c.awaited[0] = leader
	}
	return false
}

// addVoterDigest is addLeaderDigest for the digest of a vote.
func (c *digestComparison) addVoterDigest(voter stateDigest) (differs bool) {
	c.awaited[2] = getLaterDigest(c.awaited[2], voter)
	return c.compareDigest(voter)
}

func (c *digestComparison) hasComputed(digest stateDigest) bool {
	return c.recent[digest.index%recentDigestCount] == digest
}

func (c *digestComparison) compareDigest(leader stateDigest) (differs bool) {
	own := c.recent[leader.index%recentDigestCount]
	if own.index != leader.index || own.term != leader.term || own.value == 0 || leader.value == 0 {
		return false
	}
	if own == leader {
		c.matchedIndex = max(c.matchedIndex, own.index)
	}
	return own != leader
}

func (c *digestComparison) getQuarantineReason() string {
	if c.ledIndex > c.matchedIndex {
		return reasonExposedDivergence
	}
	return ReasonUnexposedDivergence
}

// restoreMachine loads the state machine at the start and after a snapshot.
func (g *Group) restoreMachine() {
	g.machine.Restore()
	if g.log.hardState.Vote == g.self.getRaftID() {
		g.digests.ledIndex = g.log.lastIndex
	}
	g.recordDigest()
}

// recordDigest follows each change of the applied index.
func (g *Group) recordDigest() {
	source, isCompared := g.machine.(DigestSource)
	if !isCompared {
		return
	}
	applied := g.log.applied
	if g.isServing {
		g.digests.ledIndex = applied.Index
	}
	if g.digests.addOwnDigest(stateDigest{applied.Index, applied.Term, source.GetDigest()}) {
		g.stopDivergedReplica()
	}
}

func (m *WireMessage) getStateDigest() stateDigest {
	return stateDigest{m.DigestIndex, m.DigestTerm, m.Digest}
}

func (m *WireMessage) setDigest(digest stateDigest) {
	m.DigestIndex, m.DigestTerm, m.Digest = digest.index, digest.term, digest.value
}

func (g *Group) attachDigest(message *WireMessage) {
	switch message.getRaftType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if g.election.isTransferring && !g.isServing {
			return // Nobody sees this leader's further results, so they must not stop its successor.
		}
		message.setDigest(g.digests.recent[g.digests.appliedIndex%recentDigestCount])
	case raftpb.MsgVoteResp:
		message.setDigest(g.stateConfirmation.agreed)
	default:
	}
}

func (g *Group) checkDigest(message *WireMessage) {
	digest, differs := message.getStateDigest(), false
	switch {
	case digest.value == 0:
	case message.getRaftType() == raftpb.MsgVoteResp:
		differs = g.digests.addVoterDigest(digest)
	default:
		differs = g.digests.addLeaderDigest(digest)
	}
	if differs {
		g.stopDivergedReplica()
	} else if message.NeedsDigestEcho {
		g.stateConfirmation.pendingEcho = digest
	}
}

func (g *Group) stopDivergedReplica() {
	if g.GetQuarantineReason() == "" {
		g.host.divergedReplicaCount.Add(1)
		g.stopForQuarantine(g.digests.getQuarantineReason())
	}
}

// CountDivergedReplicas returns the number of replicas that have stopped because their digest differed.
func (h *Host) CountDivergedReplicas() int64 { return h.divergedReplicaCount.Load() }
