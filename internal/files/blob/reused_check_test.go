package blob

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/test/knownbug"
)

type slowFile struct {
	vfs.File
	readDelay *atomic.Int64
}

func (f slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	// A lower delay also ends the reads in progress.
	for startTime := time.Now(); time.Since(startTime) < time.Duration(f.readDelay.Load()); {
		time.Sleep(min(time.Duration(f.readDelay.Load())-time.Since(startTime), 20*time.Millisecond))
	}
	return f.File.ReadAt(buffer, offset)
}

// The check of one file outlasts both an ordinary lookup and the request's timeout.
func TestRequestBeyondItsBudgetFindsRecentDamage(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(2*largeSize)
	c.uploadToOneSite(node, file)
	c.waitForReplicas(ids.SiteA, file)
	c.streamedReadDelay.Store(int64(queryTimeout / 8))
	ctx, cancel := watchdog.WithTimeout(c.ctx, queryTimeout)
	defer cancel()
	require.NoError(t, node.Resolver.Check(ctx, getInfos(file)))
	c.corruptSilently(ids.SiteA, file)
	require.Error(t, node.Resolver.CheckLocalCopies(c.ctx, getInfos(file)), "an earlier check hides the damage")
	require.Error(t, node.Resolver.Check(c.ctx, getInfos(file)), "an earlier check hides the damage")
}

func TestCheckInSeveralBatchesCoversEveryFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, files := c.getNode(ids.SiteA, 1), c.newFiles(6)
	c.uploadToOneSite(node, files...)
	infos := getInfos(files...)
	for index := range infos {
		infos[index].Size = maxCheckBatchSize / 2
	}
	require.NoError(t, node.Resolver.Check(c.ctx, infos))
	c.corruptSilently(ids.SiteA, files[3])
	locations, err := node.Resolver.findIntactCopies(c.ctx, infos)
	require.NoError(t, err)
	require.Equal(t, infos[3:4], selectFiles(infos, locations, func(found *location) bool { return found.holderCount == 0 }))
}

func TestLongCheckWaitsForNoOtherTenant(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, files := c.getNode(ids.SiteA, 1), c.newFiles(1)
	c.uploadToOneSite(node, files...)
	infos := getInfos(files...)
	infos[0].Size = maxCheckBatchSize
	otherTenant := testTenant
	otherTenant[0]++
	slots, release := node.Resolver.checkSlots.getSlots(otherTenant)
	require.NoError(t, slots.Acquire(c.ctx, maxCheckBatches))
	require.NoError(t, node.Resolver.Check(c.ctx, infos))
	release()
	require.Empty(t, node.Resolver.checkSlots.tenants)
}

func TestSharedCheckOutlastsTheRequestThatBeganIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
	c.uploadToOneSite(node, file)
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Millisecond)
	defer cancel()
	minRun := node.Resolver.batchChecks.GetNextNumber()
	_, err := node.Resolver.shareBatchCheck(ctx, getInfos(file), minRun, semaphore.NewWeighted(0))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	locations, err := node.Resolver.shareBatchCheck(c.ctx, getInfos(file), minRun, semaphore.NewWeighted(1))
	require.NoError(t, err)
	require.Positive(t, locations[0].holderCount)
}

func TestAbandonedRequestDoesNotRestartSharedCheck(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
	c.uploadToOneSite(node, file)
	resolver, slots := node.Resolver, semaphore.NewWeighted(1)
	require.True(t, slots.TryAcquire(1))
	minRun := resolver.batchChecks.GetNextNumber()
	startRequest := func(ctx context.Context, expectedWaiterCount int) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := resolver.shareBatchCheck(ctx, getInfos(file), minRun, slots)
			result <- err
		}()
		c.waitUntil(func(t *assert.CollectT) {
			resolver.batchContexts.mutex.Lock()
			defer resolver.batchContexts.mutex.Unlock()
			require.Greater(t, resolver.batchChecks.GetNextNumber(), minRun)
			for _, entry := range resolver.batchContexts.entries {
				require.Equal(t, expectedWaiterCount, entry.waiterCount)
			}
		})
		return result
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	abandoned, waiting := startRequest(ctx, 1), startRequest(c.ctx, 2)
	cancel()
	require.ErrorIs(t, <-abandoned, context.Canceled)
	slots.Release(1)
	require.NoError(t, <-waiting)
	require.Equal(t, minRun+1, resolver.batchChecks.GetNextNumber(), "the check was restarted")
	require.Empty(t, resolver.batchContexts.entries)
}

func (c *testCluster) checkForWrite(node *testNode, checkID ids.Check, files []ids.FileInfo) error {
	results := make(chan func(context.Context) error, 1)
	node.Resolver.StartCheck(files, checkID, func(finishCheck func(context.Context) error) { results <- finishCheck })
	if finishCheck := <-results; finishCheck != nil {
		return finishCheck(c.ctx)
	}
	return nil
}

// The check of the file outlasts the timeout of a lookup, so only a repeat of a write can succeed.
func TestWriteBeyondItsBudgetFindsRecentDamage(t *testing.T) {
	const firstWrite, secondWrite = ids.Check(10), ids.Check(11)
	for name, checkFile := range map[string]func(*testCluster, *testNode, ids.Check, []ids.FileInfo) error{
		"signature": (*testCluster).checkForWrite,
		"reference": func(c *testCluster, node *testNode, checkID ids.Check, files []ids.FileInfo) error {
			node.Resolver.PrefetchPins(files, ids.SpeculativeCheck)
			sizes, err := node.Resolver.Resolve(WithCheckID(c.ctx, checkID), getKeys(files))
			if err == nil && sizes[0] == UnknownSize {
				return errAbsent
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3)
			node, file := c.getNode(ids.SiteA, 1), c.newFile(2*largeSize)
			c.uploadToOneSite(node, file)
			c.waitForReplicas(ids.SiteA, file)
			time.Sleep(recentLifetime)
			c.streamedReadDelay.Store(int64(queryTimeout / time.Duration(pack.GetChunkCount(2*largeSize)-1)))
			c.waitUntil(func(t *assert.CollectT) {
				require.NoError(t, checkFile(c, c.getNode(ids.SiteA, 2), firstWrite, getInfos(file)))
			})
			time.Sleep(recentLifetime)
			c.corruptSilently(ids.SiteA, file)
			require.Error(t, checkFile(c, node, secondWrite, getInfos(file)), "an earlier check hides the damage")
		})
	}
}

// A late transfer can replace the pack, which discards the result of the earlier check.
func TestGateBeyondItsBudgetFindsRecentDamage(t *testing.T) {
	knownbug.AllowFailure(t, "JF1", "an earlier check hides the damage")
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(largeSize)
	c.uploadToOneSite(node, file)
	c.corruptSilently(ids.SiteA, file)
	check := node.packs.BeginCheck(true)
	time.Sleep(time.Second) // The gate reads the step's other files.
	_, err := node.Local.verifyLocal(file.Key, check)
	require.Error(t, err, "an earlier check hides the damage")
}
