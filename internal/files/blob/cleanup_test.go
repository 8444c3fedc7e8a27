package blob

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

func TestDownloadDoesNotStoreCollectedFile(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		files := []testFile{c.newFile(100), c.newFile(pack.ChunkSize + 1)}
		for _, file := range files {
			// Only the peer site has copies, so repair cannot bring the file back between two deletes.
			c.uploadToOneSite(c.getNode(ids.SiteB, 1), file)
			for _, id := range placement.GetReplicas(c.getList(ids.SiteA, file)) {
				isDeleted, err := c.nodes[id].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64})
				require.NoError(t, err)
				require.Equal(t, []bool{true}, isDeleted)
			}
		}
		c.waitForAuthority()
		node := c.getNode(ids.SiteA, 1)
		c.requireDownloads(node, files...)
		requireNoReservations(c)
		for _, file := range files {
			require.Empty(t, c.getHolders(ids.SiteA, file))
		}

		require.NoError(t, <-startEnsure(node, false, files...))
		c.requireDurable(ids.SiteA, files...)
	})
}

func TestFileDamagedOnAllReplicasIsRestoredFromThePeerSite(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		file := c.newFile(1000)
		c.uploadToBothSites(c.getNode(ids.SiteA, 1), file)
		c.waitForReplicas(ids.SiteA, file)
		replicas := placement.GetReplicas(c.getList(ids.SiteA, file))
		for _, id := range replicas {
			c.corruptCopy(id, file, 0)
		}
		answers := c.nodes[replicas[0]].Local.lookUpLocal(lookup{mode: modeVerify, keys: []ids.FileKey{file.Key}})
		require.False(t, answers[0].isHeld())
		c.waitForReplicas(ids.SiteA, file)
	})
}

// The third copy of a promotion can arrive after the renewal, and then keeps its unconfirmed origin until its eviction.
func TestEvictionOfAPromotedCopyIsNoDeleteOfALateCopy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node := c.getNode(ids.SiteA, 1)
	graceCutoff := node.packs.GetTime().Add(-time.Hour).Truncate(time.Microsecond)
	// The copy times ascend, because GetDeletedRepairTime returns a maximum.
	for _, testCase := range []struct {
		name        string
		copyTime    time.Time
		deleteFiles func([]ids.FileKey, pack.DeleteCondition) ([]bool, error)
		isRecorded  bool
	}{
		{"eviction after the grace period", graceCutoff.Add(-2 * time.Second), node.Local.EvictFiles, false},
		{"delete after the grace period", graceCutoff.Add(-time.Second), node.Local.DeleteFiles, true},
		{"eviction inside the grace period", graceCutoff.Add(time.Second), node.Local.EvictFiles, true},
	} {
		file, results := c.newFile(smallSize), make(chan error, 1)
		node.packs.Put(file.Key, file.data, testCase.copyTime, pack.OriginDeleted, func(_ bool, err error) { results <- err })
		require.NoError(t, <-results)
		isDeleted, err := testCase.deleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64, UploadedBefore: graceCutoff})
		require.NoError(t, err)
		require.Equal(t, []bool{true}, isDeleted, testCase.name)
		require.Equal(t, testCase.isRecorded, node.packs.GetDeletedRepairTime().Equal(testCase.copyTime), testCase.name)
	}
}
