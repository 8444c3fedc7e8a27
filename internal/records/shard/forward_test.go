package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// The peer may have created the row under its own origin, before another request took the key at this site.
func TestAmbiguousBulkRowIsNotRejectedForItsKey(t *testing.T) {
	for isAmbiguous, expectedCode := range map[bool]problem.Code{false: problem.IdempotencyKeyReused, true: problem.Unavailable} {
		pair, row := newSitePair(t), newLifecycleAppend(0, 0)
		row.Request.IsBulk = true
		require.NotNil(t, pair.submitCall(ids.SiteA, encodeWriteCall(row))[0].Receipt)
		row.Request.Fingerprint = row.Request.RequestId
		call := mustDecode[Call](encodeWriteCall(row))
		call.Operations.Operations[0].IsAmbiguous = isAmbiguous
		require.Equal(t, string(expectedCode), pair.submitCall(ids.SiteB, mustEncode(call))[0].Problem.GetCode())
	}
}

func TestOnlyANewBulkRowCrossesTheLink(t *testing.T) {
	pair, row := newSitePair(t), newLifecycleAppend(0, 0)
	row.Request.IsBulk = true
	for _, isNew := range []bool{true, false} {
		result := pair.submitCall(ids.SiteA, encodeWriteCall(row))[0]
		require.True(t, result.Receipt.GetIsTwoSite())
		require.Equal(t, isNew, result.HasCrossedLink)
	}
}

func TestCreateWithoutLeaseAsksThePeerOnlyForAnIdempotencyKey(t *testing.T) {
	for key, expectedQueuedCount := range map[string]int{"": 1, "key": 0} {
		l, create := newSitePair(t).groups[ids.SiteA].replicas[0].leader, newLifecycleAppend(0, 0)
		l.lease.expiry, create.Request.IdempotencyKey = l.now.Add(-leaseDuration), key
		l.handleCall(mustDecode[Call](encodeWriteCall(create)), false, func(*Reply) {})
		require.Len(t, l.operations.appendQueue, expectedQueuedCount, "idempotency key %q", key)
	}
}

func TestFormerLeaderAwaitsTheRejectionOfAForwardedAction(t *testing.T) {
	pair := newSitePair(t)
	pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, 0)))
	replica, action := pair.groups[ids.SiteB].replicas[0], newLifecycleAppend(0, 1)
	action.Request.ExpectedVersion = new(uint64(2))
	var results []*Result
	replica.HandleCall(decodeCall(encodeWriteCall(action)), false, func(reply *Reply) { results = reply.Results })
	replica.Flush()
	replica.SetLeader(false)
	require.Empty(t, results)
	pair.runEvents()
	require.Len(t, results, 1)
	require.True(t, results[0].NeedsRetry)
	require.False(t, results[0].IsAmbiguous)
}

func TestForwardedActionIsAmbiguousUnlessThePeerRulesItOut(t *testing.T) {
	for name, test := range map[string]struct {
		result      *Result
		isAmbiguous bool
	}{
		"lost reply":      {nil, true},
		"receipt":         {&Result{Receipt: &Receipt{}}, true},
		"timeout":         {&Result{Problem: &Problem{Code: string(problem.Unavailable)}}, true},
		"ambiguous retry": {&Result{NeedsRetry: true, IsAmbiguous: true}, true},
		"retry":           {&Result{NeedsRetry: true}, false},
		"rejection":       {&Result{Problem: &Problem{Code: string(problem.VersionConflict)}}, false},
	} {
		o := &operation{Operation: &Operation{Kind: OperationKind_OPERATION_KIND_WRITE, Request: newLifecycleAppend(0, 1).Request}, isAtPeer: true}
		o.endForwarding(test.result)
		require.Equal(t, test.isAmbiguous, o.isAmbiguous, name)
	}
}

func TestAbortedActionIsAmbiguousOnlyIfItWasProposed(t *testing.T) {
	for expectedVersion, isAmbiguous := range map[uint64]bool{1: true, 2: false} {
		pair := newSitePair(t)
		pair.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, 0)))
		replica, action := pair.groups[ids.SiteA].replicas[0], newLifecycleAppend(0, 1)
		// Without a lease the rejection waits for the peer.
		replica.leader.lease.expiry, action.Request.ExpectedVersion = time.Time{}, &expectedVersion
		var results []*Result
		replica.HandleCall(decodeCall(encodeWriteCall(action)), false, func(reply *Reply) { results = reply.Results })
		replica.SetLeader(false)
		require.True(t, results[0].NeedsRetry)
		require.Equal(t, isAmbiguous, results[0].IsAmbiguous, "expected_version %d", expectedVersion)
	}
}
