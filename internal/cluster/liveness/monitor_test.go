package liveness_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	waitTimeout  = 15 * time.Second
	pollInterval = 5 * time.Millisecond
)

var (
	a1, a2, a3 = ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3)
	b1, b2, b3 = ids.NewNodeID(ids.SiteB, 1), ids.NewNodeID(ids.SiteB, 2), ids.NewNodeID(ids.SiteB, 3)
	sites      = [2][]ids.NodeID{{a1, a2, a3}, {b1, b2, b3}}
)

type testCluster struct {
	t          *testing.T
	network    *transporttest.Network
	transports map[ids.NodeID]*transport.Transport
	monitors   map[ids.NodeID]*liveness.Monitor
}

func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{t, transporttest.NewNetwork(t), map[ids.NodeID]*transport.Transport{}, map[ids.NodeID]*liveness.Monitor{}}
	for _, site := range sites {
		for _, node := range site {
			c.startNode(node).SetReady()
		}
	}
	for _, site := range sites {
		for _, node := range site {
			c.waitForLiveness(node, true, a1, a2, a3, b1, b2, b3)
		}
	}
	return c
}

func (c *testCluster) startNode(node ids.NodeID) *liveness.Monitor {
	c.transports[node] = c.network.StartTransport(node)
	c.monitors[node] = liveness.New(liveness.Options{
		Transport: c.transports[node], SiteNodes: sites[node.GetSite()], PeerNodes: sites[node.GetSite().GetPeer()],
	})
	c.t.Cleanup(c.monitors[node].Close)
	return c.monitors[node]
}

func (c *testCluster) stopNode(node ids.NodeID) {
	c.monitors[node].Close()
	require.NoError(c.t, c.transports[node].Close())
}

func (c *testCluster) waitForLiveness(node ids.NodeID, isUp bool, observers ...ids.NodeID) {
	c.t.Helper()
	for _, observer := range observers {
		monitor := c.monitors[observer]
		require.Eventually(c.t, func() bool { return monitor.IsUp(node) == isUp }, waitTimeout, pollInterval, "IsUp(%s) at %s", node, observer)
	}
}

func (c *testCluster) waitForVerdict(isGone bool, observers ...ids.NodeID) {
	c.t.Helper()
	for _, observer := range observers {
		monitor := c.monitors[observer]
		require.Eventually(c.t, func() bool { return monitor.IsPeerSiteGone() == isGone }, waitTimeout, pollInterval, "verdict at %s", observer)
	}
}

func TestRestartedNodeIsDownUntilReady(t *testing.T) {
	c := startCluster(t)
	var changeCount atomic.Int32
	c.monitors[a1].Subscribe(func() { changeCount.Add(1) })
	c.stopNode(a3)
	c.waitForLiveness(a3, false, a1, a2, b1, b2, b3)
	require.Eventually(t, func() bool { return changeCount.Load() > 0 }, waitTimeout, pollInterval)
	restarted := c.startNode(a3)
	require.Never(t, func() bool { return restarted.IsUp(a3) || c.monitors[a1].IsUp(a3) || c.monitors[b1].IsUp(a3) }, time.Second, pollInterval)
	restarted.SetReady()
	c.waitForLiveness(a3, true, a1, a2, a3, b1, b2, b3)
}

func TestReportedSilentNodeIsDownUntilItAnswers(t *testing.T) {
	c := startCluster(t)
	c.network.SetStalled(b2, true)
	require.Eventually(t, func() bool {
		c.monitors[a1].ReportFailure(b2)
		return !c.monitors[a1].IsUp(b2)
	}, waitTimeout, pollInterval)
	require.Never(t, func() bool { return c.monitors[a1].IsUp(b2) || c.monitors[a1].IsPeerSiteGone() }, 2*time.Second, pollInterval)
	c.network.SetStalled(b2, false)
	c.waitForLiveness(b2, true, a1, a2, a3, b1, b3)
}

// Site b keeps sending its own heartbeats while it answers none.
func TestOnlyRepliesPreventVerdict(t *testing.T) {
	c := startCluster(t)
	c.stopNode(a3)
	for _, isStalled := range []bool{true, false} {
		for _, node := range sites[ids.SiteB] {
			c.network.SetStalled(node, isStalled)
		}
		c.waitForVerdict(isStalled, a1, a2)
	}
}

// The stall also cuts the nodes of site b from each other, so they cannot count their votes.
func TestSiteWithoutOutboundConnectionsFailsHeartbeats(t *testing.T) {
	c := startCluster(t)
	for _, isStalled := range []bool{true, false} {
		for _, node := range sites[ids.SiteB] {
			c.network.SetStalled(node, isStalled)
		}
		c.waitForVerdict(isStalled, a1, a2, a3)
		for _, node := range sites[ids.SiteA] {
			c.waitForLiveness(node, !isStalled, b1, b2, b3)
		}
	}
}

// Site b fails site a's heartbeats and sends its own. If site a failed those, neither verdict could end.
func TestRefusedHeartbeatsProveOutboundConnections(t *testing.T) {
	c := startCluster(t)
	for _, node := range sites[ids.SiteB] {
		c.monitors[node].SetCutFromSite(true)
	}
	c.waitForVerdict(true, a1, a2, a3)
	// The sleep exceeds inboundOnlyTicks plus the time of a verdict.
	time.Sleep(6 * time.Second)
	c.waitForVerdict(false, b1, b2, b3)
}

