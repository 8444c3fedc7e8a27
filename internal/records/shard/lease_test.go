package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// restoredGroup has had a cold start. Its peer issues a lease, and has one entry that the mirror lacks.
type restoredGroup struct {
	*instantGroup
	peer *leader
}

func (*restoredGroup) GetRestartEpoch() uint64 { return 1 }

func (g *restoredGroup) CallPeer(_ *Call, _ time.Duration, done func(*Reply, error)) {
	report := g.peer.peer.newReport()
	report.Confirmation.LogPosition++
	done(&Reply{HasLease: true, Report: report}, nil)
}

func TestLeaseAfterAColdStartWaitsForThePeersLog(t *testing.T) {
	pair := newSitePair(t)
	restored := pair.groups[ids.SiteA].replicas[0].leader
	restored.environment = &restoredGroup{pair.groups[ids.SiteA], pair.groups[ids.SiteB].replicas[0].leader}
	restored.lease.requestProbe()
	restored.lease.sendProbe()
	require.False(t, restored.lease.hasLeaseAfter(0))

	restored.protocol.MirrorPosition++
	require.True(t, restored.lease.hasLeaseAfter(0))
}

// startOperation returns a function that returns the result, or nil while there is none.
func (g *distantGroup) startOperation(requested *Operation) (getResult func() *Result) {
	var result *Result
	call := &Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{requested}}}
	g.postEvent(func() { g.leader.handleCall(call, false, func(reply *Reply) { result = reply.Results[0] }) })
	g.pair.runEvents()
	return func() *Result { return result }
}

func newGroupWithEnvelope(t *testing.T) *distantGroup {
	group := newDistantGroup(t)
	group.leader.lease.requestProbe() // Measures the round trip.
	hasReceipt := group.startCreate(0, "title")
	group.runRoundTrips(2)
	require.True(t, hasReceipt())
	require.True(t, group.leader.lease.hasUnexpiredLease())
	return group
}

func TestAnswerWaitsForAProbeThatFollowsItsRequest(t *testing.T) {
	action, create, tenant := newLifecycleAppend(0, 1), newLifecycleAppend(1, 0), ids.Tenant{}
	action.Request.ExpectedVersion, create.Request.IdempotencyKey = new(uint64(9)), "key"
	unknownKey := ids.EnvelopeKey(create.EnvelopeKey).WithOrigin(ids.SiteB)
	for name, requested := range map[string]*Operation{
		"read":             {Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: action.EnvelopeKey},
		"unknown envelope": {Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: unknownKey[:]},
		"version conflict": {Kind: OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: action.EnvelopeKey, Request: action.Request},
		"refused purge":    {Kind: OperationKind_OPERATION_KIND_PURGE, EnvelopeKey: action.EnvelopeKey},
		"missing file":     {Kind: OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: create.EnvelopeKey, Request: create.Request, MissingFileHash: []byte{1}},
		"end of the feed":  {Kind: OperationKind_OPERATION_KIND_FIND_FEED_END, EnvelopeKey: action.EnvelopeKey},
		"list": {Kind: OperationKind_OPERATION_KIND_LIST, ListQuery: &ListQuery{
			Tenant: tenant[:], Term: new(envelope.Term)[:], Limit: 1, AfterPosition: new(ListPosition)[:], BeforePosition: new(ListPosition)[:],
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group := newGroupWithEnvelope(t)
				group.leader.lease.requestProbe()
				group.leader.lease.sendProbe()
				getResult := group.startOperation(requested)
				require.Len(t, group.pendingCalls, 1)
				group.runRoundTrips(1)
				require.Nil(t, getResult(), "a probe from before the request has answered it")
				group.runRoundTrips(1)
				require.NotNil(t, getResult())
			})
		})
	}
}

func TestConcurrentReadsShareAProbeAndAwaitNoEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newGroupWithEnvelope(t)
		var resultGetters []func() *Result
		for range 100 {
			resultGetters = append(resultGetters, group.startOperation(&Operation{Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: newLifecycleAppend(0, 1).EnvelopeKey}))
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(10 * time.Millisecond)
		group.replicas[0].Flush()
		require.LessOrEqual(t, len(group.pendingCalls), maxProbesInFlight)
		group.runRoundTrips(1)
		for _, getResult := range resultGetters {
			require.NotNil(t, getResult().GetRecord())
		}
	})
}
