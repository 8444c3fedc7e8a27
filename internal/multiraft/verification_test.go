package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/base/ids"
)

// stopWithOldDisk commits commandCount commands on node1 and node2 only, stops all nodes, and returns
// their disks, with that of node1 from before those commands.
func (c *cluster) stopWithOldDisk(commandCount int) map[ids.NodeID]*vfs.MemFS {
	c.waitForReplicas(0, threeNodes...)
	disks := map[ids.NodeID]*vfs.MemFS{node1: c.getProcess(node1).memory.CrashClone(vfs.CrashCloneCfg{}), node3: c.stopNode(node3)}
	c.commitCommands(0, commandCount)
	c.waitForReplicas(0, node2)
	require.NoError(c.tb, c.getProcess(node2).host.writer.waitForWrites())
	c.stopNode(node1)
	disks[node2] = c.stopNode(node2)
	return disks
}

func (c *cluster) requireNoLeader(nodes ...ids.NodeID) {
	c.tb.Helper()
	time.Sleep(3 * electionTimeout)
	for _, node := range nodes {
		require.Zero(c.tb, c.getGroup(node, 0).GetLeader(), "node %s", node)
	}
}

func (c *cluster) waiveMissingVoters(nodes ...ids.NodeID) {
	c.tb.Helper()
	waitUntil(c.tb, "the replicas are verified", func() bool {
		for _, node := range nodes {
			c.getGroup(node, 0).WaiveMissingVoters("test")
		}
		return !slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return !c.getGroup(node, 0).IsVerified() })
	})
}

func (c *cluster) getRestartEpoch(node ids.NodeID) uint64 {
	return inspectMachine(c, node, 0, func(m *listMachine) uint64 { return m.group.GetRestartEpoch() })
}

func TestOldDiskAndStaleVoterWaitForTheThird(t *testing.T) {
	c := newRunningCluster(t, 0)
	disks := c.stopWithOldDisk(5)
	c.startNode(node1, disks[node1])
	c.startNode(node3, disks[node3])
	c.requireNoLeader(node1, node3)

	c.startNode(node2, vfs.NewCrashableMem())
	c.requireNoLeader(node1, node3)
	missing, err := c.getGroup(node1, 0).ListMissingVoters(t.Context())
	require.NoError(t, err)
	require.Equal(t, []ids.NodeID{node2}, missing)

	c.stopNode(node2)
	c.startNode(node2, disks[node2])
	c.commitCommands(0, 1)
	c.waitForReplicas(0, threeNodes...)
	for _, node := range threeNodes {
		require.Zero(t, c.getProcess(node).quarantinedCopyCount.Load())
	}
}

func TestOnlyAColdStartChangesTheRestartEpoch(t *testing.T) {
	c := newRunningCluster(t, 0)
	for _, node := range threeNodes {
		c.restartNode(node)
		waitUntil(t, "the replica is verified", c.getGroup(node, 0).IsVerified)
		c.commitCommands(0, 1)
	}
	require.Zero(t, c.getRestartEpoch(c.waitForLeader(threeNodes...)))

	first, second := c.stopNode(node1), c.stopNode(node2)
	c.startNode(node1, first)
	c.startNode(node2, second)
	c.commitCommands(0, 1)
	c.waitForReplicas(0, threeNodes...)
	require.NotZero(t, c.getRestartEpoch(node3))
}

func TestWaivedVoterIsQuarantinedBeforeItsEntriesAreOverwritten(t *testing.T) {
	c := newRunningCluster(t, 0)
	disks := c.stopWithOldDisk(5)
	c.startNode(node1, disks[node1])
	c.startNode(node3, disks[node3])
	c.waiveMissingVoters(node1, node3)
	c.waitForLeader(node1, node3)

	c.startNode(node2, disks[node2])
	waitUntil(t, "node2 keeps its entries", func() bool {
		return c.getGroup(node2, 0).GetQuarantineReason() != "" || c.getProcess(node2).quarantinedCopyCount.Load() == 1
	})
	c.takeViolations() // The waiver was wrong, so the leader lacks committed commands.
}

