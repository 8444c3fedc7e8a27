package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
)

func TestComparisonWaitsWhileLargeOwedFileAdvances(t *testing.T) {
	owing := &shard.Summary{Header: &shard.Header{Owed: &shard.OwedTotals{RecordCount: 1}}}
	local, peer := &Summary{Shards: []*shard.Summary{owing}}, &Summary{}
	var catchUp catchUpProgress
	now := time.Now()
	for range 3 {
		owing.PulledChunkCount++
		require.Equal(t, blob.CatchUpRunning, catchUp.updateState(local, peer, 1, now))
		now = now.Add(stalledCatchUpTimeout)
	}
	require.Equal(t, blob.CatchUpStalled, catchUp.updateState(local, peer, 1, now))
}

func TestComparisonsOfBothSitesWaitForASeeding(t *testing.T) {
	empty, source := &Summary{Shards: []*shard.Summary{{}}}, &Summary{Shards: []*shard.Summary{{Header: &shard.Header{}}}}
	for local, peer := range map[*Summary]*Summary{empty: source, source: empty} {
		var catchUp catchUpProgress
		for _, elapsed := range []time.Duration{0, time.Hour} {
			require.Equal(t, blob.CatchUpRunning, catchUp.updateState(local, peer, 1, time.Now().Add(elapsed)))
		}
	}
}
