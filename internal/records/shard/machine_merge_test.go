package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestMergeExtendsNoPrivateEnvelopeWhileAVoterIsMissing(t *testing.T) {
	live, source := newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteA)
	detach := &Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}}
	live.commitCommand(detach)
	live.commitCommand(newLifecycleCommand(0, 0))
	source.commitCommand(detach)
	source.commitCommand(newLifecycleCommand(0, 0, 1))
	live.commitCommand(&Command{Recover: &Recover{Change: &crosssite.RecoveryChange{MirrorFloor: live.header.Protocol.MirrorFloor, RunId: 1}}})
	for index, trust := range []crosssite.Trust{crosssite.Trust_TRUST_PARTIAL, crosssite.Trust_TRUST_CONFIRMED} {
		live.commitCommand(&Command{Recover: &Recover{Change: &crosssite.RecoveryChange{MirrorFloor: live.header.Protocol.MirrorFloor, Trust: &trust}}})
		live.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(source.getFirstEnvelope().steps)})
		require.EqualValues(t, index+1, live.getFirstEnvelope().getVersion(), trust)
	}
}

func TestTakeoverWithAnEmptyMirrorVoidsOnlyStepsOfThatLog(t *testing.T) {
	for sourceHash, expected := range map[uint64]Finality{7: FinalityVoided, 8: FinalityTentative} {
		a, source := newMemoryPair()
		a.commitCommand(&Command{Reseed: &Reseed{PeerSources: &crosssite.Sources{}, InitialHash: 7}})
		protocol, floor := source.header.Protocol, a.header.Protocol.MirrorFloor
		protocol.LogPosition, protocol.ConfirmedPosition, protocol.PeerWatermark, source.header.LogHash = floor, floor, 1, sourceHash
		source.commitCommand(newLifecycleCommand(0, 1))
		a.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)

		copied := OpenReplicaCopy(source, source.options, nil)
		copied.SetTakeovers(a.describeShard(nil).Takeovers)
		require.Equal(t, expected, copied.ReadEnvelope(source.getFirstEnvelope().key).Chains[0].Finalities[1])
	}
}

func TestPeerRestoresACreateOnlyAfterTheOriginHasIngestedTheTakeover(t *testing.T) {
	source, _ := newMemoryPair()
	home := newMemoryMachine(ids.SiteB)
	home.header.Protocol.MirrorPosition = 1
	home.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	for index := range uint64(2) {
		home.commitMerge(&MergeRequest{
			Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(source.getFirstEnvelope().steps),
			IsUnknownAtOrigin: true, OriginMirrorPosition: home.header.Protocol.TakeoverPosition - 1 + index,
		})
		require.EqualValues(t, index, home.getFirstEnvelope().getVersion())
	}
}
