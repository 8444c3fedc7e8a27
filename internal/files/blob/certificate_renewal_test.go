package blob

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// waitForRenewals waits until each of replicas has all exhaustive certificates under the placement and the tokens of site b.
func (c *testCluster) waitForRenewals(replicas []ids.NodeID) {
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		for _, id := range replicas {
			for index, group := range c.placement[ids.SiteB].Load().Groups {
				certificate := c.nodes[id].Coverage.getExhaustiveCertificate(ids.FileGroup(index))
				require.True(t, certificate != nil && certificate.files.Groups[index].Version == group.Version)
				for _, member := range group.GetMembers() {
					require.Equal(t, c.nodes[member].Coverage.token.Load(), certificate.tokens[uint32(member)])
				}
			}
		}
	})
}

// stopPeerWriteQuorum leaves site a too few nodes for a comparison that gives an exhaustive certificate.
func (c *testCluster) stopPeerWriteQuorum() {
	for _, node := range c.siteNodes[ids.SiteA][:writeQuorum] {
		c.downNodes.Store(node, true)
	}
}

// refreshViewsOfSiteB waits until the view of each node has a token of every node. It renews no certificate.
func (c *testCluster) refreshViewsOfSiteB() {
	c.waitUntil(func(t *assert.CollectT) {
		for _, id := range c.siteNodes[ids.SiteB] {
			c.nodes[id].Coverage.refreshView(c.ctx, nil)
		}
		for _, id := range c.siteNodes[ids.SiteB] {
			for _, member := range c.siteNodes[ids.SiteB] {
				require.NotZero(t, c.nodes[id].Coverage.view.Load().tokens[uint32(member)])
			}
		}
	})
}

func TestStopOfASecondNodeWaitsForTheRenewal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	nodes := c.siteNodes[ids.SiteB]
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForRenewals(nodes)
	c.stopPeerWriteQuorum()
	stop()
	c.stopNode(nodes[0])
	c.startNode(nodes[0])
	coverage := c.nodes[nodes[2]].Coverage
	require.Equal(t, ids.FileGroupCount, coverage.CountPendingRenewals(c.ctx, nodes[1]), "the restarted node has no token")
	c.refreshViewsOfSiteB()
	require.Equal(t, ids.FileGroupCount, coverage.CountPendingRenewals(c.ctx, nodes[1]), "no certificate has the new token")
	c.waitUntil(func(t *assert.CollectT) { require.Zero(t, coverage.CountPendingRenewals(c.ctx, nodes[0])) })

	stop = c.startComparisons(&testRecords{}, time.Hour)
	c.waitUntil(func(t *assert.CollectT) { require.Zero(t, coverage.CountPendingRenewals(c.ctx, nodes[1])) })
	c.restartNodesOfSiteB(stop, nodes[1])
	c.waitForPeerEvidence(true, true)
}

func TestMoveToTwoNewNodesWaitsForTheRenewal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5)
	nodes := c.siteNodes[ids.SiteB]
	replicas, newNodes := nodes[:3], nodes[3:]
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { group.Nodes = replicas })
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForRenewals(replicas)
	c.stopPeerWriteQuorum()
	stop()
	for _, node := range newNodes {
		c.stopNode(node)
		c.startNode(node)
	}
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { group.Next = nodes })
	c.refreshViewsOfSiteB()
	replica := c.nodes[replicas[0]]
	c.waitUntil(func(t *assert.CollectT) {
		replica.Coverage.refreshView(c.ctx, nil)
		require.True(t, replica.Coverage.view.Load().isExhaustive())
		require.Empty(t, replica.Repairer.planCopyPasses())
	})
	hasCopied := func(progress placement.FileProgress) bool { return len(progress.CopiedFrom) > 0 }
	require.False(t, slices.ContainsFunc(replica.Repairer.GetProgress(false), hasCopied))

	stop = c.startComparisons(&testRecords{}, time.Hour)
	c.waitUntil(func(t *assert.CollectT) {
		require.Empty(t, slices.DeleteFunc(replica.Repairer.GetProgress(false), hasCopied))
	})
	stop()
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { *group = placement.FileGroup{Nodes: nodes, IsSwitched: true} })
	c.waitUntil(func(t *assert.CollectT) {
		replica.Coverage.refreshView(c.ctx, nil)
		require.True(t, replica.Coverage.view.Load().isExhaustive())
	})
}

func TestRestartOfAFormerMemberDoesNotCountAfterTheRenewal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	nodes := c.siteNodes[ids.SiteB]
	replicas, formerMember := nodes[:3], nodes[3]
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { group.Nodes = nodes })
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForRenewals(replicas)
	c.stopPeerWriteQuorum()
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { group.Nodes = replicas })
	c.waitForRenewals(replicas)
	c.restartNodesOfSiteB(stop, formerMember, replicas[0])
	c.waitForRenewals(replicas)
}

func TestRemovalOfAFormerMemberWaitsForTheRenewal(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	nodes := c.siteNodes[ids.SiteB]
	replicas, formerMember := nodes[:3], nodes[3]
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { group.Nodes = nodes })
	stop := c.startComparisons(&testRecords{}, time.Hour)
	c.waitForRenewals(replicas)
	c.stopPeerWriteQuorum()
	stop()
	c.changeSitePlacement(ids.SiteB, func(_ int, group *placement.FileGroup) { group.Nodes = replicas })
	coverage := c.nodes[formerMember].Coverage
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, ids.FileGroupCount, coverage.CountPendingRenewals(c.ctx, formerMember))
	})
	c.startComparisons(&testRecords{}, time.Hour)
	c.waitUntil(func(t *assert.CollectT) { require.Zero(t, coverage.CountPendingRenewals(c.ctx, formerMember)) })
}

func TestMemberThatIsJoiningAgainCountsAsChanged(t *testing.T) {
	t.Parallel()
	nodes := []ids.NodeID{1, 2, 3, 4}
	certificate := &coverageView{
		tokens: tokenMap{1: 1, 2: 1, 3: 1, 4: 1}, files: &placement.Files{Groups: []placement.FileGroup{{Version: 1, Nodes: nodes}}},
	}
	files := &placement.Files{Groups: []placement.FileGroup{{Version: 5, Nodes: nodes[:3], Next: nodes}}}
	require.False(t, hasLostWriteQuorum(certificate, tokenMap{1: 1, 2: 1, 3: 1, 4: 2}, files, 0))
	require.True(t, hasLostWriteQuorum(certificate, tokenMap{1: 1, 2: 1, 3: 2, 4: 2}, files, 0))
}
