package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestHeldShardRefusesSessionReadsOfTheEnvelopesThatItHolds(t *testing.T) {
	pair, create := newSitePair(t), newLifecycleAppend(0, 0)
	key := pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt.GetEnvelopeKey(ids.EnvelopeKey(create.EnvelopeKey))
	read := mustEncode(&Call{Operations: &Operations{
		TimeoutMilliseconds: 60_000, Operations: []*Operation{{Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: key[:], SessionVersion: 1}},
	}})
	require.Len(t, pair.submitCall(ids.SiteA, read)[0].Record.GetSteps(), 1)
	for _, test := range []struct {
		site      ids.Site
		recovery  *crosssite.Recovery
		isRefused bool
	}{
		{ids.SiteA, &crosssite.Recovery{OwnHold: crosssite.Hold_HOLD_ALL}, true},
		{ids.SiteB, &crosssite.Recovery{PeerHold: crosssite.Hold_HOLD_PEER_HOMES}, true},
		{ids.SiteA, &crosssite.Recovery{PeerHold: crosssite.Hold_HOLD_PEER_HOMES}, false},
	} {
		leader := pair.groups[test.site].replicas[0].leader
		leader.confirmer.doubtTime, leader.confirmer.proposalCount = time.Time{}, 1 // The shard neither waits nor compares its logs.
		leader.protocol.Recovery = test.recovery
		if result := pair.submitCall(test.site, read)[0]; test.isRefused {
			require.ErrorContains(t, result.GetError(), "is recovering")
		} else {
			require.Len(t, result.Record.GetSteps(), 1)
		}
		leader.protocol.Recovery = nil
	}
}
