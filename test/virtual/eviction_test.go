package virtual

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestEvictedFilesAreServedWithoutPromotionOrThePeer(t *testing.T) {
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		original := history.NewFile(scenario.LargeFileSize - 100)
		files := []history.File{original, original.AppendBytes(5000), history.NewFile(scenario.SmallFileSize)}
		id := f.WaitForSuccess("a", f.NewCreate(original)).EnvelopeID
		f.WaitForSuccess("a", f.NewAction(id, client.StepSign, files[1:]...))
		f.voidEnvelope(id)
		otherID := f.finishEnvelope(history.NewFile(scenario.SmallFileSize))
		f.waitForHotFileCount(0)

		for _, site := range history.Sites {
			api := f.NewSiteClient(site)
			for _, file := range files {
				for _, hint := range []string{id, otherID, ""} {
					var whole, part bytes.Buffer
					startTime := time.Now()
					_, err := api.DownloadFileOfEnvelope(t.Context(), hint, file.Hash, &whole)
					require.NoError(t, err)
					require.Less(t, time.Since(startTime), 30*time.Millisecond, "the download has crossed the link")
					offset := whole.Len() * 2 / 3
					_, err = api.DownloadRangeOfEnvelope(t.Context(), hint, file.Hash, int64(offset), 1000, &part)
					require.NoError(t, err)
					require.Equal(t, file.GetContent()[offset:offset+1000], part.Bytes())
				}
			}
			f.requireStatusCode(http.StatusOK, site, f.NewRead(id))
			foreign := f.Recorder.DownloadFile(t.Context(), f.Recorder.PickTarget("other", site), original.Hash, 0)
			require.Equal(t, http.StatusNotFound, foreign.Status)
		}
		var requestCount atomic.Int64
		f.setStoreFault(func(context.Context, string, string) error {
			requestCount.Add(1)
			return nil
		}, "a")
		f.requireStatusCode(http.StatusOK, "a", f.NewDownload(files[2]))
		require.EqualValues(t, 1, requestCount.Load())
		f.requireConstantHotTier(0, 0)

		// A cold start runs the comparison between the sites and the audit of references.
		f.InjectFaults("power-off a", "power-off b", "start a", "start b")
		f.WaitForRecovery()
		f.requireConstantHotTier(0, 0)
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestNewReferencePromotesAnEvictedFile(t *testing.T) {
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		var files []history.File
		var firstIDs, secondIDs []string
		for _, size := range []int{scenario.SmallFileSize, scenario.LargeFileSize, scenario.SmallFileSize, scenario.LargeFileSize, scenario.SmallFileSize} {
			files = append(files, history.NewFile(size))
			firstIDs = append(firstIDs, f.finishEnvelope(files[len(files)-1]))
		}
		f.waitForHotFileCount(0)
		addReferences := func(expected client.Durability, files ...history.File) {
			for _, file := range files {
				create := f.requireStatusCode(http.StatusCreated, "a", f.newReference(file))
				require.Equal(t, expected, create.Durability)
				secondIDs = append(secondIDs, create.EnvelopeID)
			}
		}
		addReferences(client.TwoSite, files[:2]...)
		f.setStoreFault(blockStoreOperation, "a")
		addReferences(client.TwoSite, files[2:4]...)
		f.setStoreFault(nil, "a")
		f.InjectFaults("kill b")
		f.WaitForState("a", client.StateAlone)
		addReferences(client.SingleSite, files[4])
		f.InjectFaults("start b")
		f.WaitForRecovery()

		for _, id := range firstIDs {
			f.WaitForSuccess("a", f.NewPurge(id))
		}
		f.requireConstantHotTier(len(files), len(files))
		for _, id := range secondIDs {
			f.voidEnvelope(id)
		}
		f.waitForHotFileCount(0)
	})
}

// Fault test 8.
func TestUnequalArchivesCauseNoCycleOfFetchingAndEvicting(t *testing.T) {
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		attachAtB := func(location, archiveAfter string) {
			f.WaitUntil("the archive is attached", func() error {
				return f.attachArchive("b", archiveapi.AttachRequest{Location: location, ArchiveAfter: archiveAfter, IsEvictionEnabled: new(true)})
			})
		}
		f.attachOwnArchives("a")
		f.finishEnvelopes(10)
		f.waitUntilArchived("a")
		f.requireConstantHotTier(len(f.files), len(f.files))

		attachAtB(f.Virtual.GetArchiveLocation("b"), "1h")
		f.finishEnvelopes(10)
		f.waitUntilArchived("a")
		f.requireConstantHotTier(len(f.files), len(f.files))

		// Site b reads each bundle back after its write, but not for an eviction, so only site a evicts.
		var readKeys sync.Map
		f.setStoreFault(func(ctx context.Context, operation, key string) error {
			if _, wasRead := readKeys.LoadOrStore(operation+key, true); wasRead && strings.Contains(key, "/") {
				return failBundleReads(ctx, operation, key)
			}
			return nil
		}, "b")
		attachAtB("", "0s") // A location would count as a move, whose scrub can meet the fault.
		f.WaitForStatus("a", "has evicted the later files", func(status client.SiteStatus) bool { return int(status.FilesStored) <= len(f.files)/2 })
		hotCount := f.countHotFiles("a")
		f.requireConstantHotTier(hotCount, len(f.files))
		// The restart makes site a forget what it has evicted, and its audit queues the earlier files.
		f.InjectFaults("kill a", "start a")
		f.WaitForRecovery()
		f.WaitForStatus("a", "has evicted all files", func(status client.SiteStatus) bool { return status.FilesStored == 0 })
		f.requireConstantHotTier(0, len(f.files))

		f.setStoreFault(nil, "b")
		f.waitForHotFileCount(0)
	}, func(options *testcluster.Options) { options.ArchiveAfter = nil })
}

func TestEnablingEvictionEvictsEarlierEnvelopes(t *testing.T) {
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		for _, site := range history.Sites {
			require.NoError(t, f.attachArchive(site, archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation(site), ArchiveAfter: "0s", IsEvictionEnabled: new(false)}))
		}
		f.finishEnvelopes(10)
		f.waitUntilArchived("a", "b")
		f.requireConstantHotTier(len(f.files), len(f.files))
		f.attachOwnArchives("a", "b")
		f.waitForHotFileCount(0)
	}, func(options *testcluster.Options) { options.ArchiveAfter = nil })
}
