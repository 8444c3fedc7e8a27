package multiraft

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader that was elected after a cold start may lack committed entries. Raft would overwrite them in
// the other replicas, or take two different logs for equal. So a replica compares its log with that of
// each such leader before it follows.

// ReasonOverwrittenTail is the quarantine reason of the copy of a replica that stays in its group, and whose last
// entries its leader may lack. The replica does not know them to be committed.
const ReasonOverwrittenTail = "the leader may lack the last entries of this replica"

// admitLeaderMessage reports false for a message of a leader whose log must be compared first.
func (g *Group) admitLeaderMessage(from uint64, message *WireMessage) bool {
	switch message.getRaftType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
	default:
		return true
	}
	if !g.needsComparison(message.Term) {
		return true
	}
	if message.getRaftType() == raftpb.MsgApp && message.Index == g.log.lastIndex && message.LogTerm == g.log.lastTerm {
		g.verification.comparedTerm = message.Term
		return true
	}
	g.sendQuery(from, g.log.hardState.Commit, g.findComparedPosition().index)
	return false
}

// findComparedPosition returns the end of the log without the uncommitted empty entries of new leaders, which hold nothing to merge.
func (g *Group) findComparedPosition() logPosition {
	index := g.log.lastIndex
	for ; index > g.log.hardState.Commit; index-- {
		entries, err := g.log.Entries(index, index+1, math.MaxUint64)
		if err != nil || len(entries[0].GetData()) > 0 {
			break
		}
	}
	return g.getLogPosition(index)
}

func (g *Group) getLogPosition(index uint64) logPosition {
	term, err := g.log.Term(index)
	if err != nil {
		g.fail(fmt.Errorf("read the term of entry %d: %w", index, err))
	}
	return logPosition{term, index}
}

// needsComparison goes by the applied entries, because a replica that led only briefly has an uncommitted one of the new epoch.
func (g *Group) needsComparison(leaderTerm uint64) bool {
	return getRestartEpoch(leaderTerm) != g.GetRestartEpoch() && leaderTerm >= g.term &&
		leaderTerm != g.verification.comparedTerm && g.log.lastIndex > bootstrapIndex
}

func (g *Group) compareWithLeader(answer *ReplicaAnswer) {
	if !answer.IsLeader || !g.needsComparison(answer.Term) {
		return
	}
	committed, last := g.getLogPosition(g.log.hardState.Commit), g.findComparedPosition()
	switch comparePrefix(committed, last, answer) {
	case prefixRefuted:
		g.stopForQuarantine(fmt.Sprintf("the leader of term %d lacks the committed entry %d", answer.Term, committed.index))
		return
	case prefixUnproven:
		g.commitWrites()
		g.logger.Info("keeping a copy of a replica before its last entries are overwritten", "leader_term", answer.Term, "index", last.index)
		if err := errors.Join(g.host.writer.waitForWrites(), g.host.options.CopyToQuarantine(g.id, ReasonOverwrittenTail)); err != nil {
			g.fail(err)
		}
	case prefixProven:
	}
	g.verification.comparedTerm = answer.Term
}

// RequestQuarantine takes the replica out of its group for good. The owner of the Host must replace it.
func (g *Group) RequestQuarantine(reason string) { g.Do(func() { g.stopForQuarantine(reason) }) }

// GetQuarantineReason returns "" unless the replica has stopped and must be replaced.
func (g *Group) GetQuarantineReason() string {
	if reason := g.quarantineReason.Load(); reason != nil {
		return *reason
	}
	return ""
}

func (g *Group) stopForQuarantine(reason string) {
	if !g.quarantineReason.CompareAndSwap(nil, &reason) {
		return
	}
	g.logger.Error("a replica differs from its group, so it is quarantined and replaced", "reason", reason)
	g.isVerified.Store(false)
	g.verification.answers = nil
	wasLeader := g.leader == g.self.getRaftID()
	g.stepDown()
	if wasLeader {
		g.sendWakeToAll() // This replica sends no pre-vote, which would wake quiescent followers.
	}
	g.host.options.OnQuarantineRequest()
}
