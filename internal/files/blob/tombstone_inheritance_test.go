package blob

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

// deleteCopies runs the delete of a cleanup round on nodes.
func (c *testCluster) deleteCopies(file testFile, nodes ...ids.NodeID) {
	for _, node := range nodes {
		_, err := c.nodes[node].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
		require.NoError(c.tb, err)
	}
}

func TestHandoffPassesTheTombstoneToAReplicaThatDidNotDeleteTheFile(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file, formerMember := c.newFile(smallSize), newNodes[0]
	c.killWithCopy(formerMember, file)
	c.deleteCopies(file, oldNodes[:2]...)
	c.startNode(formerMember)
	c.waitUntil(func(t *assert.CollectT) { require.Subset(t, c.getHolders(ids.SiteA, file), oldNodes) })
	require.True(t, c.nodes[oldNodes[2]].Local.tombstones.hasKey(file.Key))
}

func TestLastPassEndsATombstoneThatWasInheritedBeforeALaterUpload(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, oldNodes[1])
	c.waitForAdoption(file, oldNodes[2], oldNodes[1])
	c.announceMove([]ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]})
	c.waitUntil(func(t *assert.CollectT) { require.Contains(t, c.getHolders(ids.SiteA, file), newNodes[0]) })

	// oldNodes[1] misses the upload, and the only node that leaves the list fails.
	c.writeCopies(file, oldNodes[0], oldNodes[2])
	c.killNode(oldNodes[0])
	c.changePlacement(func(_ int, group *placement.FileGroup) {
		*group = placement.FileGroup{Nodes: group.Next, Former: oldNodes[:1], IsSwitched: true}
	})
	c.advanceMove()
	require.False(t, c.nodes[newNodes[0]].Local.tombstones.hasKey(file.Key))
	c.requireDeleted(file, false)
}

// The peer site lacks the file, so its answer would confirm the tombstone of the node that has missed the upload.
func TestWipedHolderOfASingleSiteUploadInheritsNoTombstone(t *testing.T) {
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

func TestNodeInheritsNoTombstoneIfThePeerSiteHasALaterUpload(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	file, nodes := c.newFile(smallSize), c.siteNodes[ids.SiteA]
	c.deleteCopies(file, nodes[:2]...)
	c.uploadToOneSite(c.getNode(ids.SiteB, 1), file)
	require.NoError(t, c.nodes[nodes[2]].Repairer.inheritTombstones(c.ctx, getInfos(file)))
	require.False(t, c.nodes[nodes[2]].Local.tombstones.hasKey(file.Key))
}

func TestTombstoneTableListsOnlyKeysWithACopy(t *testing.T) {
	table, key := newTombstoneTable(), newTestFile(1, 1).Key
	table.addKey(key, time.Time{})
	require.Empty(t, table.listRevivedKeys(key.GetGroup()))
	table.updateKey(key, time.UnixMicro(1))
	require.Equal(t, []ids.FileKey{key}, table.listRevivedKeys(key.GetGroup()))
	table.addKey(key, time.Time{})
	require.Empty(t, table.listRevivedKeys(key.GetGroup()))
	table.addKey(key, time.UnixMicro(2))
	table.removeKey(key)
	require.Empty(t, table.listRevivedKeys(key.GetGroup()))
}
