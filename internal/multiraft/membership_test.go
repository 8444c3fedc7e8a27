package multiraft

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func (c *cluster) countKeys(node ids.NodeID, keys pebble.KeyRange) (keyCount int) {
	require.NoError(c.tb, scanRange(c.getProcess(node).db, keys, func(_, _ []byte) (bool, error) {
		keyCount++
		return true, nil
	}))
	return keyCount
}

// addVoter creates an empty replica and promotes it once it is current.
func (c *cluster) addVoter(leader *Group, member Member) {
	ctx := c.tb.Context()
	require.NoError(c.tb, leader.AddLearner(ctx, member))
	require.ErrorContains(c.tb, leader.PromoteLearner(ctx, member), "not a current learner")
	require.NoError(c.tb, c.getProcess(member.Node).host.CreateReplica(0, testGeneration, member, nil))
	waitUntil(c.tb, "the learner is current", func() bool {
		status, err := leader.GetStatus(ctx)
		require.NoError(c.tb, err)
		require.Equal(c.tb, []Member{member}, status.Learners)
		return slices.Contains(status.Current, member)
	})
	require.NoError(c.tb, leader.PromoteLearner(ctx, member))
}

func TestLeaderMovesToNewNode(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.startNode(node4, vfs.NewCrashableMem())
	leader, added := c.getGroup(node1, 0), Member{node4, 1}
	require.ErrorIs(t, c.getGroup(node2, 0).AddLearner(t.Context(), added), ErrNotLeader)
	c.addVoter(leader, added)
	require.NoError(t, leader.AddLearner(t.Context(), added), "a repeat must not demote the voter")
	require.NoError(t, leader.RemoveMember(t.Context(), Member{node1, 1}))
	require.NoError(t, c.getProcess(node1).host.RemoveReplica(0, skipQuarantine))
	require.False(t, leader.Do(func() {}))
	require.Zero(t, c.countKeys(node1, leader.keys.state)+c.countKeys(node1, leader.keys.raft))
	c.restartNode(node1)
	require.Empty(t, c.getProcess(node1).host.ListGroups())

	c.restartNode(node4)
	c.moveLeadership(0, node4)
	c.commitCommands(0, 3)
	c.waitForReplicas(0, node2, node3, node4)
	status, err := c.getGroup(node4, 0).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Member{{node2, 1}, {node3, 1}, added}, status.Voters)
	c.waitForQuiescence()
}

func TestEmptyDiskRejoinsUnderNewIncarnation(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.stopNode(node3)
	c.startNode(node3, vfs.NewCrashableMem())
	leader := c.getGroup(node1, 0)
	c.addVoter(leader, Member{node3, 2})
	require.NoError(t, leader.RemoveMember(t.Context(), Member{node3, 1}))
	c.stopNode(node2)
	c.commitCommands(0, 3)
	c.waitForReplicas(0, node1, node3)
}

func TestLastVoterCannotBeRemoved(t *testing.T) {
	c := newRunningCluster(t, 0)
	leader := c.getGroup(node1, 0)
	results := make(chan error)
	for _, node := range []ids.NodeID{node2, node3} {
		go func() { results <- leader.RemoveMember(t.Context(), Member{node, 1}) }()
	}
	require.NoError(t, <-results)
	require.NoError(t, <-results)
	require.ErrorContains(t, leader.RemoveMember(t.Context(), Member{node1, 1}), "last voter")
	require.ErrorContains(t, leader.AddLearner(t.Context(), Member{}), "not on a node")
	c.commitCommands(0, 1)
	require.True(t, <-c.startConfirmation(node1, 0))
}

func TestOtherGenerationIsIgnored(t *testing.T) {
	c := newRunningCluster(t, 0)
	host := c.getProcess(node3).host
	require.NoError(t, host.RemoveReplica(0, skipQuarantine))
	require.NoError(t, host.CreateReplica(0, testGeneration+1, Member{node3, 1}, nil))
	messageCount := c.messageCount.Load()
	c.commitCommands(0, 3)
	waitUntil(t, "several heartbeats have arrived", func() bool { return c.messageCount.Load() > messageCount+25 })
	status, err := host.GetGroup(0).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, GroupStatus{}, status)
}

func TestTrimmedLogIsReplacedBySnapshot(t *testing.T) {
	const retainedLogEntries = 10
	c := newRunningCluster(t, retainedLogEntries)
	c.createGroup(1, threeNodes...)
	c.commitCommands(1, 5)
	c.waitForReplicas(1, threeNodes...)
	c.isolateNode(node3)
	c.setDown(node3, true)
	c.commitCommands(0, 100)
	require.LessOrEqual(t, c.countKeys(node1, newGroupKeys(0).log), 2*retainedLogEntries+1)
	c.setFilter(nil)
	c.setDown(node3, false)
	c.waitForReplicas(0, node3)
	require.Greater(t, inspectMachine(c, node3, 0, func(m *listMachine) int { return m.restoreCount }), 1)
	require.Equal(t, c.getHistory(1).getCommandCount(), c.countKeys(node3, newGroupKeys(1).state), "the snapshot changed another group")
	c.restartNode(node3)
	c.moveLeadership(0, node3)
	c.commitCommands(0, 1)
}

func TestLogIsTrimmedByBytes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, node1)
	c.createGroup(0, node1)
	const commandSize = 10_000
	for range 2 { // The first trim only sets the index for the second.
		c.commitCommands(0, 10)
		inspectMachine(c, node1, 0, func(m *listMachine) any {
			m.group.log.applied.BytesAfterNextTrim += retainedLogBytes - commandSize
			return nil
		})
		c.commitCommand(0, c.newCommand(commandSize))
	}
	c.waitForReplicas(0, node1)
	inspectMachine(c, node1, 0, func(m *listMachine) any {
		m.group.commitWrites()
		return nil
	})
	require.Equal(t, 11, c.countKeys(node1, newGroupKeys(0).log))
}

func TestRolledBackFollowerIsRepaired(t *testing.T) {
	c := newRunningCluster(t, 0)
	oldDisk := c.getProcess(node3).memory.CrashClone(vfs.CrashCloneCfg{})
	c.commitCommands(0, 10)
	c.waitForQuiescence()
	c.stopNode(node3)
	c.startNode(node3, oldDisk)
	c.waitForReplicas(0, threeNodes...)
	c.waitForQuiescence()
}
