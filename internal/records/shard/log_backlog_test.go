package shard

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
)

// distantGroup is site a of a pair. Its calls to the peer take until the next runRoundTrip.
type distantGroup struct {
	*instantGroup
	leader        *leader
	isPeerGone    bool
	pendingCalls  []func()
	inFlightBytes int
}

func newDistantGroup(t *testing.T) *distantGroup {
	group := &distantGroup{instantGroup: newSitePair(t).groups[ids.SiteA]}
	group.leader = group.replicas[0].leader
	group.leader.environment = group
	return group
}

func (g *distantGroup) IsPeerSiteGone() bool { return g.isPeerGone }

func (*distantGroup) RequestGrant(failover.GrantRequest, func(failover.Grant)) {}

func (*instantGroup) DrainFiles([]ids.FileInfo, storeapi.Bases, func([]storeapi.DrainFailure)) {}

func (g *distantGroup) CallPeer(call *Call, timeout time.Duration, done func(*Reply, error)) {
	g.inFlightBytes += call.SizeVT()
	g.pendingCalls = append(g.pendingCalls, func() { g.instantGroup.CallPeer(call, timeout, done) })
}

func (g *distantGroup) runRoundTrips(count int) {
	for range count {
		time.Sleep(30 * time.Millisecond)
		g.pair.events, g.pendingCalls, g.inFlightBytes = g.pendingCalls, nil, 0
		g.postEvent(func() {})
		g.pair.runEvents()
	}
}

// startCreate returns a function that reports whether the create has its receipt.
func (g *distantGroup) startCreate(index int, title string) (hasReceipt func() bool) {
	create, isAnswered := newLifecycleAppend(index, 0), false
	create.Request.Title, create.Request.IdempotencyKey = title, "key"
	g.postEvent(func() {
		g.leader.handleCall(decodeCall(encodeWriteCall(create)), false, func(reply *Reply) { isAnswered = reply.Results[0].Receipt != nil })
	})
	g.pair.runEvents()
	return func() bool { return isAnswered }
}

func TestBacklogOfFewLargeRecordsIsPaced(t *testing.T) {
	const recordCount, recordSize = 50, 40_000
	synctest.Test(t, func(t *testing.T) {
		group := newDistantGroup(t)
		group.isPeerGone = true
		group.runRoundTrips(30)
		for index := range recordCount {
			require.True(t, group.startCreate(index, strings.Repeat("x", recordSize))())
		}
		group.isPeerGone = false
		for range 2 * recordCount {
			group.runRoundTrips(1)
			require.Less(t, group.inFlightBytes, recordCount/5*recordSize)
		}
		require.False(t, group.leader.protocol.IsDetached)
	})
}

func TestCreateInAnUnusedShardOfAnActiveNodeTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := newDistantGroup(t)
		options := &group.leader.machine.options
		options.LeaseIdleTimeout, options.IsNodeActive = time.Second, func() bool { return true }
		group.runRoundTrips(100)
		hasReceipt := group.startCreate(0, "title")
		group.runRoundTrips(1)
		require.True(t, hasReceipt())
	})
}
