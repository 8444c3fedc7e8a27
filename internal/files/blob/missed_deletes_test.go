package blob

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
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

// killWithCopy stops node, and then adds an upload of file to its disk whose grace period has ended.
func (c *testCluster) killWithCopy(node ids.NodeID, file testFile) {
	c.killWithAgedCopy(node, file, testGracePeriod, pack.OriginUpload)
}

func (c *testCluster) killWithAgedCopy(node ids.NodeID, file testFile, age time.Duration, origin pack.Origin) {
	c.killNode(node)
	packs, err := pack.Open(pack.Options{Directory: filepath.Join(c.getDirectory(node), "files")})
	require.NoError(c.tb, err)
	packs.Put(file.Key, file.data, packs.GetTime().Add(-age), origin, func(_ bool, err error) { assert.NoError(c.tb, err) })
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

// requireDeleted waits until every node rules out the unreferenced file, or until every node finds proof of it.
func (c *testCluster) requireDeleted(file testFile, isExpected bool) {
	var expected []UnprovenFile
	if isExpected {
		expected = []UnprovenFile{{Key: file.Key}}
	}
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			files, err := node.Downloader.FindUnprovenFiles(c.ctx, []ids.FileKey{file.Key})
			require.NoError(t, err)
			require.Equal(t, expected, files, "node %s", node.self)
		}
	})
}

func (c *testCluster) requireUncertain(file testFile) {
	for _, node := range c.nodes {
		files, err := node.Downloader.FindUnprovenFiles(c.ctx, []ids.FileKey{file.Key})
		require.NoError(c.tb, err)
		require.Len(c.tb, files, 1, "node %s", node.self)
		requireCode(c.tb, problem.Unavailable, files[0].Err)
	}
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

// writeCopies stores file on nodes as an upload does.
func (c *testCluster) writeCopies(file testFile, nodes ...ids.NodeID) {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		sent, _ := c.nodes[node].getStamp()
		c.nodes[node].Local.putLocalParts(file.Key, [][]byte{file.data}, sent, time.Time{}, func(_ bool, err error) { results <- err })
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

func TestHandoffWithoutThePeerSiteKeepsAFileDeleted(t *testing.T) {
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
		locations, err := c.nodes[replicas[0]].Quorum.collectEvidence(c.ctx, []ids.FileKey{file.Key})
		require.NoError(t, err)
		require.Equal(t, existenceDeleted, locations[0].getExistence())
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

func TestRevivedFileCountsAsDeletedWithoutOneNodeThatDeletedIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file, nodes := c.newFile(smallSize), c.siteNodes[ids.SiteA]
	c.reviveDeletedFile(file, nodes[0])
	c.killNode(nodes[1])
	c.requireDeleted(file, true)

	c.uploadToOneSite(c.nodes[nodes[0]], file)
	c.startNode(nodes[1])
	c.waitForAuthority()
	c.requireDeleted(file, false)
}

func TestLaterUploadExistsWithOneHolder(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	nodes := c.siteNodes[ids.SiteA]
	c.reviveDeletedFile(file, holder)
	c.killNode(nodes[2])
	c.uploadToOneSite(c.nodes[holder], file)
	c.stopNode(holder)
	c.startNode(holder)
	c.killNode(nodes[1])
	c.startNode(nodes[2])
	c.requireDeleted(file, false)
}

func TestSingleSiteUploadExistsAfterOneOfItsTwoHoldersIsWiped(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	nodes := c.siteNodes[ids.SiteA]
	c.killNode(nodes[2])
	c.uploadToOneSite(c.nodes[holder], file)
	c.killNode(holder)
	c.wipeNode(nodes[1])
	c.startNode(nodes[2])
	c.startNode(holder)
	c.waitForReplicas(ids.SiteA, file)
	c.waitForAuthority()
	c.requireDeleted(file, false)
}

func TestRecentUploadOnAFormerMemberExistsBeforeAndAfterItsHandoff(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	c.announceMove([]ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]})
	c.advanceMove()
	c.advanceMove()
	file := c.newFile(smallSize)
	c.killWithAgedCopy(oldNodes[0], file, 0, pack.OriginUpload)
	c.startNode(oldNodes[0])
	for range 2 {
		files, err := c.nodes[newNodes[0]].Downloader.FindUnprovenFiles(c.ctx, []ids.FileKey{file.Key})
		require.NoError(t, err)
		require.NotContains(t, files, UnprovenFile{Key: file.Key})
		c.waitForReplicas(ids.SiteA, file)
	}
	c.requireDeleted(file, false)
}

