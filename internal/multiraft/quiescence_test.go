package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

func TestIdleGroupsSendNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, threeNodes...)
	const groupCount = 8
	for id := range GroupID(groupCount) {
		c.createGroup(id, threeNodes...)
		c.commitCommands(id, 2)
	}
	c.waitForQuiescence()
	messageCount, disk := c.messageCount.Load(), c.getProcess(node1).host.GetDiskState()
	time.Sleep(2*electionTimeout + tickInterval)
	require.Equal(t, messageCount, c.messageCount.Load())
	require.Equal(t, disk, c.getProcess(node1).host.GetDiskState())
	for id := range GroupID(groupCount) {
		for _, node := range threeNodes {
			commandCount := inspectMachine(c, node, id, func(m *listMachine) int { return m.commandCount })
			require.Equal(t, c.getHistory(id).getCommandCount(), commandCount, "%s is quiescent without the commit index", node)
		}
	}
}

func TestLostQuiescenceMessagesAreRepeated(t *testing.T) {
	c := newRunningCluster(t, 0)
	var heartbeatCount, responseCount atomic.Int64
	c.setFilter(func(_, _ ids.NodeID, message *WireMessage) bool {
		switch {
		case message.QuiescenceIndex == 0:
			return true
		case message.getRaftType() == raftpb.MsgHeartbeat:
			return heartbeatCount.Add(1) > 3
		default:
			return responseCount.Add(1) > 3
		}
	})
	c.commitCommands(0, 1)
	c.waitForQuiescence()
	require.Greater(t, responseCount.Load(), int64(3))
	require.True(t, c.isLeader(node1, 0))
}

func TestLostLastAppendIsRepeated(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.isolateNode(node3)
	c.commitCommands(0, 1)
	c.setFilter(nil)
	c.waitForReplicas(0, threeNodes...)
	c.waitForQuiescence()
}

func TestLeaderRestartsFasterThanLivenessNotices(t *testing.T) {
	for name, deliversWake := range map[string]bool{"wake delivered": true, "wake lost": false} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, 0)
			c.waitForQuiescence()
			c.setFilter(func(_, _ ids.NodeID, message *WireMessage) bool { return deliversWake || !message.IsWake })
			c.restartNode(node1)
			c.waitForLeader(threeNodes...)
			c.waitForQuiescence()
		})
	}
}

func TestRestartedFollowerLearnsQuiescentLeader(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.restartNode(node3)
	c.waitForReplicas(0, node3)
	c.waitForQuiescence()
	require.Equal(t, node1, c.getGroup(node3, 0).GetLeader())
}

func TestReturningFollowerCatchesUp(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.isolateNode(node3)
	c.setDown(node3, true)
	c.commitCommands(0, 10)
	c.waitForQuiescence()
	c.setFilter(nil)
	c.setDown(node3, false)
	c.waitForReplicas(0, node3)
	c.waitForQuiescence()
	require.True(t, c.isLeader(node1, 0))
}

func TestWakeReplacesLeaderCutFromFollowersOnly(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.isolateNode(node1)
	c.getGroup(node1, 0).Wake()
	c.getGroup(node3, 0).Wake()
	c.waitForLeader(node2, node3)
	waitUntil(t, "node1 steps down", func() bool { return !c.isLeader(node1, 0) })
	c.setFilter(nil)
	c.commitCommands(0, 1)
	c.waitForReplicas(0, threeNodes...)
	c.waitForQuiescence()
}

func TestWakeKeepsWorkingLeader(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	leaderCount := c.getHistory(0).getLeaderCount()
	for _, node := range threeNodes {
		c.getGroup(node, 0).Wake()
		c.waitForQuiescence()
	}
	require.Equal(t, leaderCount, c.getHistory(0).getLeaderCount())
}

func TestQuiescentFollowersReplaceAQuarantinedLeader(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.getGroup(node1, 0).RequestQuarantine("test")
	c.waitForLeader(node2, node3)
}
