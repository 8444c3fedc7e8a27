package multiraft

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
)

// leaseDuration is the lease of a leader of cluster version 1 or 2, which the promises must cover.
const leaseDuration = 230 * time.Millisecond

// renewLease returns just after a renewal, when the lease has most of its duration left.
func (c *cluster) renewLease(node ids.NodeID) {
	c.tb.Helper()
	waitUntil(c.tb, "the lease is renewed", func() bool {
		return inspectMachine(c, node, 0, func(m *listMachine) bool {
			return m.checkLease() && m.leaseExpiry-clock.ReadClock() > leaseDuration*3/4
		})
	})
}

// pollLeaseUntilReplaced lets listMachine check node1's lease until a successor has started.
func (c *cluster) pollLeaseUntilReplaced() {
	c.tb.Helper()
	waitUntil(c.tb, "another replica leads", func() bool {
		isReplaced := c.isLeader(node2, 0) || c.isLeader(node3, 0)
		return !c.hasLease(node1, 0) && isReplaced
	})
}

func (c *cluster) confirmLeadership(node ids.NodeID) <-chan bool {
	result, group := make(chan bool, 1), c.getGroup(node, 0)
	require.True(c.tb, group.Do(func() { group.ConfirmLeadership(func(ok bool) { result <- ok }) }))
	return result
}

func TestLeaseEndsBeforeSuccessorStarts(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.renewLease(node1)
	c.isolateNode(node1)
	c.setDown(node1, true)
	c.pollLeaseUntilReplaced()
	require.False(t, <-c.confirmLeadership(node1))
}

// node3 has made no promise, and campaigns at once. Only node2's refusal to vote protects the lease.
func TestPromiseBlocksVotes(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.isolateNode(node3)
	c.renewLease(node1)
	c.isolateNode(node1)
	c.setDown(node1, true)
	c.pollLeaseUntilReplaced()
}

func TestPromiseSurvivesRestart(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.renewLease(node1)
	c.stopNode(node2)
	c.stopNode(node3)
	c.isolateNode(node1)
	c.restartNode(node2)
	c.restartNode(node3)
	c.waiveMissingVoters(node2, node3)
	c.pollLeaseUntilReplaced()
}

// The stalled leader's mailbox holds the responses to a renewal, which must not revive the lease.
func TestStalledLeaderHasNoLeaseAfterResuming(t *testing.T) {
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
	confirmation := c.confirmLeadership(node1)
	resumeLeader()
	require.False(t, c.hasLease(node1, 0))
	require.False(t, <-confirmation)
}

func TestTransferRevokesLease(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.renewLease(node1)
	c.setFilter(func(_, to ids.NodeID, _ *WireMessage) bool { return to != node1 })
	c.getGroup(node1, 0).TransferLeadership(node2)
	c.pollLeaseUntilReplaced()
}

func TestDelayedTimeoutNowCannotBreakLease(t *testing.T) {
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
	c.renewLease(node1) // After the transfer has failed.
	c.isolateNode(node1)
	require.NotNil(t, delayed.Load())
	c.getGroup(node2, 0).mailbox.postMessage(routedMessage{node1, delayed.Load()})
	c.setDown(node1, true)
	c.pollLeaseUntilReplaced()
}

func TestMembershipChangeRevokesLease(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.renewLease(node1)
	require.NoError(t, c.getGroup(node1, 0).RemoveMember(t.Context(), Member{node3, 1}))
	c.isolateNode(node1)
	require.False(t, c.hasLease(node1, 0))
}

func TestConfirmationNeedsAFollowerAfterEachCall(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.renewLease(node1)
	c.isolateNode(node1)
	require.False(t, <-c.confirmLeadership(node1))
}

func TestConcurrentCallsShareAConfirmation(t *testing.T) {
	const callCount = 100
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	require.False(t, <-c.confirmLeadership(node2))
	results := make(chan bool, callCount)
	earlierCount := inspectMachine(c, node1, 0, func(m *listMachine) uint64 {
		for range callCount {
			m.confirmLeadership(func(ok bool) { results <- ok })
		}
		return m.group.lease.requestCount
	})
	for range callCount {
		require.True(t, <-results)
	}
	c.waitForQuiescence()
	require.Equal(t, earlierCount+1, inspectMachine(c, node1, 0, func(m *listMachine) uint64 { return m.group.lease.requestCount }))
}
