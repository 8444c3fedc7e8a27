package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// evictedEnvelopeCount envelopes reach all shards.
const evictedEnvelopeCount = 60

func (f *archiverFixture) evictEnvelopes() {
	f.finishEnvelopes(evictedEnvelopeCount)
	f.waitUntilArchived("a", "b")
	for _, site := range history.Sites {
		f.WaitForStatus(site, "has evicted all files", func(status client.SiteStatus) bool { return status.FilesStored == 0 })
	}
}

// waitForRebuild requires that no file enters a hot tier meanwhile.
func (f *archiverFixture) waitForRebuild() {
	f.t.Helper()
	for _, site := range []string{"b", "a"} {
		f.WaitForStatus(site, "is in sync", func(status client.SiteStatus) bool {
			require.Zero(f.t, status.FilesStored)
			return status.State == client.StateInSync
		})
	}
	f.waitUntilArchived("b")
}

// requireAllFiles reads every envelope and file at site.
func (f *archiverFixture) requireAllFiles(site string) {
	f.t.Helper()
	f.SendConcurrently(site, len(f.envelopeIDs), func(index int) scenario.AttemptFunc { return f.NewRead(f.envelopeIDs[index]) })
	f.SendConcurrently(site, len(f.files), func(index int) scenario.AttemptFunc { return f.NewDownload(f.files[index]) })
}

func (f *archiverFixture) requireAllFilesAtEachSiteAlone() {
	f.t.Helper()
	for _, sites := range [][2]string{{"a", "b"}, {"b", "a"}} {
		f.WaitForRecovery()
		f.InjectFaults("kill " + sites[0])
		f.requireAllFiles(sites[1])
		f.InjectFaults("start " + sites[0])
	}
	f.FinishScenario()
}

// reseedWithoutArchive leaves site b with all records, and with all files owed.
func (f *archiverFixture) reseedWithoutArchive() {
	f.InjectFaults("wipe b", "start b")
	f.WaitForState("b", client.StateCatchingUp)
	f.CreateEnvelope("b")
	time.Sleep(10 * time.Second)
	status := f.WaitForStatus("b", "answers", func(client.SiteStatus) bool { return true })
	require.Equal(f.t, client.StateCatchingUp, status.State)
	require.Less(f.t, int(status.FilesStored), evictedEnvelopeCount)
}

// requireRefusedDeclaration sends single requests, because the client would repeat a 503.
func (f *archiverFixture) requireRefusedDeclaration(expected string) {
	f.t.Helper()
	f.WaitForState("b", client.StateAlone)
	time.Sleep(5 * time.Second) // The witness must find site a silent.
	operator, err := clusterclient.NewAdminClient(f.File, f.File.OperatorToken)
	require.NoError(f.t, err)
	_, err = clusterclient.CallNode[struct{}](f.t.Context(), operator, f.File.GetURLs("b")[0], "/v1/admin/site/declare-peer-destroyed", struct{}{})
	require.ErrorContains(f.t, err, expected)
}

func (f *archiverFixture) declareDestroyed() []client.LostStep {
	f.t.Helper()
	f.WaitForState("b", client.StateAlone)
	var lostSteps []client.LostStep
	f.WaitUntil("site a is declared destroyed", func() (err error) {
		lostSteps, err = f.GetOperator().DeclarePeerDestroyed(f.t.Context(), "b")
		return err
	})
	return lostSteps
}

func TestWipedSiteTakesItsFilesFromItsOwnArchive(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.evictEnvelopes()
		linkBytes := f.Virtual.GetLinkBytes()
		f.InjectFaults("wipe b", "start b")
		f.waitForRebuild()
		require.Less(t, f.Virtual.GetLinkBytes()-linkBytes, evictedEnvelopeCount*archivedFinalSize/5)
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0), func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestReseededShardsTakeTheirFilesFromTheirOwnArchive(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.evictEnvelopes()
		linkBytes := f.Virtual.GetLinkBytes()
		f.InjectFaults("wipe b1", "wipe b2", "start b1", "start b2")
		f.WaitForRecovery()
		f.waitForRebuild()
		require.Less(t, f.Virtual.GetLinkBytes()-linkBytes, evictedEnvelopeCount*archivedFinalSize/5)
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0))
}

func TestWipedSiteCopiesALostArchivePastItsHotTier(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.evictEnvelopes()
		f.InjectFaults("wipe b")
		f.Virtual.GetArchiveStore("b").ReplaceObjects(nil)
		linkBytes := f.Virtual.GetLinkBytes()
		f.InjectFaults("start b")
		f.waitForRebuild()
		require.Less(t, f.Virtual.GetLinkBytes()-linkBytes, evictedEnvelopeCount*archivedFinalSize*5/4)
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0))
}

