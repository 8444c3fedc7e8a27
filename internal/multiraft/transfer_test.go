package multiraft

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

// The command and the transfer start in one task, so Raft emits MsgTimeoutNow before the leader applies the command.
func TestTransferTargetWithAnotherStateNeverServes(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.divergeAtNextCommand(node1)
	require.True(t, <-c.proposeAndTransfer(math.MinInt)) // No timeout ends the transfer on a busy machine.
	waitUntil(t, "a follower serves or both followers stop", func() bool {
		return c.getProcess(node2).hasServed.Load() || c.getProcess(node3).hasServed.Load() ||
			c.getGroup(node2, 0).GetQuarantineReason() != "" && c.getGroup(node3, 0).GetQuarantineReason() != ""
	})
	// node1 may be its own successor, with the vote of a follower that has not applied the command yet.
	for _, follower := range []ids.NodeID{node2, node3} {
		require.False(t, c.getProcess(follower).hasServed.Load(), "%s has served with another state than the acknowledged one", follower)
	}
	require.Empty(t, c.getGroup(node1, 0).GetQuarantineReason())
	require.Equal(t, ReasonUnexposedDivergence, c.getGroup(node2, 0).GetQuarantineReason())
}

// The target cannot compare a result that the leader computes after MsgTimeoutNow.
func TestLeaderAcknowledgesNothingAfterTimeoutNow(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	resume := c.stallDisk(node1)
	c.setFilter(func(_, _ ids.NodeID, message *WireMessage) bool {
		if message.getRaftType() != raftpb.MsgTimeoutNow {
			return true
		}
		resume()
		return false
	})
	require.False(t, <-c.proposeAndTransfer(0))
	resume()
	c.commitCommands(0, 1)
	c.waitForReplicas(0, threeNodes...)
}

// proposeAndTransfer transfers the leadership from node1 to node2, with its timeouts starting at initialTickCount.
// The channel reports whether node1 has acknowledged the command.
func (c *cluster) proposeAndTransfer(initialTickCount int) <-chan bool {
	result, group := make(chan bool, 1), c.getGroup(node1, 0)
	require.True(c.tb, group.Do(func() {
		group.GetStateMachine().(*listMachine).propose(c.newCommand(0), func(isApplied bool) { result <- isApplied })
		group.startTransfer(Member{node2, 1}.getRaftID())
		group.election.transferTickCount = initialTickCount
	}))
	return result
}
