package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

// startConfirmation lets listMachine check that a confirmed leader has no successor. A stopped replica gives false.
func (c *cluster) startConfirmation(node ids.NodeID, id GroupID) <-chan bool {
	result := make(chan bool, 1)
	if !inspectMachine(c, node, id, func(m *listMachine) bool {
		m.confirmLeadership(func(ok bool) { result <- ok })
		return true
	}) {
		result <- false
	}
	return result
}

func (c *cluster) waitForConfirmation(node ids.NodeID) {
	c.tb.Helper()
	waitUntil(c.tb, "the leadership is confirmed", func() bool { return <-c.startConfirmation(node, 0) })
}

// requireNoConfirmationAfterReplacement requests confirmations from node1 until a successor has started.
func (c *cluster) requireNoConfirmationAfterReplacement() {
	c.tb.Helper()
	waitUntil(c.tb, "another replica leads", func() bool {
		c.startConfirmation(node1, 0)
		return c.isLeader(node2, 0) || c.isLeader(node3, 0)
	})
	require.False(c.tb, <-c.startConfirmation(node1, 0))
}

func TestReplacedLeaderIsNotConfirmed(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForConfirmation(node1)
	c.isolateNode(node1)
	c.setDown(node1, true)
	c.requireNoConfirmationAfterReplacement()
}

func TestRestartedFollowersConfirmNoReplacedLeader(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForConfirmation(node1)
	c.stopNode(node2)
	c.stopNode(node3)
	c.isolateNode(node1)
	c.restartNode(node2)
	c.restartNode(node3)
	c.waiveMissingVoters(node2, node3)
	c.requireNoConfirmationAfterReplacement()
}

// The stalled leader's mailbox holds the responses to an earlier ReadIndex, which must not confirm a later call.
func TestStalledLeaderIsNotConfirmedAfterResuming(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.setFilter(func(_, to ids.NodeID, message *WireMessage) bool {
		return to != node1 || message.getRaftType() == raftpb.MsgHeartbeatResp
	})
	group, isStalled, resume := c.getGroup(node1, 0), make(chan struct{}), make(chan struct{})
	resumeLeader := sync.OnceFunc(func() { close(resume) })
	defer resumeLeader()
	group.Do(func() {
		group.requestConfirmation()
		group.processReady()
		close(isStalled)
		<-resume
	})
	<-isStalled
	c.setDown(node1, true)
	require.True(t, <-c.startProposal(c.waitForLeader(node2, node3), 0, c.newCommand(0)))
	confirmation := make(chan bool, 1)
	require.True(t, group.Do(func() { group.ConfirmLeadership(func(ok bool) { confirmation <- ok }) }))
	resumeLeader()
	require.False(t, <-c.startConfirmation(node1, 0))
	require.False(t, <-confirmation)
}

func TestTransferEndsConfirmations(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.waitForConfirmation(node1)
	c.setFilter(func(_, to ids.NodeID, _ *WireMessage) bool { return to != node1 })
	c.getGroup(node1, 0).TransferLeadership(node2)
	c.requireNoConfirmationAfterReplacement()
}

func TestDelayedTimeoutNowCausesNoStaleConfirmation(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	var delayed atomic.Pointer[WireMessage]
	c.setFilter(func(from, _ ids.NodeID, message *WireMessage) bool {
		if message.getRaftType() == raftpb.MsgTimeoutNow {
			delayed.Store(message)
			return false
		}
		return from == node1 || message.getRaftType() != raftpb.MsgPreVote
	})
	c.getGroup(node1, 0).TransferLeadership(node2)
	require.False(t, <-c.startProposal(node1, 0, c.newCommand(0)))
	c.waitForConfirmation(node1) // After the transfer has failed.
	c.isolateNode(node1)
	require.NotNil(t, delayed.Load())
	c.getGroup(node2, 0).mailbox.postMessage(routedMessage{node1, delayed.Load()})
	c.setDown(node1, true)
	c.requireNoConfirmationAfterReplacement()
}

func TestMembershipChangeEndsConfirmations(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForConfirmation(node1)
	require.NoError(t, c.getGroup(node1, 0).RemoveMember(t.Context(), Member{node3, 1}))
	c.isolateNode(node1)
	require.False(t, <-c.startConfirmation(node1, 0))
}

func TestConfirmationNeedsAFollowerAfterEachCall(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForConfirmation(node1)
	c.isolateNode(node1)
	require.False(t, <-c.startConfirmation(node1, 0))
}

func TestConcurrentCallsShareAConfirmation(t *testing.T) {
	const callCount = 100
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	require.False(t, <-c.startConfirmation(node2, 0))
	results := make(chan bool, callCount)
	earlierCount := inspectMachine(c, node1, 0, func(m *listMachine) uint64 {
		for range callCount {
			m.confirmLeadership(func(ok bool) { results <- ok })
		}
		return m.group.readIndex.requestCount
	})
	for range callCount {
		require.True(t, <-results)
	}
	c.waitForQuiescence()
	require.Equal(t, earlierCount+1, inspectMachine(c, node1, 0, func(m *listMachine) uint64 { return m.group.readIndex.requestCount }))
}