func TestDeclarationAfterAReseedingNeedsTheArchiveAndRemovesNothing(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.evictEnvelopes()
		f.reseedWithoutArchive()
		f.waitForArchive("b", "is awaited", func(status *archiveapi.Status) bool { return status.AwaitedArchiveID != "" })
		f.InjectFaults("wipe a")
		f.requireRefusedDeclaration("serafin archive attach b")

		f.attachOwnArchives("b")
		store := f.Virtual.GetArchiveStore("b")
		store.SetFault(failStoreOperation)
		f.requireRefusedDeclaration("the store is down")

		store.SetFault(nil)
		require.Empty(t, f.declareDestroyed())
		f.requireAllFiles("b")
		f.InjectFaults("start a")
		f.attachOwnArchives("a")
		f.WaitForRecovery()
		f.InjectFaults("kill b")
		f.requireAllFiles("a")
	})
}

func TestDeclarationKeepsTheStepsOfADamagedBundle(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.evictEnvelopes()
		f.reseedWithoutArchive()
		f.InjectFaults("wipe a")
		store := f.Virtual.GetArchiveStore("b")
		// The first loses its manifest, and the second only its document.
		for index, size := range []int{10, archivedOriginalSize / 2} {
			key := f.listBundles(store)[index]
			f.writeObject(store, key, f.readObject(store, key)[:size])
		}
		f.attachOwnArchives("b")
		require.Empty(t, f.declareDestroyed())
		statusCounts := map[int]int{}
		for _, id := range f.envelopeIDs {
			statusCounts[f.SendOnce("b", f.NewRead(id)).Status]++
		}
		require.Equal(t, map[int]int{http.StatusOK: evictedEnvelopeCount - 2, http.StatusServiceUnavailable: 2}, statusCounts)
	})
}

func TestDeclarationRemovesStepsOnceTheLossOfTheArchiveIsConfirmed(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.evictEnvelopes()
		f.reseedWithoutArchive()
		f.InjectFaults("wipe a")
		f.WaitUntil("an empty archive is attached", func() error { return f.attachArchive("b", archiveapi.AttachRequest{Location: "/unmounted"}) })
		f.requireRefusedDeclaration("serafin archive confirm-loss b")
		require.NoError(t, f.getArchiveOperator("b").ConfirmLoss(t.Context()))
		require.Len(t, f.declareDestroyed(), 3*evictedEnvelopeCount)
	})
}

// The document of the open envelope is only in the bundle of another envelope, in any shard.
func TestDeclarationPromotesAnOwedFileFromAnotherEnvelopesBundle(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.evictEnvelopes()
		f.InjectFaults("kill b")
		f.WaitForState("a", client.StateAlone)
		f.envelopeIDs = append(f.envelopeIDs, f.WaitForSuccess("a", f.NewCreate(f.files[0])).EnvelopeID)
		store := f.Virtual.GetArchiveStore("b")
		store.SetFault(failStoreOperation)
		f.InjectFaults("hold bulk", "start b")
		f.WaitForStatus("b", "owes only the file", func(status client.SiteStatus) bool { return status.RecordsOwed == 0 && status.FilesOwed > 0 })
		f.InjectFaults("wipe a", "heal")
		f.requireRefusedDeclaration("the store is down")
		store.SetFault(nil)
		require.Empty(t, f.declareDestroyed())
		f.requireAllFiles("b")
	}, withArchiveAfter(0))
}

// Site b archives both envelopes without their shared document, which it still owes.
func TestDeclarationRemovesStepsWhoseFileNoBundleContains(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.waitUntilArchived("a", "b")
		f.InjectFaults("kill b")
		f.WaitForState("a", client.StateAlone)
		document := history.NewFile(archivedOriginalSize)
		for _, create := range f.SendConcurrently("a", 2, func(int) scenario.AttemptFunc { return f.NewCreate(document) }) {
			f.envelopeIDs = append(f.envelopeIDs, f.WaitForSuccess("a", f.NewAction(create.EnvelopeID, client.StepVoid)).EnvelopeID)
		}
		f.InjectFaults("hold bulk", "start b")
		f.waitUntilArchived("b")
		f.InjectFaults("wipe a", "heal")
		require.Len(t, f.declareDestroyed(), 4)
		f.InjectFaults("start a")
		f.WaitForRecovery()
	}, withArchiveAfter(0), withOneShard)
}

func TestDamagedBundleIsRepairedFromTheArchiveOfAWipedPeer(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.evictEnvelopes()
		f.InjectFaults("wipe a")
		store := f.Virtual.GetArchiveStore("b")
		f.writeObject(store, f.listBundles(store)[0], []byte("damaged"))
		f.CreateEnvelope("b")
		require.EqualValues(t, 1, f.auditArchive("b", false).DamagedCount)
		require.Empty(t, f.declareDestroyed())
		f.InjectFaults("start a")
		f.waitUntilArchived("a", "b")
		f.requireAllFilesAtEachSiteAlone()
	}, withArchiveAfter(0))
}
