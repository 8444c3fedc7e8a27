package blob

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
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
			deletedKeys, err := node.Downloader.FindDeletedFiles(c.ctx, []ids.FileKey{file.Key})
			require.NoError(t, err)
			require.Equal(t, isExpected, len(deletedKeys) > 0, "node %s", node.self)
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

// writeCopies stores file on nodes as an upload does. Unlike putCopies, it ends their tombstones.
func (c *testCluster) writeCopies(file testFile, nodes ...ids.NodeID) {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		sent, _ := c.nodes[node].getStamp()
		c.nodes[node].Local.putLocal(file.Key, file.data, sent, func(_ bool, err error) { results <- err })
	}
	for range nodes {
		require.NoError(c.tb, <-results)
	}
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
				c.writeCopies(file, list[replicaCount:]...)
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
	t.Parallel()
	c := newTestCluster(t, 3)
	file, nodes := c.newFile(smallSize), c.siteNodes[ids.SiteA]
	c.reviveDeletedFile(file, nodes[0])
	for _, node := range nodes {
		c.waitForAuthority()
		c.stopNode(node)
		c.startNode(node)
	}
	c.requireDeleted(file, true)
}

// waitForAdoption repeats the announcement, which repair makes only once and which fails if a node stalls.
func (c *testCluster) waitForAdoption(file testFile, sender, holder ids.NodeID) {
	c.waitUntil(func(t *assert.CollectT) {
		if !c.nodes[holder].Local.tombstones.hasKey(file.Key) {
			_, err := c.nodes[sender].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64, UploadedBefore: c.nodes[sender].packs.GetTime()})
			require.NoError(t, err)
			_, err = c.nodes[sender].Repairer.pullGroup(c.ctx, holder, file.Key.GetGroup())
			require.NoError(t, err)
		}
		require.True(t, c.nodes[holder].Local.tombstones.hasKey(file.Key))
	})
}

func TestRevivedFileCountsAsDeletedWithoutOneNodeThatDeletedIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file, nodes := c.newFile(smallSize), c.siteNodes[ids.SiteA]
	c.reviveDeletedFile(file, nodes[0])
	c.waitForAdoption(file, nodes[1], nodes[0])
	c.killNode(nodes[1])
	c.requireDeleted(file, true)

	c.uploadToOneSite(c.nodes[nodes[0]], file)
	c.startNode(nodes[1])
	c.waitForAuthority()
	c.requireDeleted(file, false)
}

func TestHolderOfALaterUploadAdoptsNoTombstone(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	nodes := c.siteNodes[ids.SiteA]
	requireNoAdoption := func(reason string) {
		_, err := c.nodes[holder].Local.serveTombstoneAdoption(c.ctx, nodes[1], file.Key[:])
		require.NoError(t, err)
		require.False(t, c.nodes[holder].Local.tombstones.hasKey(file.Key), reason)
	}
	c.putAgedCopies(file, 0, holder)
	requireNoAdoption("the upload may be about to reach a second node")

	c.killNode(nodes[2])
	c.uploadToOneSite(c.nodes[holder], file)
	c.stopNode(holder)
	c.startNode(holder)
	c.startNode(nodes[2])
	requireNoAdoption("a second node has the upload")
	c.killNode(nodes[1])
	requireNoAdoption("the second node with the upload is down")
}

func TestStartDropsAnObsoleteTombstone(t *testing.T) {
	for name, endTombstone := range map[string]func(c *testCluster, node *testNode, file testFile, table []byte){
		"upload": func(c *testCluster, node *testNode, file testFile, _ []byte) {
			c.writeCopies(file, node.self)
		},
		"renewal with an earlier time": func(c *testCluster, node *testNode, file testFile, _ []byte) {
			require.NoError(c.tb, node.Local.renewFiles([]*ListedFile{{Key: file.Key[:], AgeMilliseconds: oldUploadAge.Milliseconds()}}))
		},
		"rolled-back disk": func(c *testCluster, _ *testNode, _ testFile, _ []byte) { c.storeID++ },
		"flipped bit":      func(_ *testCluster, _ *testNode, _ testFile, table []byte) { table[len(table)-1] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			file, node := c.newFile(smallSize), c.siteNodes[ids.SiteA][1]
			c.reviveDeletedFile(file, c.siteNodes[ids.SiteA][0])
			c.waitForAuthority()
			path := c.nodes[node].options.TombstonePath
			c.stopNode(node)
			table, err := os.ReadFile(path)
			require.NoError(t, err)
			c.startNode(node)
			require.True(t, c.nodes[node].Local.tombstones.hasKey(file.Key))

			endTombstone(c, c.nodes[node], file, table)
			c.stopNode(node)
			require.NoError(t, os.WriteFile(path, table, 0o600)) // as after a crash before the save
			c.startNode(node)
			require.False(t, c.nodes[node].Local.tombstones.hasKey(file.Key))
		})
	}
}

