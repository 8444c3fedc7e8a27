package blob

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// corruptSilently damages the copies of a site as bit rot does, without a new modification time. It
// returns when no confirmation from before the damage is cached.
func (c *testCluster) corruptSilently(site ids.Site, file testFile) {
	c.waitForReplicas(site, file)
	c.waitForAuthority()
	for _, node := range c.siteNodes[site] {
		paths, err := filepath.Glob(filepath.Join(c.getDirectory(node), "files/streamed/*/*.pack"))
		require.NoError(c.tb, err)
		modificationTimes := map[string]time.Time{}
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				modificationTimes[path] = info.ModTime()
			}
		}
		c.corruptCopy(node, file, len(file.data)/2)
		for path, modificationTime := range modificationTimes {
			_ = os.Chtimes(path, modificationTime, modificationTime) // A late transfer may have replaced the pack.
		}
	}
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			_, isLocalCached := node.Local.localPins.getSize(file.Key, 0)
			_, isSiteCached := node.Quorum.sitePins.getSize(file.Key, 0)
			require.False(t, isLocalCached || isSiteCached)
		}
	})
}

func TestPinCountsOnlyIntactCopies(t *testing.T) {
	for name, size := range map[string]int{"small": smallSize, "large": largeSize} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			file := c.newFile(size)
			c.uploadToBothSites(c.getNode(ids.SiteA, 1), file)
			c.corruptSilently(ids.SiteB, file)
			require.NoError(t, <-startEnsure(c.getNode(ids.SiteB, 1), true, file))
			intactCount := 0
			for _, node := range c.siteNodes[ids.SiteB] {
				if c.nodes[node].packs.VerifyHash(file.Key) == nil {
					intactCount++
				}
			}
			require.GreaterOrEqual(t, intactCount, writeQuorum)
		})
	}
}

func TestCheckReadsALargeFileAgain(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(largeSize)
	c.uploadToOneSite(node, file)
	require.NoError(t, node.Resolver.Check(c.ctx, getInfos(file)))
	c.corruptSilently(ids.SiteA, file)
	require.Error(t, node.Resolver.Check(c.ctx, getInfos(file)))
}

func TestRepeatedUploadThatFindsDamageRevokesAuthority(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
	c.uploadToOneSite(node, file)
	c.waitForAuthority()
	c.killNode(c.getNode(ids.SiteA, 3).self) // Authority cannot be regained without it.
	c.corruptCopy(node.self, file, 0)
	c.uploadToOneSite(node, file)
	require.Equal(t, answerMissing, node.groups.getNegativeAnswer(file.Key.GetGroup()))
}
