package virtual

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func (f *archiverFixture) copyBundles(store *objectstoretest.Memory) map[string][]byte {
	objects := store.CopyObjects()
	delete(objects, sitearchive.IdentityKey)
	return objects
}

func (f *archiverFixture) getSiteStatus(site string) client.SiteStatus {
	return f.WaitForStatus(site, "answers", func(client.SiteStatus) bool { return true })
}

func (f *archiverFixture) waitForEviction() {
	f.waitUntilArchived("a", "b")
	evictionFixture{f}.waitForHotFileCount(0)
}

// failUntilWritten makes each read of the object fail until it is written again.
func failUntilWritten(store *objectstoretest.Memory, failingKey string) {
	store.SetFault(func(_ context.Context, operation, key string) error {
		if key == failingKey && operation == "get" {
			return errors.New("input/output error")
		}
		if key == failingKey && operation == "put" {
			store.SetFault(nil)
		}
		return nil
	})
}

// Site b copies its whole archive from site a, so none of its files has a hot copy.
func TestBundleSettlesOwedFilesOnlyAfterItWasReadBack(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(8)
		f.waitForEviction()
		store := f.Virtual.GetObjectStore(movedLocation)
		var mutex sync.Mutex
		writeCounts, isDamaged := map[string]int{}, map[string]bool{}
		damageFirstWrites := func() {
			mutex.Lock()
			defer mutex.Unlock()
			for key, content := range f.copyBundles(store) {
				if writeCounts[key] == 1 && !isDamaged[key] {
					isDamaged[key], content[len(content)/2] = true, content[len(content)/2]^1
					store.SetObject(key, content)
				}
			}
		}
		store.SetFault(func(_ context.Context, operation, key string) error {
			damageFirstWrites()
			mutex.Lock()
			defer mutex.Unlock()
			if operation == "put" && strings.Contains(key, "/") {
				writeCounts[key]++
			}
			return nil
		})
		f.waitForAttachment("b", archiveapi.AttachRequest{Location: movedLocation, Replaces: true})
		f.WaitUntil("each bundle was damaged", func() error {
			damageFirstWrites()
			if mutex.Lock(); len(isDamaged) < len(f.envelopeIDs) {
				mutex.Unlock()
				return errors.New("a bundle is not written yet")
			}
			mutex.Unlock()
			return nil
		})
		f.WaitForState("b", client.StateInSync)
		f.InjectFaults("kill a")
		f.requireAllFiles("b")
	}, withArchiveAfter(0), withFourShards)
}

func TestSiteWithALostArchiveIsNotInSyncAndStopsADrain(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(8)
		f.waitForEviction()
		store := f.Virtual.GetArchiveStore("a")
		objects := store.CopyObjects()
		store.ReplaceObjects(nil)
		time.Sleep(2 * time.Second)
		for _, site := range history.Sites {
			require.Equal(t, client.StateCatchingUp, f.getSiteStatus(site).State)
		}
		operator := admin.SiteOperator{Client: f.GetOperator(), Output: io.Discard}
		require.ErrorContains(t, operator.DrainSite(t.Context(), "b"), "the archive of the other site fails")
		store.ReplaceObjects(objects)
		require.NoError(t, operator.DrainSite(t.Context(), "b"))
		f.InjectFaults("stop b")
		f.requireAllFiles("a")
	}, withArchiveAfter(0), withFourShards)
}

func TestReplacedArchiveCountsAsDamagedUntilItIsComplete(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(8)
		f.waitForEviction()
		// The nodes look for work once per second, so the replacements start at different times within that.
		for index := range 3 {
			time.Sleep(time.Duration(index) * 300 * time.Millisecond)
			location := fmt.Sprintf("/replacement-%d", index)
			require.NoError(t, f.attachArchive("a", archiveapi.AttachRequest{Location: location, Replaces: true}))
			for isComplete := false; !isComplete; time.Sleep(20 * time.Millisecond) {
				state := f.getSiteStatus("a").State
				status, err := f.getArchiveOperator("a").GetStatus(t.Context())
				require.NoError(t, err)
				isComplete = len(f.listBundles(f.Virtual.GetObjectStore(location))) == len(f.envelopeIDs)
				if !isComplete && status.Attachment.Location == location {
					require.NotEqual(t, client.StateInSync, state)
					require.NotZero(t, status.DamagedCount)
				}
			}
			f.WaitForRecovery()
		}
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0), withFourShards)
}

