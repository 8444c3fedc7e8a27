package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
)

// drawHosts returns 3 to 24 nodes on up to 7 hosts, and the number of hosts.
func drawHosts(t *rapid.T) (Topology, int) {
	hostRacks := rapid.SliceOfN(rapid.SampledFrom([]string{"", "r1", "r1", "r2", "r3"}), 1, 7).Draw(t, "hostRacks")
	topology := Topology{}
	for index, host := range rapid.SliceOfN(rapid.IntRange(0, len(hostRacks)-1), 3, 24).Draw(t, "hosts") {
		topology[ids.NodeID(index+1)] = Location{Rack: hostRacks[host], Host: fmt.Sprint("h", host)}
	}
	return topology, countHosts(topology, GetSortedNodes(topology))
}

func countHosts(topology Topology, nodes []ids.NodeID) int {
	isUsed := map[string]bool{}
	for _, node := range nodes {
		isUsed[topology[node].Host] = true
	}
	return len(isUsed)
}

func TestNewAndRebalancedGroupsUseDistinctHosts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology, hostCount := drawHosts(t)
		site, shardCount := newSettledSite(topology), rapid.IntRange(1, 64).Draw(t, "shardCount")
		shards := GetInitialShardNodes(topology, shardCount, SmallGroupSize)
		require.Empty(t, PlanMoves(site, shards, isAlwaysMovable, 1))

		// These lists were placed without regard to hosts.
		rebalanced := GetInitialFileNodes(newTopology(ids.SiteA, len(topology), 0))[:shardCount]
		var replicaSets [][]ids.NodeID
		for _, nodes := range rebalanced {
			replicaSets = append(replicaSets, slices.Clone(GetReplicas(nodes)))
		}
		applyPlans(t, site, replicaSets, 16)
		for group, replicas := range replicaSets {
			rebalanced[group] = ChooseFileNodes(site, replicas, rebalanced[group], map[ids.NodeID]int{})
		}

		files, rackCount := slices.Concat(GetInitialFileNodes(topology), rebalanced), countRacks(topology, site.Candidates)
		for _, nodes := range slices.Concat(shards, files) {
			require.Equal(t, min(FileCopyCount, hostCount), countHosts(topology, GetReplicas(nodes)))
			require.Equal(t, min(FileCopyCount, rackCount), countRacks(topology, GetReplicas(nodes)))
		}
		for _, nodes := range files {
			require.Len(t, nodes, max(FileCopyCount, min(FileNodeCount, hostCount)))
			require.Equal(t, min(FileNodeCount, hostCount), countHosts(topology, nodes))
		}
	})
}

func TestOnlyDecommissionGivesAHostAMajority(t *testing.T) {
	topology := Topology{}
	for index := range 9 {
		topology[ids.NodeID(index+1)] = Location{Host: fmt.Sprint("h", index/3)}
	}
	for _, nodes := range [][]ids.NodeID{{1, 4, 7}, {1, 4, 5, 7, 8}} {
		groups := [][]ids.NodeID{nodes}
		site := Site{Topology: topology, Failed: []ids.NodeID{1, 2}, Candidates: GetSortedNodes(topology)[2:]}
		require.Equal(t, []Move{{Node: 3}}, PlanMoves(site, groups, isAlwaysMovable, 1))
		site.Failed, site.Candidates = []ids.NodeID{1, 2, 3}, site.Candidates[1:]
		require.Empty(t, PlanMoves(site, groups, isAlwaysMovable, 1))
		site.HostLossAllowed = []ids.NodeID{1}
		require.Len(t, PlanMoves(site, groups, isAlwaysMovable, 1), 1)
	}
}
