package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

// stallDisk blocks the syncs of a node's log until resume is called or the test ends.
func (c *cluster) stallDisk(node ids.NodeID) (resume func()) {
	resumed := make(chan struct{})
	resume = sync.OnceFunc(func() { close(resumed) })
	c.tb.Cleanup(resume)
	c.getProcess(node).setOperationHook(func(operation errorfs.Op) error {
		if isWALSync(operation) {
			<-resumed
		}
		return nil
	})
	return resume
}

func isRivalPreVote(from ids.NodeID, message *WireMessage) bool {
	return from != node2 && message.getRaftType() == raftpb.MsgPreVote
}

// If node2 led before its term was durable, it could win that term again after a crash, with a shorter
// log. The entry that node1 has from the first leadership would then outrank committed ones of the second.
func TestCandidateThatCrashesBeforeItsVoteIsDurableLosesNoCommit(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForReplicas(0, threeNodes...)
	getLastIndex := func(node ids.NodeID) uint64 {
		return inspectMachine(c, node, 0, func(m *listMachine) uint64 { return m.group.log.lastIndex })
	}
	var hasVoted [node3 + 1]atomic.Bool
	c.setFilter(func(from, to ids.NodeID, message *WireMessage) bool {
		if message.getRaftType() == raftpb.MsgVoteResp && !message.Reject {
			hasVoted[from].Store(true)
		}
		return !isRivalPreVote(from, message) && (to != node3 || message.getRaftType() != raftpb.MsgApp)
	})
	resume := c.stallDisk(node2)
	const uncommittedCount = 10
	expectedIndex := getLastIndex(node1) + uncommittedCount
	for range uncommittedCount {
		c.startProposal(node1, 0, c.newCommand(0))
	}
	waitUntil(t, "node2 has the entries in memory", func() bool { return getLastIndex(node2) >= expectedIndex })
	c.getGroup(node1, 0).Do(c.getGroup(node1, 0).stepDown)
	waitUntil(t, "both others vote for node2", func() bool { return hasVoted[node1].Load() && hasVoted[node3].Load() })
	time.Sleep(2 * tickInterval) // A leader would send node1 its first entry now.

	c.getProcess(node2).crash(vfs.CrashCloneCfg{})
	resume()
	c.setFilter(func(from, to ids.NodeID, message *WireMessage) bool {
		return !isRivalPreVote(from, message) && from != node1 && to != node1
	})
	// As at the initial cluster version. A cold start would hide a repeated term.
	restarted := c.openNode(node2, c.stopNode(node2))
	restarted.host.SkipVerification()
	c.startHost(node2, restarted)
	c.commitCommands(0, 2)
	c.waitForReplicas(0, node2, node3)

	c.stopNode(node2)
	c.isolateNode(node2)
	c.setDown(node2, true)
	c.commitCommands(0, 1)
	c.waitForReplicas(0, node1, node3)
}

func TestCandidateLeadsOnlyOnceItsVoteIsDurable(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	var voteCount atomic.Int64
	c.setFilter(func(from, _ ids.NodeID, message *WireMessage) bool {
		if message.getRaftType() == raftpb.MsgVoteResp && !message.Reject {
			voteCount.Add(1)
		}
		// node2 campaigns once, so it must wait until node3 has given up the old leader too.
		return !isRivalPreVote(from, message) && (from != node1 || message.getRaftType() != raftpb.MsgPreVoteResp)
	})
	resume := c.stallDisk(node2)
	c.getGroup(node1, 0).Do(c.getGroup(node1, 0).stepDown)
	waitUntil(t, "node1 has stepped down", func() bool { return !c.isLeader(node1, 0) })
	c.getGroup(node2, 0).Wake() // The filter drops the pre-votes of node1, which would wake it.
	waitUntil(t, "both others vote for node2", func() bool { return voteCount.Load() >= 2 })
	time.Sleep(3 * electionTimeout) // Further campaigns would keep the others from electing a leader.
	require.Equal(t, raft.StateCandidate, inspectMachine(c, node2, 0, func(m *listMachine) raft.StateType { return m.group.role }))
	require.EqualValues(t, 2, voteCount.Load())

	resume()
	c.waitForLeader(node2)
}