// No spool directory exists in a virtual cluster, so the bundle must do without its temporary file.
func TestLargeEnvelopeIsArchivedWithoutSpaceForItsBundle(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.files = []history.File{history.NewFile(5 << 20)}
		f.envelopeIDs = []string{evictionFixture{f}.finishEnvelope(f.files[0])}
		f.WaitForRecovery()
		f.InjectFaults("free-space a 150%", "free-space b 150%")
		f.attachOwnArchives("a", "b")
		f.waitForEviction()
		f.requireAllFiles("a")
	}, withOneShard)
}

func TestUnreadableBundleIsWrittenAgain(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(4)
		f.waitForEviction()
		store := f.Virtual.GetArchiveStore("a")
		failUntilWritten(store, f.listBundles(store)[0])
		f.auditArchive("a", true)
		f.waitUntilArchived("a")
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0), withFourShards)
}

// The document of the open envelope is only in the unreadable bundle of another envelope.
func TestUnreadableBundleNeitherBlocksADeclarationNorRemovesAStep(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.finishEnvelopes(1)
		f.waitForEviction()
		f.InjectFaults("wipe b")
		f.WaitForState("a", client.StateAlone)
		f.envelopeIDs = append(f.envelopeIDs, f.WaitForSuccess("a", f.NewCreate(f.files[0])).EnvelopeID)
		f.InjectFaults("hold bulk", "start b")
		f.waitForArchive("b", "is awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID != "" })
		time.Sleep(10 * time.Second)
		f.InjectFaults("wipe a", "heal")
		store := f.Virtual.GetArchiveStore("b")
		failUntilWritten(store, f.listBundles(store)[0])
		f.attachOwnArchives("b")
		require.Empty(t, f.declareDestroyed())
		store.SetFault(nil)
		f.requireAllFiles("b")
	}, withFourShards)
}

// The requests to the first archive never return, as on a hard mount whose server is lost.
func TestHungArchiveBlocksNeitherItsReplacementNorItsReturn(t *testing.T) {
	for name, isReplaced := range map[string]bool{"replaced": true, "mounted again": false} {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				f.finishEnvelopes(4)
				f.waitForEviction()
				released := make(chan struct{})
				defer close(released)
				store := f.Virtual.GetArchiveStore("a")
				store.SetFault(func(context.Context, string, string) error {
					<-released
					return errors.New("the mount is gone")
				})
				var downloads sync.WaitGroup
				for index := range 600 {
					downloads.Go(func() { f.SendOnce("a", f.NewDownload(f.files[index%len(f.files)])) })
					time.Sleep(5 * time.Millisecond)
				}
				downloads.Wait()
				time.Sleep(140 * time.Second)
				if isReplaced {
					f.waitForAttachment("a", archiveapi.AttachRequest{Location: movedLocation, Replaces: true})
				} else {
					store.SetFault(nil)
				}
				f.WaitForRecovery()
				f.InjectFaults("kill b")
				f.requireAllFiles("a")
			}, withArchiveAfter(0), withOneShard)
		})
	}
}

func TestCatchUpKeepsHotCopiesWithoutEviction(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.waitUntilArchived("a", "b")
		f.waitForAttachment("b", archiveapi.AttachRequest{IsEvictionEnabled: new(false)})
		f.InjectFaults("kill b")
		f.WaitForState("a", client.StateAlone)
		f.finishEnvelopes(8)
		f.InjectFaults("start b")
		f.WaitForRecovery()
		f.waitUntilArchived("b")
		f.Virtual.GetArchiveStore("b").SetFault(failStoreOperation)
		f.InjectFaults("kill a")
		f.requireAllFiles("b")
	}, withArchiveAfter(0), withFourShards)
}

func TestPurgeDuringARebuildReportsNoLostFile(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.evictEnvelopes()
		f.reseedWithoutArchive()
		f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[0]))
		for range 15 {
			time.Sleep(time.Second)
			require.Zero(t, f.getSiteStatus("b").FilesLost)
		}
	}, withFourShards)
}

