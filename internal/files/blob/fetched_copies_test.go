package blob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func (c *testCluster) getSiteExistence(node *testNode, file testFile) existence {
	locations, err := node.Quorum.collectEvidence(c.ctx, []ids.FileKey{file.Key})
	require.NoError(c.tb, err)
	return locations[0].getExistence()
}

// The readable copy at site a stands for the bytes that were in flight when that site deleted the file.
func TestFetchProvesAFileOnlyIfItStillExists(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node := c.getNode(ids.SiteB, 1)
	deleted, uploaded := c.newFile(smallSize), c.newFiles(1)
	c.reviveDeletedFile(deleted, c.siteNodes[ids.SiteA][0])
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), uploaded...)
	for _, file := range append(uploaded, deleted) {
		require.NoError(t, node.Peer.startFetch(file.FileInfo).waitUntilFinished(c.ctx))
		c.requireDurable(ids.SiteB, file)
		require.Equal(t, file.Key != deleted.Key, c.getSiteExistence(node, file) == existenceProven, "file of size %d", file.Size)
	}
	require.Equal(t, existenceDeleted, c.getSiteExistence(node, deleted))
}
