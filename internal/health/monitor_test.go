package health

import (
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
	"serafin.example/store/internal/transport/transporttest"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

var a1, a2, a3, b1 = ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteA, 2), ids.NewNodeID(ids.SiteA, 3), ids.NewNodeID(ids.SiteB, 1)

// constantLiveness reports every node as up.
type constantLiveness struct{}

func (constantLiveness) IsUp(ids.NodeID) bool     { return true }
func (constantLiveness) ReportFailure(ids.NodeID) {}
func (constantLiveness) IsPeerSiteGone() bool     { return false }
func (constantLiveness) SetCutFromSite(bool)      {}

type testCluster struct {
	t        *testing.T
	network  *transporttest.Network
	monitors map[ids.NodeID]*Monitor
}

// startCluster starts three nodes at each site. writeDisk is the disk of a1.
func startCluster(t *testing.T, writeDisk func(blockCount int)) *testCluster {
	t.Parallel()
	return startClusterOfSize(t, 3, 0, writeDisk)
}

func startClusterOfSize(t *testing.T, nodeCount int, overloadThreshold time.Duration, writeDisk func(blockCount int)) *testCluster {
	c := &testCluster{t: t, network: transporttest.NewNetwork(t), monitors: map[ids.NodeID]*Monitor{}}
	getNodes := func(site ids.Site) []ids.NodeID { return listNodes(site, nodeCount) }
	for _, node := range slices.Concat(getNodes(ids.SiteA), getNodes(ids.SiteB)) {
		c.monitors[node] = New(Options{
			Transport: c.network.StartTransport(node), Liveness: constantLiveness{}, GetNodes: getNodes, overloadThreshold: overloadThreshold,
			WriteDisk: func(_ []byte, blockCount int) error {
				if node == a1 {
					writeDisk(blockCount)
				}
				return nil
			},
		})
		t.Cleanup(c.monitors[node].Close)
	}
	return c
}

// waitForReason repeats provoke until a1, a2 and b1 all give expected as the reason for a1.
func (c *testCluster) waitForReason(expected Reason, provoke func()) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		provoke()
		return !slices.ContainsFunc([]ids.NodeID{a1, a2, b1}, func(node ids.NodeID) bool { return c.monitors[node].GetReason(a1) != expected })
	}, testTimeout, pollInterval)
}

func (c *testCluster) reportSlowCalls() {
	for caller, other := range map[ids.NodeID]ids.NodeID{a2: a3, a3: a2} {
		c.monitors[caller].RecordCall(a1, time.Second, 0)
		c.monitors[caller].RecordCall(other, time.Millisecond, 0)
	}
}

func TestCappedDiskStaysDegradedWhileIdle(t *testing.T) {
	// A write of more than burstBlockCount blocks is slow.
	var burstBlockCount, loadTestCount atomic.Int64
	c := startCluster(t, func(blockCount int) {
		if int64(blockCount) > burstBlockCount.Load() {
			time.Sleep(min(time.Duration(blockCount)*2*roundDuration, loadTestTimeout))
			loadTestCount.Add(int64(blockCount / loadTestBlockCount))
		}
	})
	c.waitForReason(ReasonSlowDisk, c.reportSlowCalls)
	burstBlockCount.Store(diskProbeBlockCount)
	require.Eventually(t, func() bool { return loadTestCount.Load() >= 2 || !c.monitors[a2].IsDegraded(a1) }, testTimeout, pollInterval)
	require.Never(t, func() bool { return len(c.monitors[a2].ListDegraded(ids.SiteA)) == 0 }, time.Second, pollInterval)
	burstBlockCount.Store(loadTestBlockCount)
	c.waitForReason("", func() {})
}

func TestVoteOfCrashedObserverExpires(t *testing.T) {
	c := startCluster(t, func(int) { time.Sleep(2 * roundDuration) })
	c.waitForReason(ReasonSlowDisk, c.reportSlowCalls)
	require.NoError(t, c.monitors[a3].shared.Transport.Close())
	c.waitForReason("", func() {})
}

func TestBothSitesLearnOfLostRoute(t *testing.T) {
	c := startCluster(t, func(int) {})
	monitor := c.monitors[a1]
	monitor.shared.Transport.SetIsolated(true)
	c.waitForReason(ReasonPeerUnreachable, func() { monitor.SuspectRoute(ids.SiteB) })
	require.True(t, monitor.IsCutFromPeerSite())
	monitor.shared.Transport.SetIsolated(false)
	c.waitForReason("", func() {})
	require.False(t, monitor.IsCutFromPeerSite())
}

func TestRouteThatAllNodesHaveOrLackIsNotLost(t *testing.T) {
	c := startCluster(t, func(int) {})
	watcher := c.monitors[a1].routes[ids.SiteB]
	require.Eventually(t, func() bool { return watcher.checkRoute(t.Context()) == routeWorking }, testTimeout, pollInterval)
	for _, node := range listNodes(ids.SiteB, 3) {
		c.monitors[node].shared.Transport.SetIsolated(true)
	}
	require.NotEqual(t, routeLost, watcher.checkRoute(t.Context()))
}

func TestOvertakenBallotIsIgnored(t *testing.T) {
	monitor := startCluster(t, func(int) {}).monitors[b1]
	for _, delivered := range []ballot{{Voter: a1, Sequence: 1}, newBallot(a1, ReasonPeerUnreachable, a1)} {
		payload, err := json.Marshal(delivered)
		require.NoError(t, err)
		monitor.examiner.votes.handleBallot(&transport.Request{From: a1, Payload: payload})
	}
	require.False(t, monitor.IsDegraded(a1))
}
