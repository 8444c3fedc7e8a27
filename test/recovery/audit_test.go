package recovery

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// withShortGracePeriod leaves the removal of a node that is down to the audit alone. No cleanup round runs, so uploads stay.
func withShortGracePeriod(options *testcluster.Options) {
	options.FileGracePeriod, options.GCInterval = time.Second, time.Hour
}

// Only files/ is put back from an earlier copy, so no counter shows the loss, and the sites hold equal files.
func TestAuditKeepsTheStoppedNodeWithTheLastCopies(t *testing.T) {
	f := startFixture(t, withShortGracePeriod, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 4, 3*time.Second })
	restoredNodes, backupDirectory := []string{"a1", "a2", "a3", "b1", "b2", "b3", "b4"}, t.TempDir()
	getFileStore := func(node string) string { return filepath.Join(f.Injector.ListDataDirectories(node)[0], "files") }
	f.InjectFaults("stop a", "stop b")
	for _, node := range restoredNodes {
		require.NoError(t, os.CopyFS(filepath.Join(backupDirectory, node), os.DirFS(getFileStore(node))))
	}
	f.InjectFaults("start a", "start b")
	files := make([]history.File, 24)
	for index := range files {
		files[index] = history.NewFile(scenario.SmallFileSize)
	}
	f.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return f.NewCreate(files[index]) })
	f.WaitUntilHealthy()
	f.InjectFaults("stop a", "stop b")
	files = f.SelectStoredFiles(files, "a4")
	require.NotEmpty(t, files)
	for _, node := range restoredNodes {
		f.removeFileStores(node)
		require.NoError(t, os.CopyFS(getFileStore(node), os.DirFS(filepath.Join(backupDirectory, node))))
	}
	f.injectFaultOnEach("start", restoredNodes)

	f.waitForStatusText("Site a lacks 24 files that envelopes list")
	f.WaitForState("a", client.StateCatchingUp)
	nodes, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scenario.RefusalDuration)
	defer cancel()
	require.ErrorIs(t, nodes.DecommissionNode(ctx, ids.NewNodeID(ids.SiteA, 4), false, func(admin.DecommissionProgress) {}), context.DeadlineExceeded)

	f.InjectFaults("start a4")
	f.removeHolder(func(admin.DecommissionProgress) {})
	for _, site := range history.Sites {
		f.SendConcurrently(site, len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
	}
}

func TestAuditReportsLostFilesThatNoRequestHasNeeded(t *testing.T) {
	f := startFixture(t)
	f.storeFiles(12)
	f.WaitUntilHealthy()
	f.InjectFaults("stop a", "stop b")
	f.removeFileStores("a")
	f.removeFileStores("b")
	f.InjectFaults("start a", "start b")
	for _, site := range history.Sites {
		f.WaitForStatus(site, "reports the 6 referenced files", func(status client.SiteStatus) bool {
			return status.FilesLost == 6 && status.State == client.StateCatchingUp
		})
		f.requireCommand("site", "accept-lost-files", site)
	}
	f.WaitForState("a", client.StateInSync)
}

// The command asks a1, which still requires the other nodes to have exhaustive checkpoints.
func TestLastNodeOfThePreviousReleaseIsSafeToStop(t *testing.T) {
	f := startRelease(t, clusterversion.FinalRules)
	f.StartLoad()
	f.upgradeInTurn("a3", "a2", "a1")
}
