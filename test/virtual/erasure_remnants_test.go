package virtual

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// purgeWithRepeats purges a voided envelope, and repeats the request that newRequest returns for its signed file until stop is called.
func (f *erasureFixture) purgeWithRepeats(newRequest func(envelopeID string, file history.File) scenario.AttemptFunc) (file history.File, stop func()) {
	file = history.NewFile(scenario.SmallFileSize)
	f.markers = append(f.markers, file.GetContent()[:32])
	envelopeID := f.WaitForSuccess("a", f.NewCreate(file)).EnvelopeID
	f.WaitForSuccess("a", f.NewAction(envelopeID, client.StepVoid))
	time.Sleep(erasureGracePeriod)
	attempt := newRequest(envelopeID, file)
	stop = f.RunInBackground(func(ctx context.Context) {
		var requests sync.WaitGroup
		defer requests.Wait()
		for clock.Sleep(ctx, 20*time.Millisecond) == nil {
			requests.Go(func() { f.SendOnce("a1", attempt) })
		}
	})
	f.WaitForSuccess("a", f.NewPurge(envelopeID))
	f.purgeEnvelope()
	return file, stop
}

func (f *erasureFixture) newSignatureByHash(envelopeID string, file history.File) scenario.AttemptFunc {
	request := f.Recorder.NewRequest(client.StepSign)
	request.PartyID, request.Files = workload.NewParties(1)[0].ID, []history.File{file}
	return f.NewWrite(envelopeID, request)
}

func TestRefusedWritesToAPurgedEnvelopeDoNotDelayItsErasure(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		file, stop := f.purgeWithRepeats(f.newSignatureByHash)
		defer stop()
		time.Sleep(erasureGracePeriod + erasureDeadline)
		f.requireNoMarkers()
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer("b", f.NewDownload(file)).Status)
	})
}

func TestRefusedInlineFilesDoNotDelayTheErasure(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		file, stop := f.purgeWithRepeats(func(envelopeID string, file history.File) scenario.AttemptFunc {
			return f.NewAction(envelopeID, client.StepSign, file)
		})
		defer stop()
		time.Sleep(erasureGracePeriod + erasureDeadline)
		f.requireNoMarkers()
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer("b", f.NewDownload(file)).Status)
	})
}

func TestNewArchiveMakesNoErasedPurgeLate(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[0]))
		time.Sleep(2 * erasureDeadline)
		f.WaitUntilErasureIsReported()
		attachTime := time.Now().Truncate(time.Second)
		f.Virtual.GetArchiveStore("a").SetFault(func(context.Context, string, string) error {
			time.Sleep(300 * time.Millisecond)
			return nil
		})
		f.attachOwnArchives("a")
		for range 20 {
			if status := f.WaitForErasureReport("any report", func(*diagnostics.Report) bool { return true }).Sites[0].Erasure; status != nil {
				require.False(t, status.OldestPurgeTime.Before(attachTime), "the purge of %s is pending again", status.OldestPurgeTime)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}, func(options *testcluster.Options) { options.ShardCount, options.EraseWithin = 2, erasureDeadline })
}

func TestPinnedFileOfAPurgedEnvelopeHoldsBackTheWatermark(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		voidedID := f.WaitForSuccess("a", f.NewCreate(f.sharedFile)).EnvelopeID
		f.WaitForSuccess("a", f.NewAction(voidedID, client.StepVoid))
		file, stop := f.purgeWithRepeats(func(_ string, file history.File) scenario.AttemptFunc { return f.newSignatureByHash(voidedID, file) })
		time.Sleep(2 * erasureDeadline)
		require.NotEmpty(t, f.findMarkerFiles("a", file.GetContent()[:32]), "the refused requests have not postponed the delete")
		report := f.WaitForErasureReport("any report", func(*diagnostics.Report) bool { return true })
		require.NotNil(t, report.Sites[0].Erasure)
		require.Contains(t, report.Sites[0].Erasure.Obstacle, "cleanup has not deleted 1 unreferenced files")
		stop()
		f.requireErasureOnceReported()
	})
}