func TestRevivedFileIsUnavailableIfItsHolderReturnsWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.killWithCopy(holder, file)
	c.killNode(c.siteNodes[ids.SiteA][1])
	c.startNode(holder)
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			deletedKeys, err := node.Downloader.FindDeletedFiles(c.ctx, []ids.FileKey{file.Key})
			require.NotEmpty(t, deletedKeys, "node %s", node.self)
			require.True(t, problem.HasCode(err, problem.Unavailable), "node %s has error %v", node.self, err)
		}
	})

	c.uploadToOneSite(c.getNode(ids.SiteB, 1), file)
	c.requireDeleted(file, false)
}

func TestRevivedFileCountsAsDeletedIfADeletingNodeHasLostItsDisk(t *testing.T) {
	knownbug.AllowFailure(t, "K45", "Should NOT be empty")
	c, file, holder := startAfterDelete(t)
	c.killWithCopy(holder, file)
	c.wipeNode(c.siteNodes[ids.SiteA][1])
	c.putCopies(file, c.siteNodes[ids.SiteA][1]) // as if its repair were the first
	c.startNode(holder)
	c.waitForReplicas(ids.SiteA, file)
	deletedKeys, err := c.nodes[holder].Downloader.FindDeletedFiles(c.ctx, []ids.FileKey{file.Key})
	require.NoError(t, err)
	require.NotEmpty(t, deletedKeys)
}

func TestMoveKeepsTheTombstonesOfARevivedFile(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, oldNodes[1])
	c.waitForAdoption(file, oldNodes[2], oldNodes[1])
	c.announceMove([]ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]})
	c.advanceMove()
	c.advanceMove()
	c.waitForReplicas(ids.SiteA, file)
	c.requireDeleted(file, true)
}

func TestRepairEndsTheTombstoneOfANodeThatMissedALaterUpload(t *testing.T) {
	for name, isHolderDown := range map[string]bool{"both holders answer": false, "one holder is down": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, file, holder := startAfterDelete(t)
			nodes := c.siteNodes[ids.SiteA]
			c.killNode(nodes[2])
			c.uploadToBothSites(c.nodes[holder], file)
			if isHolderDown {
				c.killNode(nodes[1])
			}
			c.startNode(nodes[2])
			c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.getHolders(ids.SiteA, file), nodes[2]) })
			require.False(t, c.nodes[nodes[2]].Local.tombstones.hasKey(file.Key))
		})
	}
}

func TestComparisonDoesNotFetchARevivedFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file, records := c.newFile(smallSize), &testRecords{}
	c.reviveDeletedFile(file, c.siteNodes[ids.SiteA][0])
	c.startComparisons(records, oldUploadAge)
	c.waitForCertificates()
	require.Empty(t, c.getHolders(ids.SiteB, file))
	c.requireDeleted(file, true)
}

func TestRevivedFileCountsAsDeletedAfterAMoveToTwoNewReplicas(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, oldNodes[1])
	c.waitForAdoption(file, oldNodes[2], oldNodes[1])
	c.requireDeleted(file, true)
	c.announceMove([]ids.NodeID{oldNodes[2], newNodes[0], newNodes[1]})
	c.advanceMove()
	c.advanceMove()
	c.waitForReplicas(ids.SiteA, file)
	deletedKeys, err := c.nodes[oldNodes[2]].Downloader.FindDeletedFiles(c.ctx, []ids.FileKey{file.Key})
	require.NoError(t, err)
	require.NotEmpty(t, deletedKeys)
}
