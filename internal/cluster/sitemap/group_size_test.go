package sitemap

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// settleRaftGroups repeats the planning, and completes each round's changes, until there is none.
func settleRaftGroups(t require.TestingT, record *MapRecord, failedNodes ...ids.NodeID) {
	upNodes := slices.DeleteFunc(placement.GetSortedNodes(record.getTopology()), func(node ids.NodeID) bool { return slices.Contains(failedNodes, node) })
	site := repairInput{current: record, upNodes: upNodes, expiredNodes: failedNodes}.getSite()
	for hasChanged := true; hasChanged; {
		before := getTargetLists(record.Shards)
		hasChanged = changeRaftGroups(record, site, upNodes, true)
		growingCount := 0
		for index, group := range record.Shards {
			if require.InDelta(t, len(before[index]), len(group.Replicas), 1); group.IsGrowing {
				require.ElementsMatch(t, before[index], group.getNodesBeforeMove())
				growingCount++
			} else if len(site.Candidates) >= 7 {
				require.NotEqual(t, 4, len(group.Replicas), "shard %d has paused its growth", index)
			}
		}
		require.LessOrEqual(t, growingCount, maxConcurrentMoves)
		for _, group := range record.iterateGroups() {
			group.State, group.Departing, group.IsGrowing = GroupState_GROUP_STATE_STABLE, nil, false
		}
	}
}

func requireGroupSize(t require.TestingT, record *MapRecord, expected int) {
	for id, group := range record.iterateGroups() {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(group.getNodes()))), expected, "group %d", id)
	}
}

func TestNewAndGrownSitesHaveAtMostTwoOfFiveReplicasInARack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology, rackSizes := placement.Topology{}, rapid.SliceOfN(rapid.IntRange(1, 8), 3, 5).Draw(t, "rackSizes")
		for rack, nodeCount := range rackSizes {
			for range nodeCount {
				topology[ids.NodeID(len(topology)+1)] = placement.Location{Rack: fmt.Sprint("r", rack)}
			}
		}
		initialSize := rapid.SampledFrom([]int{placement.SmallGroupSize, placement.LargeGroupSize}).Draw(t, "initialSize")
		record := newInitialMap(newTestRoster(topology), rapid.IntRange(1, 40).Draw(t, "shardCount"), initialSize, nil, testBootstrapID, 1)
		settleRaftGroups(t, record)
		if len(topology) < 7 {
			requireGroupSize(t, record, 3)
			return
		}
		requireGroupSize(t, record, 5)
		canSpread := len(topology)-slices.Max(rackSizes) >= 3
		require.Equal(t, canSpread, newMap(record).CountSingleRackGroups() == 0)
	})
}

func TestGroupShrinksOnlyIfADecommissionLeavesFewerThanSevenNodes(t *testing.T) {
	record := newInitialMap(newTestRoster(newTestTopology(8)), 12, placement.LargeGroupSize, nil, testBootstrapID, 1)
	settleRaftGroups(t, record, 1, 2, 3)
	requireGroupSize(t, record, 5)
	for index, expected := range []int{5, 3, 3, 3, 3} {
		node := ids.NodeID(8 - index)
		require.NoError(t, record.startDecommission(node, true))
		settleRaftGroups(t, record)
		requireGroupSize(t, record, expected)
		require.NotContains(t, slices.Concat(getTargetLists(record.Shards)...), node)
	}
}

func TestSiteGrowsToFiveReplicasAndIsDecommissionedToThree(t *testing.T) {
	site := startHealthySite(t, 6)
	site.addNodes(site.nodes[1].manager, 7)
	waitForSize := func(expected int) {
		site.waitUntil(func() error {
			for id, group := range site.getRecord().iterateGroups() {
				if len(group.getNodes()) != expected || isUnstable(group) {
					return fmt.Errorf("group %d is %s on the nodes %v", id, group.State, group.getNodes())
				}
			}
			return nil
		})
	}
	waitForSize(5)
	site.waitUntilHealthy()
	site.crashNodes(2, 4)
	site.writeValue()
	site.startNodes(2, 4)
	site.waitUntilHealthy()
	for node := ids.NodeID(4); node <= 7; node++ {
		require.NoError(t, site.nodes[1].manager.StartDecommission(t.Context(), node, true))
	}
	waitForSize(3)
	site.writeValue()
	site.requireValues()
}
