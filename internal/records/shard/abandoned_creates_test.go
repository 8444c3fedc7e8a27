package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// newLeaderAfterTakeover returns the leader of site b, whose peer answers and has not ingested its Takeover.
func newLeaderAfterTakeover(t *testing.T) *leader {
	l := newSitePair(t).groups[ids.SiteB].replicas[0].leader
	l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_DETACH)
	l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	return l
}

func TestAbandonedCreatesAreBypassed(t *testing.T) {
	l := newLeaderAfterTakeover(t)
	require.True(t, l.machine.newConfirmation().VoidsCreates)
	call, _ := newCreateCall(ids.SiteA)
	l.handleCall(call, false, func(*Reply) {})
	require.True(t, len(l.operations.appendQueue) == 0, "the lookup precedes the denial")
}

func TestKeyInDoubtIsDeniedIfItsLookupGetsNoAnswer(t *testing.T) {
	l := newLeaderAfterTakeover(t)
	call, _ := newCreateCall(ids.SiteA)
	l.handleCall(call, false, func(*Reply) {})
	require.Len(t, l.forwarder.forwardQueue, 1)
	l.peer.markPeerAbsent()
	l.operations.restartOperationsIfNeeded()
	require.Len(t, l.operations.appendQueue, 1)
	require.True(t, l.operations.appendQueue[0].isDenial)
}
