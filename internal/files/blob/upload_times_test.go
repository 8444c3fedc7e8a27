package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

const oldUploadAge = 24 * time.Hour

// putAgedCopies is putCopies for an upload of the given age.
func (c *testCluster) putAgedCopies(file testFile, age time.Duration, nodes ...ids.NodeID) {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		packs := c.nodes[node].packs
		packs.Put(file.Key, file.data, packs.GetTime().Add(-age), pack.OriginUpload, func(_ bool, err error) { results <- err })
	}
	for range nodes {
		require.NoError(c.tb, <-results)
	}
}

func (c *testCluster) requireRecentUpload(file testFile, nodes ...ids.NodeID) {
	for _, node := range nodes {
		info, err := c.nodes[node].packs.Stat(file.Key)
		require.NoError(c.tb, err)
		require.Less(c.tb, c.nodes[node].packs.GetTime().Sub(info.UploadTime), oldUploadAge, "node %s", node)
	}
}

func TestSubstitutesPassOnTheUploadTime(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	c.putAgedCopies(file, oldUploadAge, placement.GetReplicas(list)...)
	c.putAgedCopies(file, 0, list[replicaCount:]...)
	c.waitForReplicas(ids.SiteA, file)
	c.requireRecentUpload(file, placement.GetReplicas(list)...)
}

func TestMoveTakesTheUploadTimesOfALeavingNode(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	file, replicas := c.newFile(smallSize), []ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]}
	c.putAgedCopies(file, oldUploadAge, oldNodes...)
	c.putAgedCopies(file, 0, oldNodes[0])
	c.announceMove(replicas)
	c.advanceMove()
	c.advanceMove()
	c.requireRecentUpload(file, replicas...)
}

// requireRenewedQuorum requires a recent upload time on a write quorum of site.
func (c *testCluster) requireRenewedQuorum(site ids.Site, file testFile) {
	renewedCount := 0
	for _, node := range c.getHolders(site, file) {
		packs := c.nodes[node].packs
		if info, err := packs.Stat(file.Key); err == nil && packs.GetTime().Sub(info.UploadTime) < oldUploadAge {
			renewedCount++
		}
	}
	require.GreaterOrEqual(c.tb, renewedCount, writeQuorum)
}

func TestTransferThatFindsOldCopiesRenewsTheUploadTime(t *testing.T) {
	for name, transferFile := range map[string]func(*testCluster, testFile){
		"catch-up": func(c *testCluster, file testFile) {
			require.Empty(c.tb, c.getNode(ids.SiteB, 1).Backlog.Drain(c.ctx, getInfos(file)))
		},
		"push": func(c *testCluster, file testFile) {
			require.NoError(c.tb, c.getNode(ids.SiteA, 1).Peer.Push(c.ctx, getInfos(file)))
		},
		"write that reached one node": func(c *testCluster, file testFile) {
			node := c.getNode(ids.SiteB, 1)
			write := &siteWrite{quorum: node.Quorum, writeHeader: writeHeader{key: file.Key}, size: file.Size, holder: node.self}
			require.NoError(c.tb, write.copyFromHolder(c.ctx))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			file := c.newFile(maxDirectPushBytes + 1)
			c.waitForAuthority()
			c.putAgedCopies(file, oldUploadAge, c.siteNodes[ids.SiteB]...)
			c.putAgedCopies(file, 0, c.siteNodes[ids.SiteA]...)
			transferFile(c, file)
			c.requireRenewedQuorum(ids.SiteB, file)
		})
	}
}
