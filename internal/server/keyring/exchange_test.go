package keyring

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestFetchRepeatsACallThatWasDropped(t *testing.T) {
	ring, network := newFixture(t).newRing(), transporttest.NewNetwork(t)
	var callCount atomic.Int64
	network.StartTransport(ids.NewNodeID(ids.SiteB, 1)).Handle(methodGetDigest, transport.ScopeCluster, func(request *transport.Request) {
		if callCount.Add(1) > 1 {
			request.Reply(ring.current.Load().digest[:])
		}
	})
	exchanger := StartExchanger(ring, ExchangeOptions{
		Transport: network.StartTransport(ids.NewNodeID(ids.SiteA, 1)), IsUp: func(ids.NodeID) bool { return true }, IsPeerSiteGone: func() bool { return false },
		GetNodes: func(site ids.Site) []ids.NodeID { return []ids.NodeID{ids.NewNodeID(site, 1)} },
	})
	defer exchanger.Close()
	exchanger.FetchChanges()
	require.Greater(t, callCount.Load(), int64(1))
}
