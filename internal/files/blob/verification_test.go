package blob

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

func (f fillableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if err, isFailing := f.cluster.openErrors.Load(f.node); isFailing && strings.Contains(path, "/streamed/") {
		return nil, err.(error)
	}
	file, err := f.FS.Open(path, options...)
	if err == nil && strings.Contains(path, "/streamed/") {
		file = slowFile{file, &f.cluster.streamedReadDelay}
	}
	return file, err
}

// startWithSurplusCopy returns a large file that is on its replicas at site a, and on holder, which is down and no member of its group.
func startWithSurplusCopy(t *testing.T) (c *testCluster, file testFile, replicas []ids.NodeID, holder ids.NodeID) {
	t.Parallel()
	c = newTestCluster(t, 6)
	file = c.newFile(largeSize)
	list := c.getList(ids.SiteA, file)
	replicas, holder = list[:replicaCount], c.getOtherNode(ids.SiteA, list...).self
	c.waitForAuthority()
	for _, id := range append([]ids.NodeID{holder}, replicas...) {
		node := c.nodes[id]
		writer := node.packs.NewWriter(file.Key)
		for chunk := range slices.Chunk(file.data, pack.ChunkSize) {
			require.NoError(t, writer.Write(chunk))
		}
		_, err := writer.Commit(node.packs.GetTime(), pack.OriginUpload)
		require.NoError(t, err)
		if id == holder {
			c.killNode(holder)
		}
	}
	return c, file, replicas, holder
}

func TestHandoffKeepsACopyUntilAllReplicasHaveReadTheirs(t *testing.T) {
	c, file, replicas, holder := startWithSurplusCopy(t)
	c.openErrors.Store(replicas[0], syscall.EMFILE)
	c.stopNode(replicas[0]) // It may have the pack open.
	c.startNode(replicas[0])
	for _, node := range replicas[1:] {
		c.corruptCopy(node, file, 0)
	}
	c.startNode(holder)
	require.Never(t, func() bool { return c.nodes[holder].packs.VerifyHash(file.Key) != nil }, 2*evictionDelay, 50*time.Millisecond)

	c.openErrors.Clear()
	c.waitForReplicas(ids.SiteA, file)
	for _, node := range replicas {
		require.NoError(t, c.nodes[node].packs.VerifyHash(file.Key))
	}
}

// The replica that is down keeps the handoff from running.
func TestMisplacedFileCountsAsCopiedOnceAWriteQuorumHasReadIt(t *testing.T) {
	c, file, replicas, holder := startWithSurplusCopy(t)
	c.killNode(replicas[0])
	c.corruptCopy(replicas[1], file, 0)
	c.startNode(holder)
	c.waitUntil(func(t *assert.CollectT) { require.True(t, c.nodes[holder].Repairer.CheckMisplacedFiles()) })
	require.Contains(t, c.getHolders(ids.SiteA, file), holder)
	for _, node := range replicas[1:] {
		require.NoError(t, c.nodes[node].packs.VerifyHash(file.Key))
	}
}
