package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

func TestOwedFilesAreAcceptedOnlyIfThePeerHasTheirShard(t *testing.T) {
	newSummary := func(second *shard.Header) *Summary {
		return &Summary{Shards: []*shard.Summary{{Shard: 0, Header: &shard.Header{}}, {Shard: 1, Header: second}}}
	}
	owing, settled := newSummary(&shard.Header{Owed: &shard.OwedTotals{RecordCount: 1}}), newSummary(&shard.Header{})
	require.NoError(t, checkPeerHasRecords(owing, settled, ids.SiteA))
	for name, peer := range map[string]*Summary{"empty": newSummary(nil), "without a leader": {Shards: settled.Shards[:1]}, "silent": nil} {
		require.ErrorContains(t, checkPeerHasRecords(owing, peer, ids.SiteA), "serafin site declare-destroyed a", name)
		require.NoError(t, checkPeerHasRecords(settled, peer, ids.SiteA), name)
	}
}
