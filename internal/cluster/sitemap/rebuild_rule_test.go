package sitemap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

func TestUncoveredShardIsRebuiltFromQuarantinedVotersOnlyIfAllArePresent(t *testing.T) {
	voters := newGroup(1, []ids.NodeID{1, 2, 3}).Replicas
	survivors := &GroupRecord{Replicas: voters[2:]}
	states := replicaStates{1: {Quarantined: voters[:1]}, 2: {Quarantined: voters[1:2]}, 3: {Voters: voters}}
	require.True(t, canRebuildUnaided(survivors, states, failover.CoveragePartial))
	delete(states, 1)
	require.False(t, canRebuildUnaided(survivors, states, failover.CoveragePartial))
	require.True(t, canRebuildUnaided(survivors, states, failover.CoveragePresumed))
}