func TestErasureFindsAFileWithoutQueueEntries(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		file := history.NewFile(scenario.SmallFileSize)
		f.markers = append(f.markers, file.GetContent()[:32])
		f.WaitForSuccess("a", f.NewUpload(file))
		f.InjectFaults("stop a", "stop b")
		for _, site := range history.Sites {
			require.NoError(t, f.Virtual.AccessDisks(site, dropCandidates))
		}
		f.InjectFaults("start a", "start b")
		f.WaitForRecovery()
		f.purgeEnvelope()
		f.requireErasureOnceReported()
	})
}

// dropCandidates empties the cleanup queue of a stopped node.
func dropCandidates(disk vfs.FS) error {
	store, err := pack.Open(pack.Options{FS: disk, Directory: path.Join(virtualcluster.DataDirectory, "files")})
	if err != nil {
		return err
	}
	defer store.Close()
	page, err := store.ListCandidates(store.GetTime().Add(time.Hour), ids.FileGroupCount)
	if err != nil || len(page.Keys) == 0 {
		return fmt.Errorf("the queue has %d candidates: %w", len(page.Keys), err)
	}
	return store.AdvanceCandidates(page.Cursor)
}

func TestErasureRemovesReplacedFiles(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		for _, name := range []string{"replaced-commit.log", ".commit.log.new", "records/replaced-000028.log", "records/.000028.sst.new"} {
			require.NoError(t, f.Virtual.AccessDisks("a3", func(disk vfs.FS) error {
				return atomicfile.WriteTo(disk, path.Join(virtualcluster.DataDirectory, name), f.markers[0], atomicfile.Sync)
			}))
		}
		f.purgeEnvelope()
		f.requireErasureOnceReported()
	})
}

func TestErasureIsReportedOnlyAfterTheUnfinishedBundlesAreGone(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		f.waitUntilArchived("a", "b")
		store := f.Virtual.GetArchiveStore("a")
		key := f.listBundles(store)[0]
		content := f.readObject(store, key)
		f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[0]))
		f.WaitForErasureReport("the purge is pending", func(report *diagnostics.Report) bool { return report.Sites[0].Erasure != nil })
		f.waitForArchive("a", "has erased the bundle", func(*archiveapi.Status) bool { return len(f.listBundles(store)) == 0 })
		// A deposed leader that is killed during its write leaves this.
		store.SetObject(key+"~1", content)
		f.WaitUntilErasureIsReported()
		require.NotContains(t, store.CopyObjects(), key+"~1")
	}, func(options *testcluster.Options) {
		withArchiveAfter(0)(options)
		options.ShardCount, options.FileGracePeriod, options.GCInterval, options.EraseWithin = 2, erasureGracePeriod, time.Second, erasureDeadline
	})
}

// appendToLastPack leaves data as the incomplete last write of a stopped node.
func appendToLastPack(disk vfs.FS, data []byte) error {
	directory := path.Join(virtualcluster.DataDirectory, "files/log/0")
	names, err := disk.List(directory)
	if err != nil {
		return err
	}
	packPath := path.Join(directory, slices.Max(names))
	content, err := atomicfile.ReadFile(disk, packPath)
	if err != nil {
		return err
	}
	return atomicfile.WriteTo(disk, packPath, append(content, data...), atomicfile.Sync)
}

