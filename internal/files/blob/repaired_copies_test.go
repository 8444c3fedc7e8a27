package blob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
)

// The upload has reached one replica, from which repair copies it to a slow one before the upload's own write arrives.
func TestWriteThatRepairHasOvertakenReportsANewFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.isPeerGone.Store(true)
	c.waitForAuthority()
	fast, slow := c.getNode(ids.SiteA, 1), c.getNode(ids.SiteA, 2)
	writeFile := func(node *testNode, file testFile) (isNew bool) {
		sent, _ := node.getStamp()
		isNew, err := commitSink(c.ctx, node.Local.newLocalSink(file.Key, sent), iobuffer.CopyShared(file.data))
		require.NoError(t, err)
		return isNew
	}
	for _, file := range c.newFiles(1) {
		require.True(t, writeFile(fast, file))
		_, err := slow.Repairer.pullMissingFiles(c.ctx, fast.self, getInfos(file))
		require.NoError(t, err)
		require.True(t, writeFile(slow, file), "size %d", file.Size)
		require.False(t, writeFile(slow, file), "a repeated upload of size %d", file.Size)
	}
}
