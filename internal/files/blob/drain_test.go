package blob

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// A shard settles owed files only when a whole call of Drain has returned.
func TestConcurrentDrainsDoNotInterleaveTheirBatches(t *testing.T) {
	t.Parallel()
	const batchesPerPage = 8
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node := c.getNode(ids.SiteB, 1)
	var pages [2][]testFile
	for index := range len(pages) * batchesPerPage {
		file := c.newFile(pack.ChunkSize/2 + 1)
		c.putCopies(file, c.siteNodes[ids.SiteA]...)
		pages[index%len(pages)] = append(pages[index%len(pages)], file)
	}
	require.NoError(t, node.Backlog.drainBatches.Acquire(c.ctx, maxDrainBatches))
	var drains sync.WaitGroup
	defer drains.Wait()
	for _, page := range pages {
		drains.Go(func() { assert.Empty(t, node.Backlog.Drain(c.ctx, getInfos(page...))) })
	}
	defer node.Backlog.drainBatches.Release(maxDrainBatches)
	for storedCounts := [2]int{}; storedCounts != [2]int{batchesPerPage, batchesPerPage}; {
		// While the test holds every unit of drainBatches, each batch that has started has ended.
		node.Backlog.drainBatches.Release(1)
		require.NoError(t, node.Backlog.drainBatches.Acquire(t.Context(), 1))
		require.NoError(t, c.ctx.Err())
		storedCounts = [2]int{}
		for index, page := range pages {
			for _, file := range page {
				storedCounts[index] += min(len(c.getHolders(ids.SiteB, file)), 1)
			}
		}
		require.False(t, storedCounts[0]%batchesPerPage != 0 && storedCounts[1]%batchesPerPage != 0, "both pages are partly stored: %v", storedCounts)
		time.Sleep(time.Millisecond)
	}
}
