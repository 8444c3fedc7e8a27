package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// newLeaderAfterTakeover returns the leader of site b, whose peer answers and has not ingested its Takeover.
func newLeaderAfterTakeover(t *testing.T, version clusterversion.Version) *leader {
	l := newSitePair(t).groups[ids.SiteB].replicas[0].leader
	l.machine.header.ClusterVersion = uint32(version)
	l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_DETACH)
	l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	return l
}

func TestAbandonedCreatesAreBypassedFromClusterVersion4(t *testing.T) {
	for version, isActive := range map[clusterversion.Version]bool{clusterversion.RevisedRules: false, clusterversion.FinalRules: true} {
		l := newLeaderAfterTakeover(t, version)
		require.Equal(t, isActive, l.machine.newConfirmation().VoidsCreates)
		call, _ := newCreateCall(ids.SiteA)
		l.handleCall(call, false, func(*Reply) {})
		require.Equal(t, isActive, len(l.operations.appendQueue) == 0, "the lookup precedes the denial")
	}
}

func TestKeyInDoubtIsDeniedIfItsLookupGetsNoAnswer(t *testing.T) {
	l := newLeaderAfterTakeover(t, clusterversion.FinalRules)
	call, _ := newCreateCall(ids.SiteA)
	l.handleCall(call, false, func(*Reply) {})
	require.Len(t, l.forwarder.forwardQueue, 1)
	l.peer.markPeerAbsent()
	l.operations.restartOperationsIfNeeded()
	require.Len(t, l.operations.appendQueue, 1)
	require.True(t, l.operations.appendQueue[0].isDenial)
}
