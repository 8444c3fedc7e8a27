package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft emits MsgTimeoutNow once the target of a transfer has the whole log, which is usually before the leader has
// applied it. The target would then serve without having compared the leader's last results. So the leader defers
// the message until it exposes no further result, and sends its last digest first.
// See journal/bugs/divergence-at-a-transfer.md.

// transferApplyTimeoutTicks is how long a transfer waits for the leader to apply its accepted proposals.
const transferApplyTimeoutTicks = 2

func (g *Group) deferTimeoutNow(message *raftpb.Message) {
	if g.isServing {
		g.election.deferredTimeoutNow = message
	}
}

// sendTimeoutNowIfDue follows each raft.Ready.
func (g *Group) sendTimeoutNowIfDue() {
	hasUnappliedEntries := g.log.applied.Index < g.log.lastIndex
	if g.election.deferredTimeoutNow == nil ||
		hasUnappliedEntries && g.election.transferTickCount < transferApplyTimeoutTicks && g.stalledTickCount < maxStalledTicks {
		return
	}
	g.queueCommitHeartbeats()
	g.queueMessage(g.election.deferredTimeoutNow)
	g.election.deferredTimeoutNow = nil
	g.outbox.sendFrames(g.host) // The target gets both messages in one frame, or neither.
	if hasUnappliedEntries {
		g.stopServing()
	}
}

// queueCommitHeartbeats makes the followers apply and compare all that this leader has applied. Each follower
// gets one, because any may be elected next.
func (g *Group) queueCommitHeartbeats() {
	g.sendDeferredMessages()
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != g.leader {
			commitIndex := min(progress.Match, g.log.applied.Index)
			g.queueMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: &id, Term: new(g.term), Commit: &commitIndex})
		}
	})
}