// The former member misses the lookups that follow its listings, so the replicas have only uncertain copies.
func TestMoveKeepsTheProofOfAnUploadWhoseOnlyHolderMissesLookups(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	holder, replicas, file := oldNodes[0], []ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]}, c.newFile(smallSize)
	c.announceMove(replicas)
	c.advanceMove()
	c.killWithAgedCopy(holder, file, 0, pack.OriginUpload)
	for _, node := range replicas {
		c.killWithAgedCopy(node, file, 0, pack.OriginUncertain)
	}
	for _, node := range replicas {
		c.startNode(node)
	}
	listing := []*ListedFile{{Key: file.Key[:]}}
	require.ErrorContains(t, c.nodes[replicas[0]].Repairer.renewUndeletedFiles(c.ctx, holder, listing), "has not described its copy")

	c.startNode(holder)
	c.advanceMove()
	c.killNode(holder)
	c.requireDeleted(file, false)
}

// The copy's time is that of its repair, so the upload may be old or recent.
func TestRepairDoesNotMakeAnUploadRecent(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.killWithAgedCopy(holder, file, 0, pack.OriginConfirmed)
	c.wipeNode(c.siteNodes[ids.SiteA][1])
	c.startNode(holder)
	c.waitForReplicas(ids.SiteA, file)
	c.requireUncertain(file)
}

func TestRevivedFileIsUnavailableIfItsHolderReturnsWhileAnotherNodeIsDown(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.killWithCopy(holder, file)
	c.killNode(c.siteNodes[ids.SiteA][1])
	c.startNode(holder)
	c.requireUncertain(file)

	c.uploadToOneSite(c.getNode(ids.SiteB, 1), file)
	c.requireDeleted(file, false)
}

func TestRevivedFileCountsAsDeletedIfADeletingNodeHasLostItsDisk(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.killWithCopy(holder, file)
	c.wipeNode(c.siteNodes[ids.SiteA][1])
	c.startNode(holder)
	c.waitForReplicas(ids.SiteA, file)
	c.requireDeleted(file, true)
}

func TestRevivedFileCountsAsDeletedAfterAMove(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, oldNodes[1])
	c.announceMove([]ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]})
	c.advanceMove()
	c.advanceMove()
	c.waitForReplicas(ids.SiteA, file)
	c.requireDeleted(file, true)
}

func TestRepairConfirmsTheCopyOfALaterUpload(t *testing.T) {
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
			info, err := c.nodes[nodes[2]].packs.Stat(file.Key)
			require.NoError(t, err)
			// With both answers, the copy takes over the time of the upload.
			require.Equal(t, map[bool]pack.Origin{false: pack.OriginUpload, true: pack.OriginConfirmed}[isHolderDown], info.Origin)
		})
	}
}

func TestComparisonDoesNotFetchARevivedFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file, records := c.newFile(smallSize), &testRecords{}
	c.reviveDeletedFile(file, c.siteNodes[ids.SiteA][0])
	c.startComparisons(records, oldUploadAge)
	c.waitForCheckpoints()
	require.Empty(t, c.getHolders(ids.SiteB, file))
	c.requireDeleted(file, true)
}

func TestRevivedFileCountsAsDeletedAfterAMoveToTwoNewReplicas(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, oldNodes[1])
	c.requireDeleted(file, true)
	c.announceMove([]ids.NodeID{oldNodes[2], newNodes[0], newNodes[1]})
	c.advanceMove()
	c.advanceMove()
	c.waitForReplicas(ids.SiteA, file)
	c.requireDeleted(file, true)
}

func TestUploadOfARevivedFileDuringAMoveExists(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, oldNodes[1])
	c.announceMove([]ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]})
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.getHolders(ids.SiteA, file), newNodes[0]) })

	// oldNodes[1] misses the upload, and the only node that leaves the list fails.
	c.writeCopies(file, oldNodes[0], oldNodes[2])
	c.killNode(oldNodes[0])
	c.changePlacement(func(_ int, group *placement.FileGroup) {
		*group = placement.FileGroup{Nodes: group.Next, Former: oldNodes[:1], IsSwitched: true}
	})
	c.advanceMove()
	c.requireDeleted(file, false)
}

// The other nodes have compared their files with an empty disk of the holder, and so look as if they had deleted the upload.
func TestRecentUploadOnARestoredDiskIsNotRuledOut(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.killWithAgedCopy(holder, file, 0, pack.OriginUpload)
	packs, err := pack.Open(pack.Options{Directory: filepath.Join(c.getDirectory(holder), "files")})
	require.NoError(t, err)
	require.NoError(t, packs.MarkRestored())
	require.NoError(t, packs.Close())
	c.startNode(holder)
	c.waitForReplicas(ids.SiteA, file)
	c.requireDeleted(file, false)
}
