package blob

import (
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/placement"
	"serafin.example/store/test/knownbug"
)

// startAfterDelete returns a cluster in which the other two nodes of site a have deleted file without absentNode.
func startAfterDelete(t *testing.T) (c *testCluster, file testFile, absentNode ids.NodeID) {
	c = newTestCluster(t, 3)
	c.waitForAuthority()
	file, absentNode = c.newFile(smallSize), c.siteNodes[ids.SiteA][0]
	for _, node := range c.siteNodes[ids.SiteA][1:] {
		_, err := c.nodes[node].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(t, err)
	}
	return c, file, absentNode
}

// killWithCopy stops node, and then adds file to its disk.
func (c *testCluster) killWithCopy(node ids.NodeID, file testFile) {
	c.killNode(node)
	packs, err := pack.Open(pack.Options{Directory: filepath.Join(c.getDirectory(node), "files")})
	require.NoError(c.tb, err)
	packs.Put(file.Key, file.data, packs.GetTime(), func(_ bool, err error) { assert.NoError(c.tb, err) })
	require.NoError(c.tb, packs.Close())
}

// The disk may be a former one of the site, with the only copy of a file that its quarantined steps list.
func TestStartingNodeKeepsAFileThatTheOthersHaveCollected(t *testing.T) {
	t.Parallel()
	c, file, absentNode := startAfterDelete(t)
	c.killWithCopy(absentNode, file)
	c.startNode(absentNode)
	require.Contains(t, c.getHolders(ids.SiteA, file), absentNode)
	c.waitForReplicas(ids.SiteA, file)
}

func (c *testCluster) requireDeleted(file testFile, isExpected bool) {
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			isDeleted, err := node.Downloader.MayBeDeleted(c.ctx, file.Key)
			require.NoError(t, err)
			require.Equal(t, isExpected, isDeleted, "node %s", node.self)
		}
	})
}

// reviveDeletedFile deletes a file at site a without absentNode, and returns once that node's copy is on all replicas.
func (c *testCluster) reviveDeletedFile(file testFile, absentNode ids.NodeID) {
	c.waitForAuthority()
	c.killWithCopy(absentNode, file)
	for _, node := range placement.GetReplicas(c.getList(ids.SiteA, file)) {
		if node != absentNode {
			_, err := c.nodes[node].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
			require.NoError(c.tb, err)
		}
	}
	c.startNode(absentNode)
	c.waitForReplicas(ids.SiteA, file)
}

func TestRevivedFileCountsAsDeletedUntilItIsUploadedAgain(t *testing.T) {
	for _, role := range []string{"replica", "substitute", "former member"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 6)
			file := c.newFile(smallSize)
			list := c.getList(ids.SiteA, file)
			c.reviveDeletedFile(file, map[string]ids.NodeID{"replica": list[0], "substitute": list[replicaCount], "former member": c.getOtherNode(ids.SiteA, list...).self}[role])
			c.requireDeleted(file, true)
			switch role {
			case "replica":
				c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
			case "substitute":
				c.putCopies(file, list[replicaCount:]...)
				c.waitForReplicas(ids.SiteA, file)
			default:
				c.uploadToOneSite(c.getNode(ids.SiteB, 1), file)
			}
			c.requireDeleted(file, false)
		})
	}
}

func TestHandoffWithoutThePeerSiteKeepsTombstones(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	replicas, formerMember := placement.GetReplicas(list), c.getOtherNode(ids.SiteA, list...).self
	c.waitForAuthority()
	c.killWithCopy(formerMember, file)
	for _, node := range replicas {
		_, err := c.nodes[node].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(t, err)
	}
	for _, node := range c.siteNodes[ids.SiteB] {
		c.stopNode(node)
	}
	c.startNode(formerMember)
	c.waitUntil(func(t *assert.CollectT) {
		require.ElementsMatch(t, replicas, c.getHolders(ids.SiteA, file))
		locations, err := c.nodes[replicas[0]].Quorum.findTombstones(c.ctx, []ids.FileKey{file.Key})
		require.NoError(t, err)
		require.Equal(t, answerDeleted, locations[0].getDeletionAnswer())
	})
}

func TestRevivedFileCountsAsDeletedAfterARestart(t *testing.T) {
	knownbug.ExpectFailure(t, "K45")
	c := newTestCluster(t, 3)
	file, nodes := c.newFile(smallSize), c.siteNodes[ids.SiteA]
	c.reviveDeletedFile(file, nodes[0])
	c.stopNode(nodes[1])
	c.startNode(nodes[1])
	c.waitForAuthority()
	isDeleted, err := c.nodes[nodes[0]].Downloader.MayBeDeleted(c.ctx, file.Key)
	require.NoError(t, err)
	require.True(t, isDeleted)
}
