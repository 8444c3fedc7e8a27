package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestAdoptedCreateStopsWatchingTheMirror(t *testing.T) {
	l := newSitePair(t).groups[ids.SiteB].replicas[0].leader
	l.handleCall(mustDecode[Call](encodeWriteCall(newLifecycleAppend(0, 0))), false, func(*Reply) {})
	require.Len(t, l.operations.mirrorWatchers, 1)
	l.handleForwardResult(l.operations.all[0], &Result{NeedsRetry: true})
	require.Empty(t, l.operations.mirrorWatchers)
}

func TestCreateWithoutLeaseAsksThePeerOnlyForAnIdempotencyKey(t *testing.T) {
	for key, expectedQueuedCount := range map[string]int{"": 1, "key": 0} {
		l, create := newSitePair(t).groups[ids.SiteA].replicas[0].leader, newLifecycleAppend(0, 0)
		l.lease.expiry, create.Request.IdempotencyKey = l.now.Add(-leaseDuration), key
		l.handleCall(mustDecode[Call](encodeWriteCall(create)), false, func(*Reply) {})
		require.Len(t, l.operations.appendQueue, expectedQueuedCount, "idempotency key %q", key)
	}
}
