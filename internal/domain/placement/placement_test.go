package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
)

// newRacks assigns nodes to rackCount racks in rotation. With rackCount 0 no rack has a name.
func newTopology(site ids.Site, nodeCount, rackCount int) Topology {
	topology := Topology{}
	for index := range nodeCount {
		name := ""
		if rackCount > 0 {
			name = fmt.Sprintf("%s-rack%d", site, index%rackCount)
		}
		topology[ids.NewNodeID(site, uint16(index+1))] = Location{Rack: name}
	}
	return topology
}

func countRacks(topology Topology, nodes []ids.NodeID) int {
	distinct := map[domainKey]bool{}
	for _, node := range nodes {
		distinct[topology.getRack(node)] = true
	}
	return len(distinct)
}

// getCountRange returns the lowest and highest number of groups that have a node in their first prefixLength entries.
func getCountRange(topology Topology, groups [][]ids.NodeID, prefixLength int) (lowest, highest int) {
	counts := make([]int, len(topology))
	for _, nodes := range groups {
		for _, node := range nodes[:prefixLength] {
			counts[node.GetNumber()-1]++
		}
	}
	return slices.Min(counts), slices.Max(counts)
}

func getMaxNeighborCount(groups [][]ids.NodeID) (highest int) {
	neighbors := map[ids.NodeID]map[ids.NodeID]bool{}
	for _, nodes := range groups {
		for _, node := range nodes {
			if neighbors[node] == nil {
				neighbors[node] = map[ids.NodeID]bool{}
			}
			for _, other := range nodes {
				neighbors[node][other] = true
			}
			highest = max(highest, len(neighbors[node])-1)
		}
	}
	return highest
}

func TestGroupsUseDistinctNodesAndRacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology := Topology{}
		for index, name := range rapid.SliceOfN(rapid.SampledFrom([]string{"", "r1", "r1", "r2", "r3", "r4"}), 1, 50).Draw(t, "racks") {
			topology[ids.NewNodeID(ids.SiteA, uint16(index+1))] = Location{Rack: name}
		}
		shardCount := rapid.IntRange(1, 300).Draw(t, "shardCount")
		replicaCount, rackCount := min(FileCopyCount, len(topology)), countRacks(topology, GetSortedNodes(topology))
		checkGroups := func(groups [][]ids.NodeID, groupCount, nodeCount int) {
			require.Len(t, groups, groupCount)
			for _, nodes := range groups {
				require.Len(t, nodes, nodeCount)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(nodes))), nodeCount)
				require.Equal(t, min(replicaCount, rackCount), countRacks(topology, nodes[:replicaCount]))
			}
		}
		checkGroups(GetInitialShardNodes(topology, shardCount, SmallGroupSize), shardCount, replicaCount)
		checkGroups(GetInitialFileNodes(topology), ids.FileGroupCount, min(FileNodeCount, len(topology)))
	})
}

func TestPlacementIsBalancedWithFewNeighbors(t *testing.T) {
	for _, size := range []struct{ nodeCount, rackCount, shardCount int }{
		{3, 0, 8}, {4, 0, 8}, {6, 3, 16}, {7, 0, 64}, {40, 0, 8}, {40, 0, 256}, {40, 3, 256}, {40, 4, 256}, {40, 8, 256},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			topology := newTopology(ids.SiteA, size.nodeCount, size.rackCount)
			shards, files := GetInitialShardNodes(topology, size.shardCount, SmallGroupSize), GetInitialFileNodes(topology)
			lowest, highest := getCountRange(topology, shards, 1)
			require.LessOrEqual(t, highest-lowest, 1, "leaders")
			lowest, highest = getCountRange(topology, shards, FileCopyCount)
			require.LessOrEqual(t, highest-lowest, 2, "shard replicas")
			// With three racks of 14, 13 and 13 nodes, each rack holds a third.
			lowest, highest = getCountRange(topology, files, FileCopyCount)
			require.LessOrEqual(t, highest*100, lowest*109, "file replicas")
			require.LessOrEqual(t, getMaxNeighborCount(shards), 6)
			require.LessOrEqual(t, getMaxNeighborCount(files), 12)
			t.Log("neighbors:", getMaxNeighborCount(shards), getMaxNeighborCount(files), getMaxNeighborCount(slices.Concat(shards, files)))
		})
	}
}

func TestLeadersAreBalancedAcrossUnequalRacks(t *testing.T) {
	topology := newTopology(ids.SiteA, 6, 0)
	for _, node := range GetSortedNodes(topology)[:4] {
		topology[node] = Location{Rack: "large"}
	}
	lowest, highest := getCountRange(topology, GetInitialShardNodes(topology, 60, SmallGroupSize), 1)
	require.LessOrEqual(t, highest-lowest, 2)
}

func TestSitesOfEqualSizeHaveTheSameLayout(t *testing.T) {
	getNumbers := func(site ids.Site) (numbers []uint16) {
		topology := newTopology(site, 40, 4)
		for _, node := range slices.Concat(slices.Concat(GetInitialShardNodes(topology, 256, SmallGroupSize), GetInitialFileNodes(topology))...) {
			numbers = append(numbers, node.GetNumber())
		}
		return numbers
	}
	require.Equal(t, getNumbers(ids.SiteA), getNumbers(ids.SiteB))
}

func TestChooseAdditionalNode(t *testing.T) {
	topology := Topology{1: {Rack: "r1"}, 2: {Rack: "r2"}, 3: {Rack: "r1"}, 4: {Rack: "r3"}, 5: {Rack: "r3"}}
	all, existing := slices.Collect(maps.Keys(topology)), []ids.NodeID{1, 2}
	require.EqualValues(t, 4, ChooseAdditionalNode(topology, existing, all, nil))
	require.EqualValues(t, 5, ChooseAdditionalNode(topology, existing, all, map[ids.NodeID]int{4: 9, 5: 8}), "rack, then load")
	require.EqualValues(t, 3, ChooseAdditionalNode(topology, existing, []ids.NodeID{1, 3}, nil), "a used rack is the fallback")
	require.Zero(t, ChooseAdditionalNode(topology, existing, existing, nil))
}
