package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

func TestUncoveredShardIsRebuiltFromQuarantinedVotersOnlyIfTheyCanBeMerged(t *testing.T) {
	voters := newGroup(1, []ids.NodeID{1, 2, 3}).Replicas
	survivors := &GroupRecord{Replicas: voters[2:]}
	states := replicaStates{1: {Quarantined: voters[:1]}, 2: {Quarantined: voters[1:2]}, 3: {Voters: voters}}
	require.True(t, canRebuildUnaided(survivors, states, failover.CoveragePartial, true))
	require.False(t, canRebuildUnaided(survivors, states, failover.CoveragePartial, false))
	require.True(t, canRebuildUnaided(survivors, states, failover.CoveragePresumed, false))
}

func TestNodesWithoutCountersFormNoMajorityBesideASilentNode(t *testing.T) {
	starting, upgraded, oldRelease := &NodeState{IsStarting: true, PlacementVersion: 1}, &NodeState{PlacementVersion: 1}, &NodeState{}
	for name, test := range map[string]struct {
		states       map[ids.NodeID]*NodeState
		awaitedNodes []ids.NodeID
		isExpected   bool
	}{
		"silent node":          {map[ids.NodeID]*NodeState{1: starting, 2: upgraded, 4: oldRelease, 5: oldRelease}, []ids.NodeID{3}, false},
		"pending objection":    {map[ids.NodeID]*NodeState{1: starting, 2: upgraded, 3: upgraded, 4: oldRelease, 5: oldRelease}, []ids.NodeID{3}, false},
		"upgraded majority":    {map[ids.NodeID]*NodeState{1: starting, 2: upgraded, 4: upgraded, 5: upgraded}, []ids.NodeID{3}, false},
		"only witness is down": {map[ids.NodeID]*NodeState{1: starting, 2: oldRelease, 3: oldRelease, 4: oldRelease, 5: oldRelease}, []ids.NodeID{ids.Witness}, true},
	} {
		require.Equal(t, test.isExpected, survey{nodeCount: 5, states: test.states}.hasInformedMajority(test.awaitedNodes), name)
	}
}
