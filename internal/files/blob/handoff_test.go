package blob

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

func TestDeleteDuringAnEarlierBatchOfAHandoffStaysInEffect(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	deleted, large := c.newFile(smallSize), c.newFile(largeSize)
	list := c.getList(ids.SiteA, deleted)
	replicas, holder := placement.GetReplicas(list), c.getOtherNode(ids.SiteA, list...).self
	for !slices.Contains(placement.GetReplicas(c.getList(ids.SiteA, large)), holder) {
		large = c.newFile(largeSize)
	}
	c.uploadToOneSite(c.nodes[holder], large)
	c.waitForReplicas(ids.SiteA, large)
	c.putCopies(deleted, replicas...)
	c.killWithCopy(holder, deleted)
	c.startNode(holder)
	node := c.nodes[holder]
	c.waitUntil(func(t *assert.CollectT) {
		origins, err := node.Repairer.findCopyOrigins(c.ctx, []ids.FileKey{deleted.Key})
		require.NoError(t, err)
		require.True(t, origins[deleted.Key].IsConfirmed())
	})
	c.streamedReadDelay.Store(int64(time.Hour))
	defer c.streamedReadDelay.Store(0)
	deleteOtherCopies := func(file testFile) {
		for _, other := range c.getHolders(ids.SiteA, file) {
			if other != holder {
				_, err := c.nodes[other].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64, UploadedBefore: time.Now().Add(time.Hour)})
				require.NoError(t, err)
			}
		}
	}
	deleteOtherCopies(large)
	result := make(chan error, 1)
	go func() { result <- node.Repairer.handOffFiles(c.ctx, replicas, getInfos(large, deleted)) }()
	time.Sleep(100 * time.Millisecond)
	// These deletes are no round of cleanup, so a repair between two of them can restore a copy.
	c.waitUntil(func(t *assert.CollectT) {
		deleteOtherCopies(deleted)
		time.Sleep(100 * time.Millisecond)
		locations, err := node.Quorum.collectEvidence(c.ctx, []ids.FileKey{deleted.Key})
		require.NoError(t, err)
		require.NotEqual(t, existenceProven, locations[0].getExistence())
	})
	c.streamedReadDelay.Store(0)
	require.NoError(t, <-result)
	locations, err := node.Quorum.collectEvidence(c.ctx, []ids.FileKey{deleted.Key})
	require.NoError(t, err)
	require.NotEqual(t, existenceProven, locations[0].getExistence())
}
