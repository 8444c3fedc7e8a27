package clustertime

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
	"serafin.example/store/internal/transport/transporttest"
)

func TestRoundDoesNotWaitForNodesThatAreDown(t *testing.T) {
	listNodes := func(site ids.Site) []ids.NodeID {
		return []ids.NodeID{ids.NewNodeID(site, 1), ids.NewNodeID(site, 2), ids.NewNodeID(site, 3)}
	}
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
