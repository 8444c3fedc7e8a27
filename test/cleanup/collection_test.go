package cleanup

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestPurgeGivesDiskSpaceBack(t *testing.T) {
	f := startFixture(t, time.Second)
	kept, shared, orphan := newTestFile(100<<10), newTestFile(4<<10), newTestFile(4<<10)
	purged := []testFile{newTestFile(3 << 20), newTestFile(900 << 10), newTestFile(900 << 10), newTestFile(100)}
	f.mustCreateEnvelope("a", kept, shared)
	envelopeID := f.mustCreateEnvelope("b", append(purged, shared)...)
	_, err := f.clients["a"].UploadFile(t.Context(), orphan.File)
	require.NoError(t, err)
	// Downloads at both sites must not keep the file alive.
	f.waitForNotFound(orphan)
	f.waitForRounds()
	f.waitForFileCount(2 + len(purged))

	purgeTime := time.Now()
	require.NoError(t, voidAndPurge(t.Context(), f.clients["a"], envelopeID))
	f.waitForCopies(false, append(purged, orphan)...)
	t.Logf("the bytes left all disks %s after the purge", time.Since(purgeTime))
	f.waitForFileCount(2)
	for _, node := range f.File.Nodes {
		f.WaitUntil("the packs of "+node.Name+" hold little more than the live files", func() error {
			var packBytes int64
			err := f.visitPacks(node.Name, func(_ string, size int64) error {
				packBytes += size
				return nil
			})
			if packBytes > 1<<20 {
				return fmt.Errorf("the packs have %d bytes", packBytes)
			}
			return err
		})
	}

	roundCount := f.getRoundCount("a")
	f.ApplyFaults("kill a", "start a")
	require.GreaterOrEqual(t, f.getRoundCount("a"), roundCount)
	f.WaitUntilHealthy()
	f.waitForRounds()
	f.waitForFileCount(2)
	f.requireServedAlone(kept, shared)
}

// TestReuploadAtEveryDeletionStage uploads a purged file again after delays that span a round and its
// compaction, so the upload meets the file released, checked, partly deleted, deleted and compacted.
func TestReuploadAtEveryDeletionStage(t *testing.T) {
	const workerCount, cycleCount = 24, 4
	for _, gracePeriod := range []time.Duration{noGracePeriod, time.Second} {
		t.Run(fmt.Sprint("grace period ", gracePeriod), func(t *testing.T) {
			f := startFixture(t, gracePeriod)
			var files []testFile
			var collectedCount atomic.Int64
			workers, ctx := errgroup.WithContext(t.Context())
			for workerIndex := range workerCount {
				file := newTestFile(2000 + workerIndex/(workerCount-2)<<20)
				files = append(files, file)
				workers.Go(func() error {
					for cycle := 0; ; cycle++ {
						c := f.clients[testcluster.Sites[(workerIndex+cycle)%2]]
						if _, err := c.GetFileSize(ctx, file.SHA256); cycle > 0 && client.HasCode(err, client.CodeNotFound) {
							collectedCount.Add(1)
						}
						envelopeID, err := uploadAndReference(ctx, c, file, gracePeriod)
						if err != nil || cycle == cycleCount {
							return err
						}
						time.Sleep(gracePeriod)
						for _, reader := range f.clients {
							if err := checkDownload(ctx, reader, file); err != nil {
								return fmt.Errorf("referenced file: %w", err)
							}
						}
						if err := voidAndPurge(ctx, c, envelopeID); err != nil {
							return err
						}
						time.Sleep(time.Duration(workerIndex*workerIndex)*2*time.Millisecond + time.Duration(cycle)*roundInterval/cycleCount)
					}
				})
			}
			require.NoError(t, workers.Wait())
			t.Logf("%d of %d uploads found the file collected at both sites", collectedCount.Load(), workerCount*cycleCount)
			f.waitForRounds()
			f.requireServedAlone(files...)
			f.WaitUntilHealthy()
			f.waitForCopies(true, files...)
		})
	}
}

// uploadAndReference repeats the upload only if the grace period has passed, after which the file may be gone.
func uploadAndReference(ctx context.Context, c *client.Client, file testFile, gracePeriod time.Duration) (envelopeID string, err error) {
	for {
		uploadTime := time.Now()
		if _, err := c.UploadFile(ctx, file.File); err != nil {
			return "", err
		}
		envelopeID, err := createEnvelope(ctx, c, file.GetReference())
		if !client.HasCode(err, client.CodeFileNotFound) || time.Since(uploadTime) < gracePeriod {
			return envelopeID, err
		}
	}
}

func TestNothingIsCollectedDuringAnOutage(t *testing.T) {
	f := startFixture(t, time.Second)
	file, orphan, referencedLater := newTestFile(4<<10), newTestFile(4<<10), newTestFile(4<<10)
	envelopeID := f.mustCreateEnvelope("a", file)
	require.NoError(t, voidEnvelope(t.Context(), f.clients["a"], envelopeID))
	f.ApplyFaults("cut a b")
	for _, site := range testcluster.Sites {
		f.WaitForState(site, client.StateAlone)
	}
	roundCount := f.getRoundCount("a")
	for _, uploaded := range []testFile{orphan, referencedLater} {
		_, err := f.clients["a"].UploadFile(t.Context(), uploaded.File)
		require.NoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.Error(t, f.clients["a"].PurgeEnvelope(ctx, envelopeID))
	require.Equal(t, roundCount, f.getRoundCount("a"))
	require.NoError(t, checkDownload(t.Context(), f.clients["a"], orphan))
	require.NoError(t, checkDownload(t.Context(), f.clients["b"], file))
	_, err := createEnvelope(t.Context(), f.clients["a"], referencedLater.GetReference())
	require.NoError(t, err)

	f.ApplyFaults("heal")
	require.NoError(t, f.clients["a"].PurgeEnvelope(t.Context(), envelopeID))
	f.waitForCopies(false, file, orphan)
	f.WaitUntilHealthy()
	f.waitForFileCount(1)
	f.requireServedAlone(referencedLater)
}

func TestStaleCopyOfReturningReplicaIsCollected(t *testing.T) {
	f := startFixture(t, time.Second)
	kept, purged := newTestFile(4<<10), newTestFile(4<<10)
	f.mustCreateEnvelope("a", kept)
	envelopeID := f.mustCreateEnvelope("a", purged)
	f.waitForCopies(true, kept, purged)
	f.ApplyFaults("kill a2")
	require.NoError(t, voidAndPurge(t.Context(), f.clients["b"], envelopeID))
	f.waitForNotFound(purged)
	require.NotEmpty(t, f.findOnDisk("a2", purged))

	f.ApplyFaults("start a2")
	f.waitForCopies(false, purged)
	f.WaitUntilHealthy()
	f.waitForFileCount(1)
	f.waitForNotFound(purged)
	f.requireServedAlone(kept)
}