func TestWaivedVoterWithAPrefixRejoinsWithoutQuarantine(t *testing.T) {
	c := newRunningCluster(t, 0)
	disks := c.stopWithOldDisk(0)
	c.startNode(node1, disks[node1])
	c.startNode(node3, disks[node3])
	c.waiveMissingVoters(node1, node3)
	c.commitCommands(0, 5)

	c.startNode(node2, disks[node2])
	c.waitForReplicas(0, threeNodes...)
	require.Empty(t, c.getGroup(node2, 0).GetQuarantineReason())
	require.Zero(t, c.getProcess(node2).quarantinedCopyCount.Load())
}

func TestReplicaThatRequestsQuarantineStopsLeading(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.getGroup(node1, 0).RequestQuarantine("test")
	c.waitForLeader(node2, node3)
	c.commitCommands(0, 3)
	c.waitForReplicas(0, node2, node3)
	require.Equal(t, 1, inspectMachine(c, node1, 0, func(m *listMachine) int { return m.commandCount }))
}

func TestComparePrefix(t *testing.T) {
	committed, last := logPosition{term: 2, index: 5}, logPosition{term: 2, index: 7}
	for name, test := range map[string]struct {
		leader   *ReplicaAnswer
		expected prefixVerdict
	}{
		"same entries":           {&ReplicaAnswer{LastIndex: 9, Terms: map[uint64]uint64{5: 2, 7: 2}}, prefixProven},
		"other uncommitted tail": {&ReplicaAnswer{LastIndex: 9, Terms: map[uint64]uint64{5: 2, 7: 8}}, prefixUnproven},
		"trimmed log":            {&ReplicaAnswer{LastIndex: 90}, prefixUnproven},
		"other committed entry":  {&ReplicaAnswer{LastIndex: 9, Terms: map[uint64]uint64{5: 8, 7: 8}}, prefixRefuted},
		"short log":              {&ReplicaAnswer{LastIndex: 4}, prefixRefuted},
	} {
		require.Equal(t, test.expected, comparePrefix(committed, last, test.leader), name)
	}
}

func TestOnlyVotersSetTheBestLog(t *testing.T) {
	newAnswer := func(appliedIndex, lastIndex uint64, voters ...uint64) *ReplicaAnswer {
		return &ReplicaAnswer{Condition: ReplicaCondition_REPLICA_CONDITION_UNVERIFIED, LastTerm: 2, LastIndex: lastIndex, AppliedIndex: appliedIndex, Voters: voters}
	}
	// Replica 3 has not applied its promotion, and replica 4 has been removed.
	summary := summarizeAnswers(1, map[uint64]*ReplicaAnswer{
		1: newAnswer(5, 6, 1, 2, 3), 2: newAnswer(5, 7, 1, 2, 3), 3: newAnswer(4, 8, 1, 2), 4: newAnswer(3, 9, 1, 2, 4),
	})
	require.True(t, summary.isProven)
	require.Equal(t, logPosition{2, 8}, summary.bestLog)
	require.Equal(t, logPosition{2, 7}, summary.bestCandidateLog)
}

func (c *cluster) getLastIndex(node ids.NodeID) uint64 {
	return inspectMachine(c, node, 0, func(m *listMachine) uint64 { return m.group.log.lastIndex })
}

// newClusterWithLearner has node1 and node2 as voters, and returns the learner on node3.
func newClusterWithLearner(t *testing.T) (*cluster, Member) {
	c := newRunningCluster(t, 0)
	c.waitForReplicas(0, threeNodes...)
	leader, learner := c.getGroup(node1, 0), Member{node3, 1}
	require.NoError(t, leader.RemoveMember(t.Context(), learner))
	require.NoError(t, leader.AddLearner(t.Context(), learner))
	c.commitCommands(0, 1)
	c.waitForReplicas(0, threeNodes...)
	waitUntil(t, "the leader has the learner's acknowledgement", func() bool {
		status, err := leader.GetStatus(t.Context())
		require.NoError(t, err)
		return slices.Contains(status.Current, learner)
	})
	return c, learner
}

