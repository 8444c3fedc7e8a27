package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestHeldShardRefusesSessionReads(t *testing.T) {
	pair, create := newSitePair(t), newLifecycleAppend(0, 0)
	key := pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt.GetEnvelopeKey(ids.EnvelopeKey(create.EnvelopeKey))
	read := mustEncode(&Call{Operations: &Operations{
		TimeoutMilliseconds: 60_000, Operations: []*Operation{{Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: key[:], SessionVersion: 1}},
	}})
	require.Len(t, pair.submitCall(ids.SiteA, read)[0].Record.GetSteps(), 1)
	leader := pair.groups[ids.SiteA].replicas[0].leader
	leader.confirmer.doubtTime, leader.confirmer.proposalCount = time.Time{}, 1 // The shard neither waits nor compares its logs.
	for _, recovery := range []*crosssite.Recovery{{OwnHold: crosssite.Hold_HOLD_ALL}, {PeerHold: crosssite.Hold_HOLD_PEER_HOMES}} {
		leader.protocol.Recovery = recovery
		require.ErrorContains(t, pair.submitCall(ids.SiteA, read)[0].GetError(), "is recovering")
	}
}
