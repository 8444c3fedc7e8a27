package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// countExposedMoves applies all plans, and counts the moves during which one rack has half of the voters.
func countExposedMoves(site Site, groups [][]ids.NodeID) (exposedCount, moveCount int) {
	for {
		moves := PlanMoves(site, groups, isAlwaysMovable, 4)
		if len(moves) == 0 {
			return exposedCount, moveCount
		}
		for _, move := range moves {
			if moveCount++; site.Topology.HasHalfInOneRack(append(slices.Clone(groups[move.Group]), move.Node)) {
				exposedCount++
			}
			groups[move.Group][move.Index] = move.Node
		}
	}
}

func TestMostMovesOfFiveReplicasSurviveTheLossOfOneOfThreeRacks(t *testing.T) {
	var exposedTotal, moveTotal int
	for _, nodeCount := range []int{8, 9, 10, 12, 20, 39} {
		groups := GetInitialShardNodes(newTopology(ids.SiteA, nodeCount, 3), 256, LargeGroupSize)
		grown := newSettledSite(newTopology(ids.SiteA, nodeCount+1, 3))
		leaving := grown.Candidates[:1]
		shrunk := Site{Topology: grown.Topology, Candidates: grown.Candidates[1:], Leaving: leaving}
		for _, site := range []Site{grown, shrunk} {
			exposedCount, moveCount := countExposedMoves(site, groups)
			exposedTotal, moveTotal = exposedTotal+exposedCount, moveTotal+moveCount
		}
		require.Zero(t, countReplicas(groups, leaving...))
		require.False(t, slices.ContainsFunc(groups, grown.Topology.HasHalfInOneRack))
	}
	require.Less(t, exposedTotal, moveTotal*3/100)
}
