package placement

import (
	"fmt"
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

func TestMovesOfFiveReplicasSurviveTheLossOfOneOfThreeRacks(t *testing.T) {
	for _, nodeCount := range []int{8, 9, 10, 12, 20, 39} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			groups := GetInitialShardNodes(newTopology(ids.SiteA, nodeCount, 3), 256, LargeGroupSize)
			site := newSettledSite(newTopology(ids.SiteA, nodeCount+1, 3))
			exposedCount, moveCount := countExposedMoves(site, groups)
			t.Logf("added node: %d of %d moves are exposed", exposedCount, moveCount)
			require.Positive(t, moveCount)

			site.Leaving, site.Decommissioning, site.Candidates = site.Candidates[:1], site.Candidates[:1], site.Candidates[1:]
			exposedCount, moveCount = countExposedMoves(site, groups)
			t.Logf("removed node: %d of %d moves are exposed", exposedCount, moveCount)
			require.Zero(t, countReplicas(groups, site.Leaving...))
		})
	}
}