func TestCommitOnAnUnannouncedVoterSurvivesAnOldDisk(t *testing.T) {
	c, learner := newClusterWithLearner(t)
	leader, oldDisk := c.getGroup(node1, 0), c.getProcess(node1).memory.CrashClone(vfs.CrashCloneCfg{})

	// Only node1 learns that the promotion is committed, and it commits one more command with node3.
	promotionIndex, resume := c.getLastIndex(node1)+1, c.stallDisk(node2)
	promoted := make(chan error, 1)
	go func() { promoted <- leader.PromoteLearner(t.Context(), learner) }()
	waitUntil(t, "node2 has the promotion", func() bool { return c.getLastIndex(node2) >= promotionIndex })
	c.setFilter(func(from, to ids.NodeID, _ *WireMessage) bool { return from != node1 || to != node2 })
	isCommitted := c.startProposal(node1, 0, c.newCommand(0))
	waitUntil(t, "node3 has the command", func() bool { return c.getLastIndex(node3) > promotionIndex })
	c.setFilter(func(_, to ids.NodeID, _ *WireMessage) bool { return to == node1 })
	resume()
	require.NoError(t, <-promoted)
	require.True(t, <-isCommitted)

	term := inspectMachine(c, node1, 0, func(m *listMachine) uint64 { return m.group.term })
	c.stopNode(node1)
	c.startNode(node1, oldDisk)
	// The filter runs at the receiver, which may not have read the last messages of the crashed process yet.
	c.setFilter(func(from, _ ids.NodeID, message *WireMessage) bool {
		isFromLeader := message.getRaftType() == raftpb.MsgApp || message.getRaftType() == raftpb.MsgHeartbeat
		return from != node1 || message.Term != term || !isFromLeader
	})
	waitUntil(t, "node3 keeps its entries", func() bool {
		return c.getGroup(node3, 0).GetQuarantineReason() != "" || c.getProcess(node3).quarantinedCopyCount.Load() == 1
	})
	for _, node := range threeNodes {
		c.stopNode(node)
	}
	c.takeViolations() // After the cold start, the leader lacks the command until it is merged.
}

func TestLeaderWithAnInheritedPromotionAnswersAsUnverified(t *testing.T) {
	c, learner := newClusterWithLearner(t)
	leader := c.getGroup(node1, 0)
	promotionIndex := c.getLastIndex(node1) + 1
	c.setFilter(func(_, _ ids.NodeID, message *WireMessage) bool { return message.getRaftType() != raftpb.MsgAppResp })
	go func() { _ = leader.PromoteLearner(t.Context(), learner) }() // The promotion is never committed.
	waitUntil(t, "node2 has the promotion", func() bool { return c.getLastIndex(node2) >= promotionIndex })
	describeReplica := func(node ids.NodeID) *ReplicaAnswer {
		return inspectMachine(c, node, 0, func(m *listMachine) *ReplicaAnswer { return m.group.describeReplica(&ReplicaQuery{}) })
	}
	promotionTerm := describeReplica(node2).LastTerm

	leader.Do(leader.stepDown)
	var answer *ReplicaAnswer
	waitUntil(t, "a later term has a leader", func() bool {
		return slices.ContainsFunc([]ids.NodeID{node1, node2}, func(node ids.NodeID) bool {
			answer = describeReplica(node)
			return answer.IsLeader && answer.Term > promotionTerm
		})
	})
	require.Equal(t, ReplicaCondition_REPLICA_CONDITION_UNVERIFIED, answer.Condition)

	c.setFilter(nil)
	waitUntil(t, "node2 answers as verified", func() bool { return describeReplica(node2).Condition == ReplicaCondition_REPLICA_CONDITION_VERIFIED })
}

