package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/records/shard"
)

func TestComparisonWaitsWhileLargeOwedFileAdvances(t *testing.T) {
	owing := &shard.Summary{Header: &shard.Header{Owed: &shard.OwedTotals{RecordCount: 1}}}
	local, peer := &Summary{Shards: []*shard.Summary{owing}}, &Summary{}
	var catchUp catchUpProgress
	now := time.Now()
	for range 3 {
		owing.PulledChunkCount++
		require.True(t, catchUp.isAdvancing(local, peer, 1, now))
		now = now.Add(stalledCatchUpTimeout)
	}
	require.False(t, catchUp.isAdvancing(local, peer, 1, now))
}
