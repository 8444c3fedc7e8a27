package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
)

func newSettledSite(topology Topology) Site {
	return Site{Topology: topology, Candidates: GetSortedNodes(topology)}
}

func isAlwaysMovable(int) bool { return true }

// applyPlans applies batches of limit moves until there are none, and returns the number of moves.
func applyPlans(t require.TestingT, site Site, groups [][]ids.NodeID, limit int) (moveCount int) {
	for {
		moves := PlanMoves(site, groups, isAlwaysMovable, limit)
		if len(moves) == 0 {
			return moveCount
		}
		require.LessOrEqual(t, len(moves), limit)
		isMoved := map[int]bool{}
		for _, move := range moves {
			nodes := groups[move.Group]
			require.False(t, isMoved[move.Group])
			require.NotContains(t, nodes, move.Node)
			require.Contains(t, site.Candidates, move.Node)
			rackCount, isEviction := countRacks(site.Topology, nodes), site.IsEvicted(nodes[move.Index])
			nodes[move.Index], isMoved[move.Group] = move.Node, true
			require.True(t, isEviction || countRacks(site.Topology, nodes) >= rackCount)
		}
		moveCount += len(moves)
		require.LessOrEqual(t, moveCount, 2*FileCopyCount*len(groups), "the plans do not converge")
	}
}

func countReplicas(groups [][]ids.NodeID, nodes ...ids.NodeID) (count int) {
	for _, node := range slices.Concat(groups...) {
		if slices.Contains(nodes, node) {
			count++
		}
	}
	return count
}

func TestInitialPlacementNeedsNoMove(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology := Topology{}
		for index := range rapid.IntRange(3, 40).Draw(t, "nodeCount") {
			topology[ids.NodeID(index+1)] = Location{Rack: rapid.SampledFrom([]string{"", "r1", "r1", "r2", "r3", "r4"}).Draw(t, "rack")}
		}
		site := newSettledSite(topology)
		require.Empty(t, PlanMoves(site, GetInitialShardNodes(topology, rapid.IntRange(1, 256).Draw(t, "shardCount"), SmallGroupSize), isAlwaysMovable, 1))
		var replicaSets [][]ids.NodeID
		for _, nodes := range GetInitialFileNodes(topology) {
			replicaSets = append(replicaSets, GetReplicas(nodes))
			require.Equal(t, nodes, ChooseFileNodes(site, GetReplicas(nodes), nodes, nil))
		}
		require.Empty(t, PlanMoves(site, replicaSets, isAlwaysMovable, 1))
	})
}

func TestMembershipChangeMovesLittleMoreThanNecessary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rackCount := rapid.SampledFrom([]int{0, 3, 4, 8}).Draw(t, "rackCount")
		nodeCount, addedCount := rapid.IntRange(3, 40).Draw(t, "nodeCount"), rapid.IntRange(1, 5).Draw(t, "addedCount")
		groups := GetInitialShardNodes(newTopology(ids.SiteA, nodeCount, rackCount), rapid.SampledFrom([]int{12, 256, 1024}).Draw(t, "groupCount"), SmallGroupSize)
		limit := rapid.SampledFrom([]int{4, 256}).Draw(t, "limit")
		requireFewMoves := func(moveCount, necessaryCount int) {
			require.LessOrEqual(t, moveCount, necessaryCount+necessaryCount/4+2)
		}

		site := newSettledSite(newTopology(ids.SiteA, nodeCount+addedCount, rackCount))
		requireFewMoves(applyPlans(t, site, groups, limit), countReplicas(groups, site.Candidates[nodeCount:]...))
		if lowest, highest := getCountRange(site.Topology, groups, FileCopyCount); rackCount == 0 {
			require.LessOrEqual(t, highest-lowest, 1)
		}

		index := rapid.IntRange(0, len(site.Candidates)-1).Draw(t, "failedIndex")
		site.Failed = []ids.NodeID{site.Candidates[index]}
		site.Candidates = slices.Delete(site.Candidates, index, index+1)
		necessaryCount := countReplicas(groups, site.Failed...)
		moveCount := applyPlans(t, site, groups, limit)
		require.Zero(t, countReplicas(groups, site.Failed...))
		require.LessOrEqual(t, moveCount, 2*necessaryCount)

		// The failed node returns, and any rack that had to be used twice is given up again.
		site = newSettledSite(site.Topology)
		applyPlans(t, site, groups, limit)
		for _, nodes := range groups {
			require.Equal(t, FileCopyCount, countRacks(site.Topology, nodes))
		}
	})
}

func TestNodeThatIsDownSuspendsBalancing(t *testing.T) {
	groups := GetInitialShardNodes(newTopology(ids.SiteA, 3, 0), 12, SmallGroupSize)
	site := Site{Topology: newTopology(ids.SiteA, 5, 0), Candidates: []ids.NodeID{1, 2, 3, 4}}
	require.Empty(t, PlanMoves(site, groups, isAlwaysMovable, 4))
	site.Candidates, site.Leaving = []ids.NodeID{2, 3, 4}, []ids.NodeID{1}
	require.Equal(t, 12, applyPlans(t, site, groups, 4))
}

func TestReplacementIsSpreadOverTheSite(t *testing.T) {
	topology := newTopology(ids.SiteA, 40, 8)
	groups := GetInitialShardNodes(topology, ids.FileGroupCount, SmallGroupSize)
	site := Site{Topology: topology, Candidates: GetSortedNodes(topology)[1:], Failed: []ids.NodeID{1}}
	targets := map[ids.NodeID]bool{}
	for _, move := range PlanMoves(site, groups, isAlwaysMovable, countReplicas(groups, 1)) {
		targets[move.Node] = true
	}
	require.GreaterOrEqual(t, len(targets), 25)
}
