package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func newCreateCall(origin ids.Site) (*Call, ids.CreateKey) {
	create := newLifecycleAppend(0, 0)
	key := ids.EnvelopeKey(create.EnvelopeKey).WithOrigin(origin)
	create.EnvelopeKey, create.Request.IdempotencyKey = key[:], "key"
	return mustDecode[Call](encodeWriteCall(create)), key.GetCreateKey()
}

func TestKeyInDoubtIsCreatedAtSiteAOnceSiteBHasDeniedIt(t *testing.T) {
	for site := range ids.Site(2) {
		pair := newSitePair(t)
		call, key := newCreateCall(site.GetPeer())
		receipt := pair.submitCall(site, mustEncode(call))[0].Receipt
		require.True(t, receipt.GetIsTwoSite())
		require.EqualValues(t, ids.SiteA, receipt.Origin)
		require.True(t, pair.groups[ids.SiteB].replicas[0].machine.isDenied(key))
		require.Empty(t, pair.groups[site].replicas[0].leader.forwarder.mirrorWatchers)
	}
}

// The first attempt may leave its socket only after the lookup, when the link is cut.
func TestLookupBarsTheKeyAtASiteThatThenLosesItsPeer(t *testing.T) {
	for site := range ids.Site(2) {
		for isLookedUp, expectedQueuedCount := range map[bool]int{true: 0, false: 1} {
			pair := newSitePair(t)
			replica := pair.groups[site].replicas[0]
			if lookup, _ := newCreateCall(site.GetPeer()); isLookedUp {
				lookup.Operations.Operations[0].Kind = OperationKind_OPERATION_KIND_FIND_CREATE
				pair.groups[site].postEvent(func() { replica.leader.operations.startOperations(lookup.Operations, true, func(*Reply) {}) })
				pair.runEvents()
			}
			replica.leader.lease.expiry, replica.leader.peer.isAbsent = time.Time{}, true
			call, _ := newCreateCall(site)
			replica.leader.handleCall(call, false, func(*Reply) {})
			require.Len(t, replica.leader.operations.appendQueue, expectedQueuedCount)
		}
	}
}
