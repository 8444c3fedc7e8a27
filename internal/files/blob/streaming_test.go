package blob

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// pausedReader calls onPause when it is read, and has no bytes.
type pausedReader struct{ onPause func() }

func (r pausedReader) Read([]byte) (int, error) {
	r.onPause()
	return 0, io.EOF
}

func TestBytesReachAllReplicasBeforeTheBodyEnds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(400_000)
	for _, isIntact := range []bool{false, true} {
		tail := slices.Clone(file.data[200_000:])
		if !isIntact {
			tail[0] ^= 1
		}
		pause := pausedReader{func() {
			waitForOpenStreams(c, true)
			require.Empty(t, slices.Concat(c.getHolders(ids.SiteA, file), c.getHolders(ids.SiteB, file)))
			c.uploadToBothSites(node, c.newFile(400_000))
		}}
		body := io.MultiReader(bytes.NewReader(file.data[:200_000]), pause, bytes.NewReader(tail))
		upload, err := node.Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: body})
		if waitForOpenStreams(c, false); isIntact {
			require.NoError(t, err)
			require.NoError(t, upload.WaitForPeer(c.ctx))
			c.requireDownloads(c.getNode(ids.SiteB, 2), file)
		} else {
			requireCode(t, problem.HashMismatch, err)
		}
	}
}

func waitForOpenStreams(c *testCluster, isExpected bool) {
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			require.Equal(t, isExpected, node.receiver.GetStreamCount() > 0)
		}
	})
}

func TestSubstitutesReplaceReplicasThatFailDuringTheBody(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	file := c.newFile(400_000)
	list := c.getList(ids.SiteA, file)
	pause := pausedReader{func() {
		c.stopNode(list[0])
		c.stopNode(list[1])
	}}
	body := io.MultiReader(bytes.NewReader(file.data[:200_000]), pause, bytes.NewReader(file.data[200_000:]))
	_, err := c.nodes[list[2]].Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: body})
	require.NoError(t, err)
	c.requireDurable(ids.SiteA, file)
	c.stopNode(list[2])
	c.isPeerGone.Store(true)
	c.requireDownloads(c.nodes[c.getHolders(ids.SiteA, file)[0]], file)
}

func TestExpectedFileIsPinnedBeforeTheGateAsks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	gate, file := c.getNode(ids.SiteB, 3), c.newFile(smallSize)
	gate.Resolver.ExpectFile(file.Key, false)
	c.uploadToBothSites(c.getNode(ids.SiteA, 1), file)
	require.NoError(t, <-startEnsure(gate, true, file))
	epoch := c.epoch.Add(1)
	c.waitUntil(func(t *assert.CollectT) {
		gate.Resolver.ExpectFile(file.Key, false)
		_, isPinned := gate.Quorum.sitePins.getSize(file.Key, epoch)
		require.True(t, isPinned)
	})
}
