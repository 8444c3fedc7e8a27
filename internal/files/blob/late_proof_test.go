package blob

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
)

// purgingRecords finds a reference for every file, and calls afterSearch before that reply arrives.
type purgingRecords struct {
	Records
	afterSearch func()
}

func (r purgingRecords) FindReferenced(_ context.Context, keys []ids.FileKey) ([]bool, error) {
	r.afterSearch()
	isReferenced := make([]bool, len(keys))
	for index := range isReferenced {
		isReferenced[index] = true
	}
	return isReferenced, nil
}

// isRuledOut reports whether a download of file at node gets 404 if no envelope references it.
func (c *testCluster) isRuledOut(node *testNode, file testFile) bool {
	unproven, err := node.Downloader.FindUnprovenFiles(c.ctx, []ids.FileKey{file.Key})
	require.NoError(c.tb, err)
	return len(unproven) > 0 && unproven[0].Err == nil
}

func TestPurgeAfterTheLastSearchOfAFetchStaysInEffect(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node, reader, file := c.getNode(ids.SiteA, 1), c.getNode(ids.SiteA, 2), c.newFile(smallSize)
	wasRuledOut := false
	node.SuspectFiles.records.Store(new(Records(purgingRecords{afterSearch: func() { wasRuledOut = c.isRuledOut(reader, file) }})))
	require.NoError(t, node.Peer.storeFetchedFile(c.ctx, file.Key, false, func(origin pack.Origin) error {
		return node.Quorum.writeToSite(c.ctx, file.Key, origin, file.data)
	}))
	require.False(t, wasRuledOut && c.getSiteExistence(reader, file) == existenceProven, "the file exists again after its 404")
}

// The write of the handoff proves the deleted file again for a grace period, so no 404 may precede it.
func TestNoNodeRulesOutADeletedFileBeforeTheWriteOfItsHandoff(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	replicas, holder := placement.GetReplicas(list), c.getOtherNode(ids.SiteA, list...).self
	c.putCopies(file, replicas...)
	c.killWithCopy(holder, file)
	c.startNode(holder)
	node := c.nodes[holder]
	c.waitUntil(func(t *assert.CollectT) {
		origins, err := node.Repairer.findCopyOrigins(c.ctx, []ids.FileKey{file.Key})
		require.NoError(t, err)
		require.True(t, origins[file.Key].IsConfirmed())
	})
	writeBudget := node.Backlog.drainWrites
	require.NoError(t, writeBudget.Acquire(c.ctx, maxDrainWriteBytes))
	result := make(chan error, 1)
	go func() { result <- node.Repairer.handOffFiles(c.ctx, replicas, getInfos(file)) }()
	// TryAcquire fails once the write waits for the budget.
	c.waitUntil(func(t *assert.CollectT) { require.False(t, writeBudget.TryAcquire(0)) })
	// These deletes are no round of cleanup, so a repair between two of them can restore a copy.
	c.waitUntil(func(t *assert.CollectT) {
		for _, replica := range replicas {
			_, err := c.nodes[replica].Local.DeleteFiles([]ids.FileKey{file.Key}, pack.DeleteCondition{Epoch: math.MaxUint64, UploadedBefore: time.Now().Add(time.Hour)})
			require.NoError(t, err)
		}
		require.Equal(t, existenceDeleted, c.getSiteExistence(node, file))
	})
	for _, reader := range c.nodes {
		assert.False(t, c.isRuledOut(reader, file), "node %s rules the file out before the write of its handoff", reader.self)
	}
	writeBudget.Release(maxDrainWriteBytes)
	require.NoError(t, <-result)
	c.waitUntil(func(t *assert.CollectT) { require.False(t, node.Local.pendingProofs.isPending(file.Key)) })
}

// The fetching node stalls between its search and its renewal.
func TestRenewalAfterTheEndOfItsLeaseIsIgnored(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.waitForAuthority()
	node, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
	node.SuspectFiles.records.Store(new(Records(purgingRecords{afterSearch: func() {
		for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
			require.False(t, c.isRuledOut(c.getNode(site, 2), file), "site %s ignores the pending proof", site)
		}
		c.waitUntil(func(t *assert.CollectT) { require.True(t, c.isRuledOut(c.getNode(ids.SiteB, 2), file)) })
	}})))
	require.NoError(t, node.Peer.storeFetchedFile(c.ctx, file.Key, false, func(origin pack.Origin) error {
		return node.Quorum.writeToSite(c.ctx, file.Key, origin, file.data)
	}))
	c.requireDurable(ids.SiteA, file)
	require.True(t, c.isRuledOut(node, file), "the file exists again after its 404")
}
