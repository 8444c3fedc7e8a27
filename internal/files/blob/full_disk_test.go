package blob

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

type fillableFS struct {
	vfs.FS
	cluster *testCluster
	node    ids.NodeID
}

func (f fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if _, isFull := f.cluster.fullNodes.Load(f.node); isFull {
		usage.AvailBytes = 0
	}
	return usage, err
}

func requireDiskFull(t *testing.T, err error) {
	t.Helper()
	var refusal *problem.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, problem.ReasonDiskFull, refusal.Reason)
}

func TestSpoolLeavesTheReserveFree(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.fullNodes.Store(ids.NewNodeID(ids.SiteA, 1), true)
	body := bytes.NewReader(c.newFile(largeSize).data)
	_, err := c.getNode(ids.SiteA, 1).Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, Body: body})
	requireDiskFull(t, err)
	require.Positive(t, body.Len(), "the refusal must precede the end of the body")
	requireNoReservations(c)
}

func TestStreamedUploadToFullDisksReportsDiskFull(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for _, node := range c.siteNodes[ids.SiteA] {
		c.fullNodes.Store(node, true)
	}
	file := c.newFile(largeSize)
	_, err := c.getNode(ids.SiteA, 1).Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: bytes.NewReader(file.data)})
	requireDiskFull(t, err)
}