// A write to a pack takes no virtual time, so this test adds the incomplete write of each kill itself. Its first
// round purges only the envelopes of those writes, so that no delete makes their packs due.
func TestNoPurgedBytesRemainOnceReportedAfterKillsDuringWrites(t *testing.T) {
	runForEachSeed(t, "1-1", func(t *testing.T, s *scenario.Scenario, seed uint64) {
		random, api := rand.New(rand.NewPCG(seed, 2)), s.NewUnrecordedClient("a")
		var purged []*scenario.MarkedEnvelopes
		for roundIndex := range 2 {
			var created, interrupted []*scenario.MarkedEnvelopes
			stopWriting := s.RunInBackground(func(ctx context.Context) {
				for ctx.Err() == nil {
					marked, err := scenario.CreateMarkedEnvelopes(t.Context(), api, scenario.MarkedKind(len(created))%scenario.MarkedKindCount)
					if created = append(created, marked); err != nil {
						t.Error(err)
						return
					}
				}
			})
			var killedNodes []string
			for range 3 {
				node := s.File.Nodes[random.IntN(2*3)].Name
				time.Sleep(time.Duration(300+random.IntN(500)) * time.Millisecond)
				s.InjectFaults([]string{"kill ", "power-off "}[random.IntN(2)] + node)
				marked, err := scenario.CreateMarkedEnvelopes(t.Context(), api, scenario.MarkedImport)
				require.NoError(t, err)
				interrupted = append(interrupted, marked)
				require.NoError(t, s.Virtual.AccessDisks(node, func(disk vfs.FS) error { return appendToLastPack(disk, marked.Markers["document"]) }))
				s.InjectFaults("start " + node)
				killedNodes = append(killedNodes, node)
			}
			stopWriting()
			s.WaitForRecovery()
			for index, marked := range slices.Concat(interrupted, created) {
				if index < len(interrupted) || roundIndex > 0 && random.IntN(2) == 0 {
					require.NoError(t, marked.PurgeEnvelopes(t.Context(), api))
					purged = append(purged, marked)
				}
			}
			time.Sleep(2 * time.Second) // The status shows a purge within this time.
			s.WaitUntilErasureIsReported()
			require.Empty(t, searchCluster(t, s, purged...).Findings, "after kills of %v", killedNodes)
		}
	}, func(options *testcluster.Options) {
		withArchiveAfter(time.Minute)(options)
		options.NodesPerSite, options.ShardCount, options.EraseWithin = 3, 2, erasureDeadline
	})
}

func TestRebuiltSiteShowsAnEarlierPurgeUntilItsArchiveIsErased(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		for _, site := range history.Sites {
			f.WaitUntil("the archive is attached", func() error {
				return f.attachArchive(site, archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation(site), ArchiveAfter: "0s", IsEvictionEnabled: new(false)})
			})
		}
		f.waitUntilArchived(history.Sites...)
		time.Sleep(3 * time.Second) // Site a learns of the archive from the periodic reports of site b.
		store := f.Virtual.GetArchiveStore("b")
		store.SetFault(failStoreOperation)
		f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[0]))
		time.Sleep(time.Second)
		f.InjectFaults("wipe b", "start b")
		store.SetFault(nil)
		f.WaitForRecovery()
		time.Sleep(erasureDeadline)
		require.NotEmpty(t, f.listBundles(store))
		require.NotNil(t, f.WaitForErasureReport("any report", func(*diagnostics.Report) bool { return true }).Sites[1].Erasure)
		f.attachOwnArchives("b")
		f.WaitUntilErasureIsReported()
		require.Empty(t, f.listBundles(store))
	}, func(options *testcluster.Options) { options.ShardCount, options.EraseWithin = 2, erasureDeadline })
}

func TestRepeatsOfAPurgedBulkSendDoNotDelayTheErasure(t *testing.T) {
	runErasureTest(t, 3, func(t *testing.T, f *erasureFixture) {
		file := history.NewFile(scenario.SmallFileSize)
		f.markers = append(f.markers, file.GetContent()[:32])
		f.WaitForSuccess("a", f.NewUpload(file))
		rows := f.Recorder.NewBulkRows(3, workload.NewParties(1), []history.File{file})
		sendRows := func(ctx context.Context) []*history.Operation {
			return f.Recorder.SendBulk(ctx, f.Recorder.PickTarget(testcluster.Tenant, "a1"), rows)
		}
		created := sendRows(t.Context())
		time.Sleep(erasureGracePeriod)
		defer f.RunInBackground(func(ctx context.Context) {
			for clock.Sleep(ctx, 20*time.Millisecond) == nil {
				sendRows(ctx)
			}
		})()
		for _, row := range created {
			f.WaitForSuccess("a", f.NewAction(row.EnvelopeID, client.StepVoid))
			f.WaitForSuccess("a", f.NewPurge(row.EnvelopeID))
		}
		f.purgeEnvelope()
		time.Sleep(erasureGracePeriod + erasureDeadline)
		f.requireNoMarkers()
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer("b", f.NewDownload(file)).Status)
		for _, row := range sendRows(t.Context()) {
			require.Equal(t, client.CodePurged, row.Code, "%s", row)
		}
	})
}
