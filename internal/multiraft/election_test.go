package multiraft

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

func TestFirstMemberLeadsFreshGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, threeNodes...)
	// The others' pre-votes are dropped, so that a slow machine cannot change the winner.
	c.setFilter(func(from, _ ids.NodeID, message *WireMessage) bool {
		return from == node2 || message.getRaftType() != raftpb.MsgPreVote
	})
	c.createGroup(0, node2, node3, node1)
	require.True(t, inspectMachine(c, node2, 0, func(m *listMachine) bool { return m.group.election.fastDeadline != 0 || m.group.leader != 0 }))
	require.Zero(t, inspectMachine(c, node1, 0, func(m *listMachine) time.Duration { return m.group.election.fastDeadline }))
	c.waitForLeader(node2)
	c.commitCommands(0, 10)
	c.waitForReplicas(0, threeNodes...)
	require.Equal(t, node2, c.getGroup(node1, 0).GetLeader())
	require.False(t, <-c.startProposal(node1, 0, c.newCommand(0)), "a follower accepted a proposal")
}

func TestSingleVoterCommitsAndConfirmsLeadership(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, node1)
	c.createGroup(0, node1)
	c.commitCommands(0, 3)
	c.restartNode(node1)
	c.waitForConfirmation(node1)
	c.waitForReplicas(0, node1)
	c.waitForQuiescence()
}

func TestEmptyAndLargeCommandsApply(t *testing.T) {
	c := newSerialRunningCluster(t, 2)
	c.stopNode(node3)
	c.setDown(node3, true)
	for _, command := range [][]byte{nil, {}, c.newCommand(max(maxMessageBytes, snapshotChunkBytes)), c.newCommand(1)} {
		c.commitCommand(0, command)
	}
	c.restartNode(node2)
	c.restartNode(node3) // It needs a snapshot of several chunks.
	c.setDown(node3, false)
	c.waitForReplicas(0, threeNodes...)
	require.GreaterOrEqual(t, c.getHistory(0).getCommandCount(), 5)
}

// The group is quiescent, so no Raft timeout can cause this election.
func TestLivenessReplacesDeadLeader(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.stopNode(node1)
	c.setDown(node1, true)
	c.waitForLeader(node2, node3)
	c.commitCommands(0, 1)
	c.waitForQuiescence()
}

func TestTimeoutReplacesDeadLeaderWithoutLiveness(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.stopNode(node1)
	c.getGroup(node2, 0).Wake()
	c.waitForLeader(node2, node3)
	c.commitCommands(0, 1)
}

func TestGroupWorksWhileLivenessReportsAllNodesDown(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, threeNodes...)
	for _, node := range threeNodes {
		c.setDown(node, true)
	}
	c.createGroup(0, threeNodes...)
	c.commitCommands(0, 3)
	c.stopNode(c.waitForLeader(threeNodes...))
	c.commitCommands(0, 3)
}

// Raft's messages still arrive, so node1 keeps its quorum.
func TestIsolatedLeaderTransfersToRespondingVoter(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	c.isolatedNode.Store(uint32(node1))
	c.setDown(node2, true)
	c.setDown(node3, true)
	c.waitForLeader(node2, node3)
	c.commitCommands(0, 3)
}

func TestRestartOfAllNodesKeepsCommands(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.commitCommands(0, 20)
	for _, node := range threeNodes {
		c.stopNode(node)
	}
	for _, node := range threeNodes {
		c.restartNode(node)
	}
	c.waitForReplicas(0, threeNodes...)
	c.commitCommands(0, 1)
}

// listMachine checks that the old leader gets SetLeader(false) before the new leader's commands.
func TestDeposedLeaderLosesUncommittedProposals(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.isolateNode(node1)
	var results []<-chan bool
	for range 10 {
		results = append(results, c.startProposal(node1, 0, c.newCommand(0)))
	}
	c.setDown(node1, true)
	require.True(t, <-c.startProposal(c.waitForLeader(node2, node3), 0, c.newCommand(0)))
	c.setFilter(nil)
	c.setDown(node1, false)
	for _, result := range results {
		require.False(t, <-result)
	}
	c.waitForReplicas(0, threeNodes...)
	c.waitForQuiescence()
	// The replaced suffix was longer than its replacement, and must not return with a restart.
	getLastIndex := func(m *listMachine) uint64 { return m.group.log.lastIndex }
	expectedIndex := inspectMachine(c, node1, 0, getLastIndex)
	require.Equal(t, expectedIndex, c.openNode(node1, c.stopNode(node1)).host.GetGroup(0).log.lastIndex)
}

func TestSlowFsyncCausesNoRepeatedElections(t *testing.T) {
	c := newRunningCluster(t, 0)
	for _, p := range c.listProcesses() {
		p.setOperationHook(func(operation errorfs.Op) error {
			if isWALSync(operation) {
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		})
	}
	c.commitCommands(0, 5)
	require.True(t, c.isLeader(node1, 0))
	term := inspectMachine(c, node1, 0, func(m *listMachine) uint64 { return m.group.term })
	c.stopNode(node1)
	c.setDown(node1, true)
	c.commitCommands(0, 2)
	require.LessOrEqual(t, inspectMachine(c, node2, 0, func(m *listMachine) uint64 { return m.group.term }), term+2)
}

func TestLeaderWithStalledDiskTransfersLeadership(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.stallDisk(node1)
	result := c.startProposal(node1, 0, c.newCommand(0))
	c.waitForLeader(node2, node3)
	require.False(t, <-result)
	c.commitCommands(0, 1)
}

func TestProposalCostsOneAppendPerFollower(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForQuiescence()
	var appendCount, heartbeatCount atomic.Int64
	c.setFilter(func(_, _ ids.NodeID, message *WireMessage) bool {
		switch message.getRaftType() {
		case raftpb.MsgApp:
			appendCount.Add(1)
		case raftpb.MsgHeartbeat:
			heartbeatCount.Add(1)
		default:
		}
		return true
	})
	const commandCount = 200
	syncCount := c.getProcess(node2).host.GetDiskState().Counter
	c.commitCommands(0, commandCount)
	c.waitForQuiescence()
	// The response to a heartbeat may cause a probe, and lets announcements of the same round pass.
	require.LessOrEqual(t, appendCount.Load(), 2*commandCount+3*heartbeatCount.Load())
	require.LessOrEqual(t, c.getProcess(node2).host.GetDiskState().Counter, syncCount+commandCount)
}
