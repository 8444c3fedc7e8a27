package virtual

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
)

func TestSiteOnOldDisksThatIsInSyncBesideAnAwaitedArchiveHasAllFiles(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.evictEnvelopes()
		f.InjectFaults("stop b", "snapshot b", "start b")
		f.WaitForRecovery()
		f.moveArchiveOfB()
		f.evictEnvelopes()
		f.InjectFaults("stop b", "restore b", "start b")
		f.requireAwaitedArchiveAtB()
		require.NoError(t, admin.SiteOperator{Client: f.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "b", true))
		f.WaitForState("b", client.StateInSync)
		f.requireAwaitedArchiveAtB()
		f.InjectFaults("kill a")
		f.requireAllFiles("b")
	}, withArchiveAfter(0), withFourShards)
}

func TestFileThatOnlyAnAwaitedArchiveHasIsNotLost(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		f.attachOwnArchives("a", "b")
		f.evictEnvelopes()
		f.InjectFaults("wipe b")
		storeA := f.Virtual.GetArchiveStore("a")
		for _, key := range f.listBundles(storeA) {
			require.NoError(t, storeA.Erase(t.Context(), key))
		}
		f.InjectFaults("start b")
		f.requireAwaitedArchiveAtB()
		f.auditArchive("a", false)
		time.Sleep(30 * time.Second)
		for _, site := range bothSites {
			for _, file := range f.files[:2] {
				require.Equal(t, http.StatusServiceUnavailable, f.SendOnce(site, f.NewDownload(file)).Status)
			}
			require.Equal(t, http.StatusNotFound, f.SendOnce(site, f.NewDownload(history.NewFile(scenario.SmallFileSize))).Status)
			require.Zero(t, f.getSiteStatus(site).FilesLost, "site %s", site)
		}
		f.waitForAttachment("b", archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation("b")})
		f.WaitForRecovery()
		f.requireAllFilesAtEachSiteAlone()
	}, withFourShards)
}
