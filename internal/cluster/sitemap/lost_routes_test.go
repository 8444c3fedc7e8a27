package sitemap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// newRouteInput describes a site whose last cutCount nodes have no route to the peer site.
func newRouteInput(nodeCount, cutCount int) repairInput {
	input := repairInput{current: &MapRecord{}, reports: newReports()}
	for index := range nodeCount {
		node := ids.NewNodeID(ids.SiteA, uint16(index+1))
		input.current.Members = append(input.current.Members, &MemberRecord{Node: uint32(node)})
		input.upNodes = append(input.upNodes, node)
		input.reports.addReport(node, &Report{IsSiteReachable: []bool{true, index < nodeCount-cutCount, true}})
	}
	input.reports.askedNodes, input.reports.repliedNodes = input.upNodes, input.upNodes
	input.lostRouteNodes = new(Manager).listNodesWithLostRoute(input.reports)
	return input
}

func TestNodeWithALostRouteGetsNoReplica(t *testing.T) {
	for name, test := range map[string]struct{ nodeCount, cutCount, candidateCount int }{
		"three added nodes":      {6, 3, 3},
		"the peer site is gone":  {6, 6, 6},
		"the others are too few": {3, 1, 3},
	} {
		input := newRouteInput(test.nodeCount, test.cutCount)
		require.Equal(t, input.upNodes[:test.candidateCount], input.getSite().Candidates, name)
	}
}

func TestDecommissionMustLeaveHalfOfTheNodesWithRoutes(t *testing.T) {
	input := newRouteInput(6, 3)
	require.ErrorContains(t, input.current.checkRoutesRemain(input.upNodes[0], input.lostRouteNodes), "[a4 a5 a6] have no route")
	require.NoError(t, input.current.checkRoutesRemain(input.upNodes[5], input.lostRouteNodes))
	input = newRouteInput(6, 2)
	require.NoError(t, input.current.checkRoutesRemain(input.upNodes[0], input.lostRouteNodes))
}

func TestEvictionUsesANodeWithALostRouteRatherThanStallOrShareARack(t *testing.T) {
	for name, hosts := range map[string][]int{"no other successor": {1, 2, 3, 5}, "the last node of a rack": {1, 2, 3, 4, 5, 6}} {
		record := newHostedMap(hosts, map[int]string{1: "r1", 2: "r2", 3: "r3", 4: "r1", 5: "r3", 6: "r2"})
		input := newRouteInput(len(hosts), 0)
		input.current, input.lostRouteNodes = record, []ids.NodeID{ids.NodeID(slices.Index(hosts, 5) + 1)}
		require.NoError(t, record.startDecommission(3, false), name)
		for range 10 {
			changeRaftGroups(record, input.getSite(), input.upNodes, true)
			for _, group := range record.iterateGroups() {
				group.State, group.Departing = GroupState_GROUP_STATE_STABLE, nil
			}
		}
		for _, group := range record.iterateGroups() {
			require.NotContains(t, group.getTargetNodes(), ids.NodeID(3), name)
			require.False(t, record.getTopology().HasHalfInOneRack(group.getTargetNodes()), name)
		}
	}
}

func TestFailedNodeIsReplacedOnItsHostWithALostRoute(t *testing.T) {
	input := newRouteInput(6, 0)
	input.current, input.lostRouteNodes, input.expiredNodes = newHostedMap([]int{1, 1, 2, 2, 3, 3}, nil), []ids.NodeID{6}, []ids.NodeID{5}
	input.upNodes = []ids.NodeID{1, 2, 3, 4, 6}
	input.reports.askedNodes = input.upNodes
	require.Positive(t, input.current.countShardReplicas()[5])
	for range 10 {
		changeRaftGroups(input.current, input.getSite(), input.upNodes, true)
		for _, group := range input.current.iterateGroups() {
			group.State, group.Departing = GroupState_GROUP_STATE_STABLE, nil
		}
	}
	require.Zero(t, input.current.countShardReplicas()[5])
}

func TestGroupsShrinkToThreeBesideANodeWithALostRoute(t *testing.T) {
	input := newRouteInput(7, 0)
	input.current, input.lostRouteNodes = newHostedMap([]int{1, 2, 3, 1, 2, 3, 1}, nil), []ids.NodeID{3}
	requireGroupSize(t, input.current, 5)
	require.NoError(t, input.current.startDecommission(7, true))
	for range 20 {
		changeRaftGroups(input.current, input.getSite(), input.upNodes, true)
		for _, group := range input.current.iterateGroups() {
			group.State, group.Departing = GroupState_GROUP_STATE_STABLE, nil
		}
	}
	requireGroupSize(t, input.current, 3)
}
