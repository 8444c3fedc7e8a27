package blob

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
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

type slowSyncFile struct {
	vfs.File
	delay *atomic.Int64
}

func (f slowSyncFile) SyncData() error {
	time.Sleep(time.Duration(f.delay.Load()))
	return f.File.SyncData()
}

func (f fillableFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return slowSyncFile{file, &f.cluster.syncDelay}, nil
}

func TestFetchSucceedsIfItsRenewalOutlastsTheQueryTimeout(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node, file := c.getNode(ids.SiteB, 1), c.newFile(smallSize)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	defer c.syncDelay.Store(0)
	require.NoError(t, node.Peer.storeFetchedFile(c.ctx, file.Key, true, func(origin pack.Origin) error {
		defer c.syncDelay.Store(int64(queryTimeout + time.Second))
		return node.Quorum.writeToSite(c.ctx, file.Key, origin, file.data)
	}))
	c.requireDurable(ids.SiteB, file)
}