func TestHintOfADamagedBundleFindsAnIntactOne(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		document, store := history.NewFile(archivedOriginalSize), f.Virtual.GetArchiveStore("a")
		// A bundle omits a document that another envelope of its shard lists.
		for bundleCount := 0; bundleCount < 2; {
			f.envelopeIDs = append(f.envelopeIDs, evictionFixture{f}.finishEnvelope(document))
			f.waitUntilArchived("a", "b")
			if bundleCount = len(f.listBundles(store)); f.auditArchive("a", false).ByteCount < int64(bundleCount*archivedOriginalSize) {
				f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[1]))
				f.envelopeIDs, bundleCount = f.envelopeIDs[:1], 1
				time.Sleep(5 * time.Second)
			}
		}
		f.waitForEviction()
		f.InjectFaults("kill b")
		for _, key := range f.listBundles(store) {
			if strings.Contains(key, f.envelopeIDs[0][1:]) {
				require.NoError(t, store.Erase(t.Context(), key))
			}
		}
		// The repair passes the same hint, and has no other source.
		f.auditArchive("a", false)
		f.waitUntilArchived("a")
		require.Len(t, f.listBundles(store), 2)
	}, withArchiveAfter(0))
}

func TestUploadOfAnEvictedFileIsNotNew(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.finishEnvelopes(1)
		f.waitForEviction()
		require.Equal(t, http.StatusOK, f.WaitForSuccess("a", f.NewUpload(f.files[0])).Status)
		require.Equal(t, http.StatusCreated, f.WaitForSuccess("a", f.NewUpload(history.NewFile(100))).Status)
	}, withArchiveAfter(0), withFourShards)
}

func TestAcceptedObjectLockPostponesAnErasureWithoutAFailure(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		store := f.Virtual.GetArchiveStore("a")
		store.LockPeriod = time.Minute
		f.attachOwnArchives("a")
		f.finishEnvelopes(1)
		f.waitUntilArchived("a")
		store.SetFault(func(_ context.Context, operation, _ string) error {
			if operation == "erase" {
				return errors.New("the object is WORM protected")
			}
			return nil
		})
		f.WaitForSuccess("a", f.NewPurge(f.envelopeIDs[0]))
		time.Sleep(20 * time.Second)
		status := f.auditArchive("a", false)
		require.Zero(t, status.FailureCount, status.Error)
		require.NotZero(t, status.OldestErasureTime)
		store.SetFault(nil)
		f.waitForArchive("a", "has erased the bundle", func(status *archiveapi.Status) bool { return status.OldestErasureTime.IsZero() })
		require.Empty(t, f.listBundles(store))
	}, withOneShard)
}

func TestRecordOfAnEvictedEnvelopeTakesOneRequestToTheStore(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		request := f.Recorder.NewRequest(client.StepCreate)
		request.Parties = workload.NewParties(2)
		for range 40 {
			request.Files = append(request.Files, history.NewFile(100))
		}
		f.SendConcurrently("a", len(request.Files), func(index int) scenario.AttemptFunc { return f.NewUpload(request.Files[index]) })
		f.envelopeIDs = []string{f.WaitForSuccess("a", f.NewWrite("", request)).EnvelopeID}
		eviction := evictionFixture{f}
		eviction.voidEnvelope(f.envelopeIDs[0])
		f.waitForEviction()

		eviction.setStoreFault(func(ctx context.Context, _, _ string) error { return clock.Sleep(ctx, 1200*time.Millisecond) }, "a")
		eviction.requireStatusCode(http.StatusOK, "a1", f.NewRead(f.envelopeIDs[0]))
		repeated := eviction.requireStatusCode(http.StatusOK, "a1", f.NewRead(f.envelopeIDs[0]))
		require.Greater(t, repeated.End-repeated.Start, time.Second, "the read relies on an earlier check")
		require.Less(t, repeated.End-repeated.Start, 2*time.Second, "the read takes several requests")
		require.Zero(t, eviction.countHotFiles("a")+eviction.countHotFiles("b"))

		eviction.setStoreFault(blockStoreOperation, "b")
		eviction.setStoreFault(nil, "a")
		eviction.requireStatusCode(http.StatusOK, "b", f.NewRead(f.envelopeIDs[0]))
	}, withArchiveAfter(0), withOneShard, func(options *testcluster.Options) { options.FileGracePeriod = 8 * time.Second })
}
