package blob

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/knownbug"
)

// waitForPeerEvidence waits until site b has all certificates, gives evidence to site a if isExpected, and has no uncovered group if isInSync.
func (c *testCluster) waitForPeerEvidence(isExpected, isInSync bool) {
	c.tb.Helper()
	observer := c.getOtherNode(ids.SiteB)
	c.waitUntil(func(t *assert.CollectT) {
		for _, id := range c.siteNodes[ids.SiteB] {
			require.Equal(t, isExpected, c.hasCurrentExhaustiveCertificates(id))
		}
		report, err := c.getOtherNode(ids.SiteA).Coverage.fetchPeerReport(c.ctx)
		require.NoError(t, err)
		for _, token := range report.Certificates[0].Tokens {
			require.NotZero(t, token)
		}
		require.Zero(t, observer.Coverage.CountUncompared(c.ctx))
		_, err = c.getOtherNode(ids.SiteA).Coverage.FetchPeerTokens(c.ctx)
		require.Equal(t, isExpected, err == nil)
		require.Equal(t, isExpected, report.IsExhaustive)
		require.Equal(t, isInSync, observer.Coverage.CountUncovered(c.ctx) == 0)
	})
}

// hasCurrentExhaustiveCertificates requires node to be a replica of every group.
func (c *testCluster) hasCurrentExhaustiveCertificates(node ids.NodeID) bool {
	coverage := c.nodes[node].Coverage
	coverage.mutex.Lock()
	defer coverage.mutex.Unlock()
	return !slices.ContainsFunc(coverage.exhaustiveCertificates[:], func(certificate *coverageView) bool {
		return certificate == nil || slices.ContainsFunc(c.siteNodes[node.GetSite()], func(member ids.NodeID) bool {
			return certificate.tokens[uint32(member)] != c.nodes[member].Coverage.token.Load()
		})
	})
}

// restartNodesOfSiteB takes the result of startComparisons, and returns its successor.
func (c *testCluster) restartNodesOfSiteB(stopComparisons func(), nodes ...ids.NodeID) func() {
	stopComparisons()
	for _, node := range nodes {
		c.stopNode(node)
		c.startNode(node)
	}
	stopComparisons = c.startComparisons(&testRecords{}, time.Hour)
	c.waitForCertificates()
	return stopComparisons
}

func TestPeerSiteReplacesAbsentNodesOnlyIfItKeptItsFilesSinceTheyFailed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForPeerEvidence(true, true)
	absentNodes, peerNodes := c.siteNodes[ids.SiteA][:2], c.siteNodes[ids.SiteB]
	for _, node := range absentNodes {
		c.downNodes.Store(node, true)
	}
	for _, node := range peerNodes {
		stop = c.restartNodesOfSiteB(stop, node)
		c.waitForPeerEvidence(true, true)
	}
	c.restartNodesOfSiteB(stop, peerNodes[:2]...)
	c.waitForPeerEvidence(false, false)
	c.downNodes.Delete(absentNodes[0])
	c.waitForPeerEvidence(true, true)
}

func TestOneAbsentNodeIsNotReplacedIfASecondMayHaveLostCopies(t *testing.T) {
	t.Parallel()
	for name, loseCopies := range map[string]func(*Coverage){
		"old disk": func(coverage *Coverage) {
			coverage.service.options.StoreLossPath = filepath.Join(coverage.service.options.SpoolDirectory, "marker")
			coverage.RecordOldDisk()
		},
		"lost copy": func(coverage *Coverage) { coverage.service.groups.revokeAuthority(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			absentNode := c.siteNodes[ids.SiteA][0]
			c.killNode(absentNode)
			loseCopies(c.getNode(ids.SiteA, 2).Coverage)
			c.startComparisons(&testRecords{}, time.Hour)
			c.waitForPeerEvidence(false, true)
			c.startNode(absentNode)
			c.waitForPeerEvidence(true, true)
		})
	}
}

func TestSiteIsNotInSyncIfBothSitesLostCopiesOfAGroupWithAnAbsentNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	absentNode := c.siteNodes[ids.SiteA][0]
	c.killNode(absentNode)
	c.getNode(ids.SiteA, 2).groups.revokeAuthority(0)
	c.getNode(ids.SiteB, 2).groups.revokeAuthority(1)
	c.startComparisons(&testRecords{}, time.Hour)
	c.waitForPeerEvidence(false, true)
	c.getNode(ids.SiteB, 2).groups.revokeAuthority(0)
	c.waitForPeerEvidence(false, false)
	c.startNode(absentNode)
	c.waitForPeerEvidence(true, true)
}

func TestComparisonCountsANodeWithUncopiedFilesUntilItReturns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	members, holder := c.siteNodes[ids.SiteA][:3], c.siteNodes[ids.SiteA][3]
	c.setPlacement(slices.Clone(members))
	file, server := c.newFile(smallSize), c.nodes[members[0]]
	c.putCopies(file, holder)
	server.options.ListUncopiedNodes = func() []ids.NodeID { return []ids.NodeID{holder} }
	request := &ComparisonRequest{Queries: []*GroupQuery{{Group: uint32(file.Key.GetGroup()), Buckets: 1, Summaries: []*SetSummary{{}}}}}
	for _, isDown := range []bool{false, true} {
		if isDown {
			c.killNode(holder)
		}
		reply := &ComparisonReply{Differences: []*GroupDifference{{}}}
		require.NoError(t, comparisonServer{server.Service}.compareAtSite(c.ctx, request, reply))
		require.Equal(t, isDown, reply.Differences[0].getSourceGap() == gapAbsentQuorum)
		require.Equal(t, isDown, reply.Differences[0].Buckets == 0)
	}
}

// A wiped node of a testCluster has no marker, like one on an old disk that no other process knows to be old.
func TestComparisonCountsANodeThatLostItsStoreWithoutAMarker(t *testing.T) {
	knownbug.AllowFailure(t, "EA1", "Not equal")
	c := newTestCluster(t, 3)
	members := c.siteNodes[ids.SiteA]
	c.killNode(members[0])
	c.wipeNode(members[1])
	c.waitUntil(func(t *assert.CollectT) {
		require.True(t, c.nodes[members[1]].packs.ArePacksChecked() && c.nodes[members[2]].packs.ArePacksChecked())
	})
	request, reply := &ComparisonRequest{Queries: []*GroupQuery{{Summaries: []*SetSummary{{}}}}}, &ComparisonReply{Differences: []*GroupDifference{{}}}
	require.NoError(t, comparisonServer{c.nodes[members[2]].Service}.compareAtSite(c.ctx, request, reply))
	require.Equal(t, gapStoreLoss, reply.Differences[0].getSourceGap())
}
