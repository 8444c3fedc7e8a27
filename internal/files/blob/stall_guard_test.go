package blob

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

func TestNodeRefusesWritesAndRenewalsJustAfterALongStall(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, files := c.getNode(ids.SiteA, 1), c.newFiles(1)
	sent, _ := node.getStamp()
	writeFile := func(file testFile, sink transfer.Sink) error {
		_, err := commitSink(c.ctx, sink, iobuffer.CopyShared(file.data))
		return err
	}
	attempts := []func() error{
		func() error { return writeFile(files[0], node.Local.newLocalSink(files[0].Key, sent)) },
		func() error { return writeFile(files[1], node.Local.newLocalSink(files[1].Key, sent)) },
		func() error {
			return writeFile(files[0], node.Quorum.openSiteWrite(transport.ChannelBulk, files[0].Key))
		},
		func() error { return node.Local.renewFiles([]*ListedFile{{Key: files[0].Key[:]}}) },
	}
	for index, attempt := range attempts {
		node.stalls.checkTime.Add(-int64(testGracePeriod))
		require.ErrorIs(t, attempt(), errAfterStall, "attempt %d", index)
	}
	for _, file := range files {
		require.Empty(t, c.getHolders(ids.SiteA, file))
	}
	for _, attempt := range attempts {
		c.waitUntil(func(t *assert.CollectT) { require.NoError(t, attempt()) })
	}
}

// The monotonic clock does not count the suspension.
func TestNodeRefusesWritesJustAfterALongSuspension(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	var suspension atomic.Int64
	c.readAgreedTime = func() (time.Time, bool) { return time.Now().Add(time.Duration(suspension.Load())), true }
	id, file := c.siteNodes[ids.SiteA][0], c.newFile(smallSize)
	c.stopNode(id)
	c.startNode(id)
	sent, _ := c.nodes[id].getStamp()
	writeFile := func() error {
		_, err := commitSink(c.ctx, c.nodes[id].Local.newLocalSink(file.Key, sent), iobuffer.CopyShared(file.data))
		return err
	}
	suspension.Store(int64(testGracePeriod))
	require.ErrorIs(t, writeFile(), errAfterStall)
	c.waitUntil(func(t *assert.CollectT) { require.NoError(t, writeFile()) })
}