// The leader still takes the indexes that the newer disk has acknowledged for matching.
func TestOldDiskDoesNotApplyItsUncommittedEntries(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.moveLeadership(0, node1)
	c.waitForReplicas(0, threeNodes...)
	c.isolateNode(node1)
	for range 10 {
		c.startProposal(node1, 0, c.newCommand(8))
	}
	c.setDown(node1, true)
	c.waitForLeader(node2, node3)
	require.NoError(t, c.getProcess(node1).host.writer.waitForWrites())
	oldDisk := c.getProcess(node1).memory.CrashClone(vfs.CrashCloneCfg{})
	c.setFilter(nil)
	c.setDown(node1, false)
	c.commitCommands(0, 2)
	c.moveLeadership(0, node2)
	c.waitForReplicas(0, threeNodes...)

	c.stopNode(node1)
	c.startNode(node1, oldDisk)
	waitUntil(t, "the replica is verified", c.getGroup(node1, 0).IsVerified)
	c.waitForReplicas(0, threeNodes...)
}

// Each replica draws its own restart epoch, so the first leader after a cold start is often deposed at once.
func TestEmptyEntryOfADeposedLeaderIsNotQuarantined(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForReplicas(0, threeNodes...)
	c.setFilter(func(_, _ ids.NodeID, message *WireMessage) bool { return message.getRaftType() != raftpb.MsgApp })
	disks := map[ids.NodeID]*vfs.MemFS{}
	stopAllNodes := func() {
		for _, node := range threeNodes {
			require.NoError(t, c.getProcess(node).host.writer.waitForWrites())
			disks[node] = c.stopNode(node)
		}
	}
	stopAllNodes()
	for _, node := range threeNodes {
		c.startNode(node, disks[node])
	}
	var deposed ids.NodeID
	waitUntil(t, "a replica is elected", func() bool {
		deposed = c.getGroup(node1, 0).GetLeader()
		return deposed != 0
	})
	stopAllNodes()

	c.setFilter(nil)
	others := slices.DeleteFunc(slices.Clone(threeNodes), func(node ids.NodeID) bool { return node == deposed })
	for _, node := range others {
		c.startNode(node, disks[node])
	}
	c.waiveMissingVoters(others...)
	c.commitCommands(0, 1)
	c.startNode(deposed, disks[deposed])
	c.waitForReplicas(0, threeNodes...)
	require.Zero(t, c.getProcess(deposed).quarantinedCopyCount.Load())
}

// A clock that was ahead has given the lost history a later restart epoch than the running group has.
func TestDiskOfALostHistoryWithALaterEpochIsQuarantined(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.waitForReplicas(0, threeNodes...)
	disks := map[ids.NodeID]*vfs.MemFS{}
	for _, node := range threeNodes {
		disks[node] = c.stopNode(node)
	}
	for _, node := range threeNodes {
		p := c.openNode(node, disks[node].CrashClone(vfs.CrashCloneCfg{}))
		group := p.host.GetGroup(0)
		group.log.hardState.Term = getColdStartTerm(0, time.Now().Add(time.Hour), 0)
		require.NoError(t, group.resetRawNode())
		group.term = group.log.hardState.Term
		c.startHost(node, p)
	}
	c.commitCommands(0, 2)
	c.waitForReplicas(0, threeNodes...)
	laterDisk := c.stopNode(node1)
	c.stopNode(node2)
	c.stopNode(node3)
	for _, node := range threeNodes {
		c.startNode(node, disks[node])
	}
	c.waitForLeader(threeNodes...)
	waitUntil(t, "node2 and node3 are verified", func() bool { return c.getGroup(node2, 0).IsVerified() && c.getGroup(node3, 0).IsVerified() })

	c.stopNode(node1)
	c.startNode(node1, laterDisk)
	waitUntil(t, "node1 requests its quarantine", func() bool { return c.getGroup(node1, 0).GetQuarantineReason() != "" })
	c.waitForLeader(node2, node3)
	require.Empty(t, c.getGroup(node2, 0).GetQuarantineReason()+c.getGroup(node3, 0).GetQuarantineReason())
	c.takeViolations() // The two histories differ.
}
