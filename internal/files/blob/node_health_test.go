package blob

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
)

func (c *testCluster) setDegradedNode(degraded ids.NodeID) {
	for _, node := range c.nodes {
		node.options.Health.SetDegradedNodes(map[ids.NodeID]nodehealth.Reason{degraded: nodehealth.ReasonDiskSlow})
	}
}

// A node that was called before it listened is suspect until its next probe, and follows even a degraded node.
func TestDegradedNodeIsUsedLast(t *testing.T) {
	c := newTestCluster(t, maxListLength)
	list := c.siteNodes[ids.SiteA]
	c.setDegradedNode(list[0])
	var order nodeOrder
	c.waitUntil(func(t *assert.CollectT) {
		order = c.nodes[list[1]].selector.orderNodes(list)
		require.Equal(t, len(list), order.healthyCount)
	})
	require.Equal(t, list[0], order.nodes[order.length-1])
	require.Equal(t, replicaCount, order.getWriteTargetCount())

	partners := c.siteNodes[ids.SiteB]
	c.setDegradedNode(partners[0])
	selector := c.nodes[list[0]].selector
	c.waitUntil(func(t *assert.CollectT) {
		require.False(t, slices.ContainsFunc(partners, selector.links.IsSuspect))
		for expected, excluded := range map[ids.NodeID][]ids.NodeID{partners[1]: nil, partners[0]: partners[1:]} {
			partner, err := selector.selectPartner(excluded)
			require.NoError(t, err)
			require.Equal(t, expected, partner)
		}
	})
}

func TestNeighborSendsFilesOfNodeWithoutPeerSite(t *testing.T) {
	c := newTestCluster(t, replicaCount)
	node, files := c.getNode(ids.SiteA, 1), c.newFiles(1)
	node.transport.SetIsolated(true)
	node.options.Health.SetCutFromPeerSite(true)
	c.uploadToBothSites(node, files...)
	c.requireDurable(ids.SiteB, files...)
}