func TestNodeThatReceivesOnlySmallFramesIsDown(t *testing.T) {
	t.Parallel()
	const maxFrameSize = 1500
	network := transporttest.NewNetwork(t)
	network.StartTransport(a2).Handle(transport.MethodLivenessHeartbeat, transport.ScopeCluster, func(request *transport.Request) {
		if len(request.Payload) < maxFrameSize {
			request.Reply(nil)
		}
	})
	monitor := liveness.New(liveness.Options{Transport: network.StartTransport(a1), SiteNodes: []ids.NodeID{a1, a2}})
	t.Cleanup(monitor.Close)
	require.Eventually(t, func() bool { return !monitor.IsUp(a2) }, waitTimeout, pollInterval)
}

func TestNodeThatReceivesNoLargeRepliesIsIsolated(t *testing.T) {
	c := startCluster(t)
	for _, isDropped := range []bool{true, false} {
		c.network.SetLargeRepliesDropped(isDropped)
		require.Eventually(t, func() bool { return c.monitors[a1].IsIsolated() == isDropped }, waitTimeout, pollInterval)
	}
}

func startSingleNodeSite(t *testing.T, endpoint *transport.Transport, peer ids.NodeID) *liveness.Monitor {
	monitor := liveness.New(liveness.Options{Transport: endpoint, PeerNodes: []ids.NodeID{peer}})
	t.Cleanup(monitor.Close)
	monitor.SetReady()
	return monitor
}

// As on a congested link, some connections stall while others deliver large frames in the same direction.
func TestStalledDataConnectionGivesNoVerdictWhileLargeFramesArrive(t *testing.T) {
	t.Parallel()
	const method = transport.MethodShardCall
	network, payload := transporttest.NewNetwork(t), make([]byte, transport.LargePayloadSize)
	caller, callee := network.StartTransport(a1), network.StartTransport(b1)
	callee.Handle(method, transport.ScopeCluster, func(request *transport.Request) {
		request.Reply(payload)
		_ = callee.Send(a1, transport.ChannelRecord, method, payload) // The next call repeats it.
	})
	startSingleNodeSite(t, callee, a1)
	monitor := startSingleNodeSite(t, caller, b1)
	network.SetLargeRepliesDropped(true)
	require.Never(t, func() bool {
		caller.StartCall(b1, transport.ChannelRecord, method, time.Second, func([]byte, error) {})
		return monitor.IsPeerSiteGone()
	}, waitTimeout, 100*time.Millisecond)
}

func TestStalledDataConnectionRevealsMTUBlackHole(t *testing.T) {
	t.Parallel()
	const method = transport.MethodShardCall
	network := transporttest.NewNetwork(t)
	caller, callee := network.StartTransport(a1), network.StartTransport(b1)
	callee.Handle(method, transport.ScopeCluster, func(request *transport.Request) { request.Reply(make([]byte, 10_000)) })
	startSingleNodeSite(t, callee, a1)
	monitor := startSingleNodeSite(t, caller, b1)
	for _, isDropped := range []bool{true, false} {
		network.SetLargeRepliesDropped(isDropped)
		require.Eventually(t, func() bool {
			caller.StartCall(b1, transport.ChannelRecord, method, time.Second, func([]byte, error) {})
			return monitor.IsPeerSiteGone() == isDropped
		}, 3*waitTimeout, 100*time.Millisecond)
	}
}

func TestFencedSiteIsGone(t *testing.T) {
	c := startCluster(t)
	for _, isIsolated := range []bool{true, false} {
		for _, node := range sites[ids.SiteB] {
			c.transports[node].SetIsolated(isIsolated)
		}
		c.waitForVerdict(isIsolated, a1, a2, a3)
	}
}

func TestReturnOfPeerNodeResetsDataConnections(t *testing.T) {
	c := startCluster(t)
	const method = transport.MethodShardCall
	arrived := make(chan struct{})
	c.transports[b1].Handle(method, transport.ScopeCluster, func(*transport.Request) { close(arrived) })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	results := make(chan error, 1)
	go func() {
		_, err := c.transports[a1].Call(ctx, b1, transport.ChannelRecord, method)
		results <- err
	}()
	<-arrived
	// Isolation leaves the connections open and their keep-alives flowing.
	for _, isIsolated := range []bool{true, false} {
		for _, node := range sites[ids.SiteB] {
			c.transports[node].SetIsolated(isIsolated)
		}
		c.waitForVerdict(isIsolated, a1)
		time.Sleep(500 * time.Millisecond)
	}
	require.ErrorIs(t, <-results, transport.ErrConnectionLost)
}

func TestVerdictCountsOnlyCurrentMembers(t *testing.T) {
	c := startCluster(t)
	b4, b5 := ids.NewNodeID(ids.SiteB, 4), ids.NewNodeID(ids.SiteB, 5)
	members := [2][]ids.NodeID{sites[ids.SiteA], {b3, b4, b5}}
	c.startNode(b4).SetReady()
	c.startNode(b5).SetReady()
	for node, monitor := range c.monitors {
		monitor.SetNodes(members[node.GetSite()], members[node.GetSite().GetPeer()])
	}
	c.waitForLiveness(b1, false, a1, b3)
	for _, node := range []ids.NodeID{b1, b2, b3} {
		c.stopNode(node)
	}
	c.monitors[a1].ReportFailure(b3)
	c.waitForLiveness(b3, false, a1, b4)
	require.Never(t, c.monitors[a1].IsPeerSiteGone, 2*time.Second, pollInterval)
	c.stopNode(b4)
	c.waitForVerdict(true, a1, a2, a3)
}
