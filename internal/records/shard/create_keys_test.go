package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func newCreateCall(origin ids.Site) (*Call, ids.CreateKey) {
	create := newLifecycleAppend(0, 0)
	key := ids.EnvelopeKey(create.EnvelopeKey).WithOrigin(origin)
	create.EnvelopeKey, create.Request.IdempotencyKey = key[:], "key"
	return mustDecode[Call](encodeWriteCall(create)), key.GetCreateKey()
}

func TestKeyInDoubtIsDeniedAndCreatedAtTheOtherSite(t *testing.T) {
	for site := range ids.Site(2) {
		pair := newSitePair(t)
		call, key := newCreateCall(site.GetPeer())
		receipt := pair.submitCall(site, mustEncode(call))[0].Receipt
		require.True(t, receipt.GetIsTwoSite())
		require.EqualValues(t, site.GetPeer(), receipt.Origin)
		require.True(t, pair.groups[site].replicas[0].machine.isDenied(key))
		require.False(t, pair.groups[site.GetPeer()].replicas[0].machine.isDenied(key))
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
				pair.groups[site].postEvent(func() {
					replica.leader.operations.startOperations(lookup.Operations, callerEvidence{isForwarded: true}, func(*Reply) {})
				})
				pair.runEvents()
			}
			replica.leader.lease.expiry, replica.leader.peer.isAbsent = time.Time{}, true
			call, _ := newCreateCall(site)
			replica.leader.handleCall(call, false, func(*Reply) {})
			require.Len(t, replica.leader.operations.appendQueue, expectedQueuedCount)
		}
	}
}

func TestOnlyATakeoverThatVoidsCreatesFreesAKeyInDoubt(t *testing.T) {
	const detach, takeover, resync = crosssite.MarkerKind_MARKER_KIND_DETACH, crosssite.MarkerKind_MARKER_KIND_TAKEOVER, crosssite.MarkerKind_MARKER_KIND_RESYNC
	for name, test := range map[string]struct {
		markers            []crosssite.MarkerKind
		isDoubtful, isFree bool
	}{
		"no takeover":                   {[]crosssite.MarkerKind{detach}, false, false},
		"takeover":                      {[]crosssite.MarkerKind{detach, takeover}, false, true},
		"doubtful takeover":             {[]crosssite.MarkerKind{detach, takeover}, true, false},
		"takeover in an earlier outage": {[]crosssite.MarkerKind{detach, takeover, resync, detach}, false, false},
	} {
		l := newSitePair(t).groups[ids.SiteA].replicas[0].leader
		if test.isDoubtful {
			l.protocol.Recovery = &crosssite.Recovery{CompleteMirrorPosition: 1}
		}
		for _, kind := range test.markers {
			l.protocol.AppendMarker(kind)
		}
		l.peer.isAbsent, l.peer.goneTime = true, l.now
		call, _ := newCreateCall(ids.SiteB)
		l.handleCall(call, false, func(*Reply) {})
		require.Equal(t, test.isFree, !l.operations.appendQueue[0].isDenial, name)
	}
}

// The peer may have appended the key under a lease from before the Detach.
func TestDetachedSiteAsksForAKeyDespiteItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newSitePair(t).groups[ids.SiteB].replicas[0].leader
		l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_DETACH)
		require.True(t, l.lease.hasUnexpiredLease())
		call, _ := newCreateCall(ids.SiteB)
		l.handleCall(call, false, func(*Reply) {})
		require.Empty(t, l.operations.appendQueue)
		require.Len(t, l.forwarder.forwardQueue, 1)
	})
}

func encodeFirstRowLookup(origin ids.Site) []byte {
	call, _ := newCreateCall(origin)
	call.Operations.Operations[0].Kind = OperationKind_OPERATION_KIND_FIND_CREATE
	return mustEncode(call)
}

func TestBulkSendCannotOmitAFirstRowThatBothSitesLack(t *testing.T) {
	for site := range ids.Site(2) {
		pair := newSitePair(t)
		require.ErrorContains(t, pair.submitCall(site, encodeFirstRowLookup(site))[0].GetError(), "omits row 0")
		require.ErrorContains(t, pair.submitCall(site, encodeFirstRowLookup(site.GetPeer()))[0].GetError(), "omits row 0")
		call, _ := newCreateCall(site)
		require.NotNil(t, pair.submitCall(site, mustEncode(call))[0].Receipt)
		require.NotNil(t, pair.submitCall(site, encodeFirstRowLookup(site))[0].Receipt)
	}
}

func TestIsolatedSiteCannotOmitAMissingFirstRow(t *testing.T) {
	pair := newSitePair(t)
	pair.groups[ids.SiteA].isPeerGone = true
	pair.groups[ids.SiteA].postEvent(func() {})
	pair.runEvents()
	require.ErrorContains(t, pair.submitCall(ids.SiteA, encodeFirstRowLookup(ids.SiteA))[0].GetError(), "may have an envelope")
	require.ErrorContains(t, pair.submitCall(ids.SiteA, encodeFirstRowLookup(ids.SiteB))[0].GetError(), "may have an envelope")
}
