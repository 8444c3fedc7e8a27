package blob

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestAbandonDiscardsQueuedBytes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	local := ids.NewNodeID(ids.SiteA, 1)
	// The restarted node completes no handshake with the stalled site, so all segments stay in its queue.
	c.stopNode(local)
	for _, node := range c.siteNodes[ids.SiteB] {
		c.network.SetStalled(node, true)
	}
	c.startNode(local)
	upload := c.uploadFile(c.nodes[local], c.newFile(400_000))
	upload.Abandon()
	for _, node := range c.siteNodes[ids.SiteB] {
		c.network.SetStalled(node, false)
	}
	if upload.peerWrite != nil {
		_, err := decodeWriteResult(upload.peerWrite.WaitForReply(c.ctx))
		require.Error(t, err, "the peer site received the whole file")
	}
	requireNoReservations(c)
}

func TestAbandonedUploadIsNotPushedToAReturnedSite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, abandonedFile, referencedFile := c.getNode(ids.SiteA, 1), c.newFile(smallSize), c.newFile(smallSize)
	c.uploadToOneSite(node, abandonedFile, referencedFile)
	abandoned := &Upload{FileInfo: abandonedFile.FileInfo, peer: node.Peer}
	abandoned.Abandon()
	require.NoError(t, abandoned.WaitUntilNearlyAtPeer(c.ctx))
	c.waitUntil(func(t *assert.CollectT) {
		require.NoError(t, (&Upload{FileInfo: referencedFile.FileInfo, peer: node.Peer}).WaitUntilNearlyAtPeer(c.ctx))
		require.Len(t, c.getHolders(ids.SiteB, referencedFile), 3)
	})
	require.Empty(t, c.getHolders(ids.SiteB, abandonedFile))
}
