package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/records/crosssite"
)

func TestComparisonFindsEachKindOfForgottenState(t *testing.T) {
	p := newKeyedMachine(t, newSealKey("key"))
	p.applyCommand(&Command{Appends: []*Append{newLifecycleAppend(0, 0)}})
	restartHash := p.machine.header.LogHash
	p.applyCommand(&Command{ConfirmedPosition: 1, Recover: &Recover{Change: &crosssite.RecoveryChange{RunId: 1}}})
	// Position 2 exists again, but this run has not sent it.
	p.applyCommand(&Command{Appends: []*Append{newLifecycleAppend(1, 0)}})

	require.Empty(t, p.machine.findForgottenState(&Header{Protocol: &crosssite.State{MirrorPosition: 1}, MirrorHash: restartHash}))
	require.Empty(t, p.machine.findForgottenState(&Header{Protocol: &crosssite.State{}}), "the peer is the site that has forgotten")
	for name, peer := range map[string]*Header{
		"entry":        {Protocol: &crosssite.State{MirrorPosition: 2}, MirrorHash: p.machine.header.LogHash},
		"express copy": {Protocol: &crosssite.State{MirrorPosition: 1}, MirrorHash: restartHash, ExpressPosition: 2},
		"confirmation": {Protocol: &crosssite.State{MirrorPosition: 1, ConfirmedPosition: 1}, MirrorHash: restartHash},
		"trimmed hash": {Protocol: &crosssite.State{MirrorPosition: 1}, MirrorHash: restartHash + 1},
	} {
		require.NotEmpty(t, p.machine.findForgottenState(peer), name)
	}
}

func TestOldCopyForgetsItsTakeoverWhenThePeerIsReplaced(t *testing.T) {
	for runID, expectedCount := range map[uint64]int{0: 1, 7: 0} {
		_, survivor := newMemoryPair()
		survivor.header.ClusterVersion, survivor.header.MirrorHash = uint32(clusterversion.ExtendedRules), 1
		survivor.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
		survivor.commitCommand(&Command{Transition: &Transition{
			MarkerKind: crosssite.MarkerKind_MARKER_KIND_TAKEOVER, GrantDetachNumber: survivor.header.Protocol.DetachNumber, GrantAllowsTakeover: true,
		}})
		survivor.commitCommand(&Command{Recover: &Recover{Change: &crosssite.RecoveryChange{RunId: runID}}})
		survivor.commitCommand(&Command{Reseed: &Reseed{ExpectedClosed: survivor.header.Protocol.Closed}})
		require.Len(t, survivor.describeShard(nil).Takeovers, expectedCount, "run %d", runID)
	}
}
