package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

func TestFetchKeepsItsChunksWhileQueuedBehindOtherReads(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteB, 1), c.newFile(3*pack.ChunkSize)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	for _, partner := range c.siteNodes[ids.SiteA] {
		for range maxReadsPerConnection {
			release, err := node.Quorum.acquireReadSlot(c.ctx, partner, transport.ChannelBulkStream)
			require.NoError(t, err)
			time.AfterFunc(flightTimeout+time.Second, release)
		}
	}
	require.NoError(t, node.Peer.startFetch(file.FileInfo).waitUntilFinished(c.ctx))
	c.requireDurable(ids.SiteB, file)
}

func TestQueuedFlightTimesOutOnlyWithoutWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitDuration = time.Minute
		flightCtx, cancelFlight := watchdog.WithTimeout(t.Context(), flightTimeout)
		defer cancelFlight()
		waiterCtx, cancelWaiter := context.WithTimeout(t.Context(), waitDuration)
		defer cancelWaiter()
		state, startTime := &flight{}, time.Now()
		go func() { _ = state.waitUntilFinished(waiterCtx) }()
		require.Error(t, state.acquireBudget(flightCtx, semaphore.NewWeighted(0), 1))
		require.WithinDuration(t, startTime.Add(waitDuration+flightTimeout), time.Now(), progressInterval)
	})
}

func TestBacklogStopsCopyingFileThatWasFetched(t *testing.T) {
	t.Parallel()
	const chunkCount = 8
	c := newTestCluster(t, 3)
	file := c.newFile(chunkCount * pack.ChunkSize)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	fetcher := c.getNode(ids.SiteB, 1).Backlog
	fetchFile := sync.OnceValue(func() error { return <-startEnsure(c.getNode(ids.SiteB, 2), false, file) })
	var pullCount atomic.Int64
	require.Empty(t, fetcher.copyBatchToSite(c.ctx, getInfos(file), func(ctx context.Context, reads []*chunkRead) error {
		pullCount.Add(1)
		if err := fetchFile(); err != nil {
			return err
		}
		return (&peerSource{fetcher: fetcher}).pullChunks(ctx, reads)
	}))
	require.Less(t, pullCount.Load(), int64(chunkCount))
	c.requireDurable(ids.SiteB, file)
}

func TestDownloadOfMissingLargeFileSendsNoByteBeforeItsFetchEnds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteB, 1), c.newFile(3*pack.ChunkSize)
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	var releases []func()
	for _, partner := range c.siteNodes[ids.SiteA] {
		for range maxReadsPerConnection {
			release, err := node.Quorum.acquireReadSlot(c.ctx, partner, transport.ChannelBulkStream)
			require.NoError(t, err)
			releases = append(releases, release)
		}
	}
	reader, _, err := node.Downloader.Open(c.ctx, file.Key)
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.ReadSlice(file.Size)
	requireCode(t, problem.Unavailable, err)
	for _, release := range releases {
		release()
	}
	c.waitForReplicas(ids.SiteB, file)
	c.requireDownloads(node, file)
}
