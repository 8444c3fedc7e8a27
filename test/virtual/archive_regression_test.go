package virtual

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The copy lacks one bundle and has a flipped bit in another.
func TestCopyAtTheSameLocationIsReadBackBeforeTheSiteIsInSync(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.finishEnvelopes(8)
		f.waitForEviction()
		store := f.Virtual.GetArchiveStore("b")
		keys, intactBundles, copied := f.listBundles(store), f.copyBundles(store), store.CopyObjects()
		f.Virtual.GetObjectStore(movedLocation).ReplaceObjects(copied)
		delete(copied, keys[0])
		copied[keys[1]][len(copied[keys[1]])/2] ^= 1
		store.ReplaceObjects(copied)

		require.NoError(t, f.attachArchive("b", archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation("b")}))
		f.WaitForState("b", client.StateInSync)
		require.True(t, maps.EqualFunc(intactBundles, f.copyBundles(store), slices.Equal), "the copy lacks an intact bundle")

		f.InjectFaults("wipe b", "start b")
		f.requireAwaitedArchiveAtB()
		require.True(t, isOutdatedCopyError(f.attachArchive("b", archiveapi.AttachRequest{Location: movedLocation})))
	}, withFourShards)
}

// seedSiteBAndDestroySiteA leaves site b with all records, no file and no attachment.
func (f *archiverFixture) seedSiteBAndDestroySiteA() {
	f.InjectFaults("wipe b", "hold bulk", "start b")
	f.waitForArchive("b", "is awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID != "" })
	time.Sleep(10 * time.Second)
	f.InjectFaults("wipe a", "heal")
}

// With the default archive_after, no envelope is due.
func TestBundlesThatADeclarationCannotReadAreServedAfterTheFault(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.finishEnvelopes(4)
		f.waitForEviction()
		f.seedSiteBAndDestroySiteA()
		store := f.Virtual.GetArchiveStore("b")
		store.SetFault(func(_ context.Context, operation, key string) error {
			if operation == "get" && strings.Contains(key, "/") {
				return errors.New("access denied")
			}
			return nil
		})
		for range 2 { // A rebuild allows the repeat of the command.
			f.waitForAttachment("b", archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation("b")})
		}
		require.Empty(t, f.declareDestroyed())
		f.waitForArchive("b", "reports each bundle", func(status *archiveapi.Status) bool { return int(status.DamagedCount) == len(f.envelopeIDs) })
		store.SetFault(nil)
		f.waitUntilArchived("b")
		f.requireAllFiles("b")
	}, withFourShards)
}

func TestDeclarationRestoresHotCopiesWithoutEviction(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		attachWithoutEviction := func(site string) {
			f.waitForAttachment(site, archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation(site), ArchiveAfter: "0s", IsEvictionEnabled: new(false)})
		}
		attachWithoutEviction("a")
		attachWithoutEviction("b")
		f.finishEnvelopes(4)
		f.waitUntilArchived("a", "b")
		f.seedSiteBAndDestroySiteA()
		attachWithoutEviction("b")
		require.Empty(t, f.declareDestroyed())
		f.InjectFaults("start a")
		f.waitForArchive("a", "is awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID != "" })
		attachWithoutEviction("a")
		f.WaitForRecovery()
		evictionFixture{f}.waitForHotFileCount(len(f.files))
	}, withFourShards)
}

func TestRecordOfAnEvictedEnvelopeAvoidsASlowStore(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		eviction := evictionFixture{f}
		f.envelopeIDs = []string{eviction.finishEnvelope(history.NewFile(2 << 20))}
		f.waitForEviction()
		store := f.Virtual.GetArchiveStore("a")
		store.SetReadRate(32 << 10)
		defer store.SetReadRate(0)
		eviction.requireStatusCode(http.StatusOK, "a1", f.NewRead(f.envelopeIDs[0]))
	}, withArchiveAfter(0), withOneShard)
}

func TestUploadAtASiteWithAnArchiveWaitsForNoSlowOrDeadNode(t *testing.T) {
	for name, faults := range map[string][]string{"slow node": {"slow a5 200ms"}, "shards without a quorum": {"kill a4", "kill a5"}} {
		t.Run(name, func(t *testing.T) {
			runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
				f.waitUntilArchived("a", "b")
				f.InjectFaults(faults...)
				var durations []time.Duration
				for range 40 {
					time.Sleep(500 * time.Millisecond)
					if upload := f.SendOnce("a1", f.NewUpload(history.NewFile(100))); upload.IsSuccess() {
						durations = append(durations, upload.End-upload.Start)
					}
				}
				slices.Sort(durations)
				require.NotEmpty(t, durations)
				require.Less(t, durations[len(durations)/2], 150*time.Millisecond)
			}, withArchiveAfter(0), scenario.WithoutCleanup, func(options *testcluster.Options) {
				options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 5, 16, time.Hour
			})
		})
	}
}
