package multiraft

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

// runWithEachVoterCount passes a quiescent group that node1 leads.
func runWithEachVoterCount(t *testing.T, test func(t *testing.T, c *cluster, followers []ids.NodeID)) {
	t.Parallel()
	for voterCount := 3; voterCount <= len(fiveNodes); voterCount++ {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			t.Parallel()
			nodes := fiveNodes[:voterCount]
			c := newCluster(t, 0, nodes...)
			c.createGroup(0, nodes...)
			c.moveLeadership(0, node1)
			c.commitCommands(0, 1)
			c.waitForQuiescence()
			test(t, c, nodes[1:])
		})
	}
}

// divergeAtNextCommand also resets hasServed, because any node may have led during the setup.
func (c *cluster) divergeAtNextCommand(nodes ...ids.NodeID) {
	for _, p := range c.listProcesses() {
		p.hasServed.Store(false)
	}
	for _, node := range nodes {
		c.getProcess(node).firstDivergedCount.Store(int64(c.getHistory(0).getCommandCount() + 1))
	}
}

// proposeAndConfirm reports whether node1 has applied a new command and confirmed the state after it.
// afterProposal runs in the task of the proposal.
func (c *cluster) proposeAndConfirm(afterProposal func(*Group)) bool {
	result, group := make(chan bool, 1), c.getGroup(node1, 0)
	require.True(c.tb, group.Do(func() {
		group.GetStateMachine().(*listMachine).propose(c.newCommand(0), func(isApplied bool) {
			group.Do(func() { group.ConfirmState(func(ok bool) { result <- isApplied && ok }) })
		})
		afterProposal(group)
	}))
	waitUntil(c.tb, "ConfirmState calls done", func() bool { return len(result) > 0 })
	return <-result
}

func TestStateOfAMinorityIsNeverConfirmed(t *testing.T) {
	runWithEachVoterCount(t, func(t *testing.T, c *cluster, followers []ids.NodeID) {
		quorumSize := (len(followers)+1)/2 + 1
		c.divergeAtNextCommand(fiveNodes[:quorumSize-1]...)
		require.False(t, c.proposeAndConfirm(func(*Group) {}))
	})
}

func TestDivergedLeaderThatIsCutOffConfirmsNothing(t *testing.T) {
	runWithEachVoterCount(t, func(t *testing.T, c *cluster, followers []ids.NodeID) {
		c.divergeAtNextCommand(node1)
		divergedDigest := ^uint64(c.getHistory(0).getCommandCount() + 1)
		var delayedMessage atomic.Pointer[WireMessage]
		c.setFilter(func(from, _ ids.NodeID, message *WireMessage) bool {
			if message.Digest == divergedDigest {
				delayedMessage.CompareAndSwap(nil, message)
			}
			return from != node1 || delayedMessage.Load() == nil
		})
		require.False(t, c.proposeAndConfirm(func(*Group) {}))
		successor := c.waitForLeader(followers...)
		require.Empty(t, inspectMachine(c, successor, 0, func(m *listMachine) string {
			m.group.receiveMessage(node1, delayedMessage.Load())
			return m.group.GetQuarantineReason()
		}), "the digest of the deposed leader has stopped its successor")
	})
}

// node2 has the command but not its commit index or digest, and is the only candidate.
func TestCandidateThatDiffersFromAConfirmedStateNeverServes(t *testing.T) {
	runWithEachVoterCount(t, func(t *testing.T, c *cluster, _ []ids.NodeID) {
		c.divergeAtNextCommand(node2)
		confirmedDigest := uint64(c.getHistory(0).getCommandCount() + 1)
		getLastIndex := func(m *listMachine) uint64 { return m.group.log.lastIndex }
		c.setFilter(func(from, to ids.NodeID, message *WireMessage) bool {
			return (from != node1 || to != node2 || message.Digest != confirmedDigest) && (from == node2 || message.getRaftType() != raftpb.MsgPreVote)
		})
		require.True(t, c.proposeAndConfirm(func(*Group) {}))
		waitUntil(t, "node2 has the command", func() bool {
			return inspectMachine(c, node2, 0, getLastIndex) == inspectMachine(c, node1, 0, getLastIndex)
		})
		c.stopNode(node1)
		c.setDown(node1, true)
		c.requireStopWithoutServing(node2)
	})
}

func (c *cluster) requireStopWithoutServing(node ids.NodeID) {
	c.tb.Helper()
	hasServed := &c.getProcess(node).hasServed
	waitUntil(c.tb, "the diverged replica serves or stops", func() bool { return hasServed.Load() || c.getGroup(node, 0).GetQuarantineReason() != "" })
	require.False(c.tb, hasServed.Load(), "%s has served with another state than the confirmed one", node)
	require.Equal(c.tb, ReasonUnexposedDivergence, c.getGroup(node, 0).GetQuarantineReason())
}

// The command and the transfer start in one task, so Raft emits MsgTimeoutNow before the leader applies the command.
func TestDivergedLeaderConfirmsNothingDuringATransfer(t *testing.T) {
	runWithEachVoterCount(t, func(t *testing.T, c *cluster, _ []ids.NodeID) {
		c.divergeAtNextCommand(node1)
		require.False(t, c.proposeAndConfirm(func(group *Group) { group.startTransfer(Member{node2, 1}.getRaftID()) }))
	})
}

func TestQuorumConfirmsStateAfterItsFirstEchoIsLost(t *testing.T) {
	runWithEachVoterCount(t, func(t *testing.T, c *cluster, followers []ids.NodeID) {
		var hasDroppedEcho atomic.Bool
		c.setFilter(func(from, _ ids.NodeID, message *WireMessage) bool {
			return !slices.Contains(followers[:len(followers)/2], from) && (!message.IsDigestEcho || hasDroppedEcho.Swap(true))
		})
		require.True(t, c.proposeAndConfirm(func(*Group) {}))
		require.True(t, hasDroppedEcho.Load())
	})
}
