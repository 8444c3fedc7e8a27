package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/coverage"
	"serafin.example/store/internal/ids"
)

func TestUncoveredShardIsRebuiltFromQuarantinedVotersOnlyIfTheyCanBeMerged(t *testing.T) {
	voters := newGroup(1, []ids.NodeID{1, 2, 3}).Replicas
	survivors := &GroupRecord{Replicas: voters[2:]}
	states := replicaStates{1: {Quarantined: voters[:1]}, 2: {Quarantined: voters[1:2]}, 3: {Voters: voters}}
	require.True(t, canRebuildUnaided(survivors, states, coverage.LevelPartial, true))
	require.False(t, canRebuildUnaided(survivors, states, coverage.LevelPartial, false))
	require.True(t, canRebuildUnaided(survivors, states, coverage.LevelPresumed, false))
}
