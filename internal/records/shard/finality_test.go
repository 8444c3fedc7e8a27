package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestGrantedStepStaysFinalAfterResyncAndTheNextDetach(t *testing.T) {
	for version, expected := range map[clusterversion.Version]bool{clusterversion.ExtendedRules: false, clusterversion.CorrectedRules: true} {
		a, _ := newMemoryPair()
		a.header.ClusterVersion = uint32(version)
		a.commitGrant(crosssite.MarkerKind_MARKER_KIND_UNSPECIFIED)
		a.commitCommand(newLifecycleCommand(0, 1))
		protocol := a.header.Protocol
		isFinal := func(stepVersion int) bool {
			target := a.getFirstEnvelope()
			return protocol.IsFinal(target.getBirth(), target.steps[stepVersion-1].location, crosssite.Evidence{ConfirmedPosition: protocol.ConfirmedPosition})
		}
		require.True(t, isFinal(2))
		a.commitCommand(&Command{ConfirmedPosition: protocol.DetachPosition, Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_RESYNC}})
		require.False(t, protocol.IsDetached)
		require.Equal(t, expected, isFinal(2))
		a.commitCommand(newLifecycleCommand(0, 2))
		a.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
		require.Equal(t, []bool{expected, false}, []bool{isFinal(2), isFinal(3)})
	}
}

func TestFeedWaitsForAnUndecidedCreateWithTheSameKey(t *testing.T) {
	pair, create := newSitePair(t), newLifecycleAppend(0, 0)
	pair.storesAllRows = true
	ownKey := pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt.GetEnvelopeKey(ids.EnvelopeKey(create.EnvelopeKey))
	peer := newMemoryMachine(ids.SiteB)
	peer.commitCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{create}})
	group, mirrored := pair.groups[ids.SiteA], mustDecode[Entry](peer.rows.Get(makeLogKey(1))[recordHashSize:])
	leader := group.replicas[0].leader
	leader.machine.batch, leader.machine.outcome, group.isLeaderApplying = group, &outcome{}, true
	require.NoError(t, leader.machine.ingestStep(mirrored))

	tenant := ownKey.GetTenant()
	request := &FeedRequest{Tenant: tenant[:], AfterPositions: []uint64{leader.protocol.LogPosition, 0}, Limit: 10}
	confirmedPosition := leader.peer.confirmedPosition
	leader.peer.confirmedPosition = 0 // A new leader knows only the committed confirmations.
	page, tentative := leader.feed.readFeed(request)
	require.Empty(t, page.Events)
	require.NotNil(t, tentative)
	leader.peer.confirmedPosition = confirmedPosition
	page, _ = leader.feed.readFeed(request)
	require.Equal(t, ownKey.GetID().String(), page.Events[0].DuplicateOf)
}
