package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestSiteWithoutItsLargeFilesIsNotInSync(t *testing.T) {
	f := startFixture(t)
	var files []history.File
	for range 4 {
		file := history.NewFile(1<<20 + 1)
		f.WaitForSuccess("a", f.NewCreate(file))
		files = append(files, file)
	}
	f.InjectFaults("stop b")
	f.damageDiskFiles("b", "streamed/*/*.pack", os.Remove)
	f.InjectFaults("start b")
	f.requireFilesOnceInSync(files)
}

// Site a has been bootstrapped again on other disks, and site b has lost its files.
func TestOldDisksReturnWithTheOnlyCopies(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 6 })
	files := f.storeFiles(60)
	f.WaitUntilHealthy()
	f.InjectFaults("stop a", "unmount a", "start a")
	f.WaitForRecovery()
	f.InjectFaults("stop a", "stop b", "remount a")
	f.removeFileStores("b")
	remaining := f.SelectStoredFiles(files, "a1")
	require.NotEmpty(t, remaining)
	// One store remains, on another node, so the placement lists its holder for only some of its files.
	f.keepOneFileStore("a1", "a2")
	f.InjectFaults("start a", "start b")
	for _, site := range history.Sites {
		f.SendConcurrently(site, len(remaining), func(index int) scenario.AttemptFunc { return f.NewDownload(remaining[index]) })
		f.WaitForStatus(site, "has replicated the remaining files", func(status client.SiteStatus) bool {
			return int(status.FilesStored) == len(remaining) && status.UnderReplicated == 0
		})
	}
	f.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return f.NewUpload(files[index]) })
	f.requireRecovery()
}

// keepOneFileStore moves the file store of source to destination, and removes the others of site a.
func (f *fixture) keepOneFileStore(source, destination string) {
	keptPath := filepath.Join(f.Directory, "kept-files")
	require.NoError(f.t, os.Rename(filepath.Join(f.Injector.ListDataDirectories(source)[0], "files"), keptPath))
	f.removeFileStores("a")
	require.NoError(f.t, os.Rename(keptPath, filepath.Join(f.Injector.ListDataDirectories(destination)[0], "files")))
}
