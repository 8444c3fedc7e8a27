package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

func TestStepBehindALongQueueWaitsForTheOutcomeOfItsFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for _, isStalled := range []bool{false, true} {
		c.network.SetStalled(ids.NewNodeID(ids.SiteB, 1), isStalled)
		upload := c.uploadFile(c.getNode(ids.SiteA, 1), c.newFile(smallSize))
		upload.peerLag = time.Hour
		require.NoError(t, upload.WaitUntilNearlyAtPeer(c.ctx))
		require.True(t, upload.peerWrite.IsFinished() || upload.peerWrite.IsLost())
	}
}

func TestLargeFileDoesNotOverlapItsStepOnAnUnmeasuredRoute(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.network.SetStalled(ids.NewNodeID(ids.SiteB, 1), true)
	require.False(t, c.uploadFile(c.getNode(ids.SiteA, 1), c.newFile(2*pack.ChunkSize)).CanOverlapStep())
}
