package clustertime

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

func listNodes(site ids.Site) []ids.NodeID {
	return []ids.NodeID{ids.NewNodeID(site, 1), ids.NewNodeID(site, 2), ids.NewNodeID(site, 3)}
}

// The peer site answers after the majority of this site and the witness, which ends a normal round.
func TestLateRepliesDisputeTheTimeOfASiteAndTheWitness(t *testing.T) {
	const replyDelay = 50 * time.Millisecond
	network := transporttest.NewNetwork(t)
	var peerOffset atomic.Int64
	for _, node := range listNodes(ids.SiteB) {
		network.StartTransport(node).Handle(methodReadClock, transport.ScopeCluster, func(request *transport.Request) {
			time.Sleep(replyDelay)
			now, offset := clock.ReadClocks(), time.Duration(peerOffset.Load())
			report := clockReport{processID: 1, wall: newExactSample(now.Wall + offset), uptime: newExactSample(now.Monotonic + offset)}
			request.Reply(report.encodeReply())
		})
	}
	for _, node := range append(listNodes(ids.SiteA)[1:], ids.Witness) {
		ServeWallClock(network.StartTransport(node))
	}
	endpoint := network.StartTransport(listNodes(ids.SiteA)[0])
	require.NoError(t, endpoint.GetClusterVersion().RaiseVersion(clusterversion.Current))
	clock := New(Options{Transport: endpoint, GetNodes: listNodes, IsUp: func(ids.NodeID) bool { return true }})
	runRoundsUntil := func(isTrue func() bool) {
		t.Helper()
		require.Eventually(t, func() bool { clock.runRound(); return isTrue() }, 20*time.Second, 2*replyDelay)
	}
	runRoundsUntil(func() bool {
		clock.mutex.Lock()
		defer clock.mutex.Unlock()
		return len(clock.suspensions.baselines) == 2*clocksPerSite+1
	})
	peerOffset.Store(int64(time.Hour))
	runRoundsUntil(func() bool { return clock.latest.Load().disputedLead > 0 })
	_, isCertain := clock.ReadTime()
	require.False(t, isCertain)
	peerOffset.Store(0)
	runRoundsUntil(func() bool {
		agreed, isCertain := clock.ReadTime()
		return isCertain && time.Until(agreed).Abs() < time.Minute
	})
}

func TestComparisonIsRequestedForEveryFutureDeadline(t *testing.T) {
	clock := New(Options{Transport: transporttest.NewNetwork(t).StartTransport(ids.Witness)})
	require.Nil(t, clock.RequestComparison(time.Now().Add(-time.Minute), nil))
	require.NotNil(t, clock.RequestComparison(time.Now().Add(year), nil))
}

func TestRoundDoesNotWaitForNodesThatAreDown(t *testing.T) {
	network, upNodes := transporttest.NewNetwork(t), listNodes(ids.SiteA)[:2]
	for _, node := range append(listNodes(ids.SiteB), ids.NewNodeID(ids.SiteA, 3)) {
		network.StartTransport(node).Handle(methodReadClock, transport.ScopeCluster, func(*transport.Request) {})
	}
	ServeWallClock(network.StartTransport(upNodes[1]))
	ServeWallClock(network.StartTransport(ids.Witness))
	clock := New(Options{Transport: network.StartTransport(upNodes[0]), GetNodes: listNodes, IsUp: func(node ids.NodeID) bool { return slices.Contains(upNodes, node) }})
	require.Eventually(t, func() bool {
		startTime := time.Now()
		clock.runRound()
		return time.Since(startTime) < roundTimeout/2 && clock.latest.Load() != nil
	}, 20*time.Second, retryInterval)
}
