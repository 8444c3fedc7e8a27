package health

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/nodehealth/nodehealthtest"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

var a1, a2, b1 = ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteB, 1)

// constantLiveness reports every node as up.
type constantLiveness struct{}

func (constantLiveness) IsUp(ids.NodeID) bool { return true }
func (constantLiveness) IsPeerSiteGone() bool { return false }
func (constantLiveness) SetCutFromSite(bool)  {}

type testCluster struct {
	t        *testing.T
	network  *transporttest.Network
	monitors map[ids.NodeID]*Monitor
}

// startCluster starts three nodes at each site.
func startCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, network: transporttest.NewNetwork(t), monitors: map[ids.NodeID]*Monitor{}}
	getNodes := func(site ids.Site) []ids.NodeID { return listNodes(site, 3) }
	for _, node := range slices.Concat(getNodes(ids.SiteA), getNodes(ids.SiteB)) {
		c.monitors[node] = New(Options{Transport: c.network.StartTransport(node), Liveness: constantLiveness{}, Nodes: nodehealth.New(node, nodehealthtest.Liveness{}), GetNodes: getNodes, IsDiskSlow: func() bool { return false }})
		t.Cleanup(c.monitors[node].Close)
	}
	return c
}

// waitForReason repeats provoke until a1, a2 and b1 all give expected as the reason for a1.
func (c *testCluster) waitForReason(expected nodehealth.Reason, provoke func()) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		provoke()
		return !slices.ContainsFunc([]ids.NodeID{a1, a2, b1}, func(node ids.NodeID) bool { return c.monitors[node].shared.Nodes.GetReason(a1) != expected })
	}, testTimeout, pollInterval)
}

func TestVoteOfCrashedNodeExpires(t *testing.T) {
	c := startCluster(t)
	monitor := c.monitors[a1]
	monitor.shared.Transport.SetIsolated(true)
	c.waitForReason(nodehealth.ReasonPeerUnreachable, func() { monitor.SuspectRoute(ids.SiteB) })
	require.NoError(t, monitor.shared.Transport.Close())
	require.Eventually(t, func() bool {
		return !c.monitors[a2].shared.Nodes.IsDegraded(a1) && !c.monitors[b1].shared.Nodes.IsDegraded(a1)
	}, testTimeout, pollInterval)
}

func TestBothSitesLearnOfLostRoute(t *testing.T) {
	c := startCluster(t)
	monitor := c.monitors[a1]
	monitor.shared.Transport.SetIsolated(true)
	c.waitForReason(nodehealth.ReasonPeerUnreachable, func() { monitor.SuspectRoute(ids.SiteB) })
	require.True(t, monitor.shared.Nodes.IsCutFromPeerSite())
	monitor.shared.Transport.SetIsolated(false)
	c.waitForReason("", func() {})
	require.False(t, monitor.shared.Nodes.IsCutFromPeerSite())
}

func TestRouteThatAllNodesHaveOrLackIsNotLost(t *testing.T) {
	c := startCluster(t)
	watcher := c.monitors[a1].routes[ids.SiteB]
	require.Eventually(t, func() bool { return watcher.checkRoute(t.Context()) == routeWorking }, testTimeout, pollInterval)
	for _, node := range listNodes(ids.SiteB, 3) {
		c.monitors[node].shared.Transport.SetIsolated(true)
	}
	require.NotEqual(t, routeLost, watcher.checkRoute(t.Context()))
}

func TestOvertakenBallotIsIgnored(t *testing.T) {
	monitor := startCluster(t).monitors[b1]
	for _, delivered := range []ballot{{Voter: a1, Sequence: 1}, newBallot(a1, nodehealth.ReasonPeerUnreachable)} {
		payload, err := json.Marshal(delivered)
		require.NoError(t, err)
		monitor.routes[ids.SiteA].votes.handleBallot(&transport.Request{From: a1, Payload: payload})
	}
	require.False(t, monitor.shared.Nodes.IsDegraded(a1))
}
