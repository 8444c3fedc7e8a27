package recovery

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// storeFiles returns count files that are at both sites. An envelope lists every second one.
func (f *fixture) storeFiles(count int) (files []history.File) {
	for range count {
		files = append(files, history.NewFile(scenario.SmallFileSize))
	}
	f.SendConcurrently("a", count, func(index int) scenario.AttemptFunc {
		if index%2 == 0 {
			return f.NewCreate(files[index])
		}
		return f.NewUpload(files[index])
	})
	return files
}

// requireFilesOnceInSync requires that site b alone serves files from the first moment at which it reports in_sync.
func (f *fixture) requireFilesOnceInSync(files []history.File) {
	f.t.Helper()
	f.WaitForState("b", client.StateInSync)
	f.InjectFaults("kill a")
	f.WaitUntilRepaired("b")
	status := f.WaitForStatus("b", "has all nodes", func(status client.SiteStatus) bool {
		return status.NodesUp == status.NodesTotal && status.UnderReplicated == 0
	})
	require.EqualValues(f.t, len(files), status.FilesStored)
	f.SendConcurrently("b", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
	f.requireRightAnswers()
}

func (f *fixture) removeFileStores(target string) {
	for _, directory := range f.Injector.ListDataDirectories(target) {
		require.NoError(f.t, os.RemoveAll(filepath.Join(directory, "files")))
	}
}

func TestSiteThatLosesHalfItsDisksFetchesTheirFiles(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 6 })
	files := f.storeFiles(200)
	f.InjectFaults("wipe b1", "wipe b3", "wipe b5", "start b")
	f.requireFilesOnceInSync(files)
}

func TestSiteThatLosesOnlyFilesFetchesThem(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*fixture){
		"deleted_stores": func(f *fixture) { f.removeFileStores("b") },
		"deleted_packs":  func(f *fixture) { f.damageDiskFiles("b", "*.pack", os.Remove) },
		"truncated_packs": func(f *fixture) {
			f.damageDiskFiles("b", "*.pack", func(path string) error { return os.Truncate(path, 3*scenario.SmallFileSize) })
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			files := f.storeFiles(40)
			f.InjectFaults("stop b")
			injectFault(f)
			f.InjectFaults("start b")
			f.requireFilesOnceInSync(files)
		})
	}
}

// Sequential uploads go through the write-ahead log, whose replay restores the length of a truncated pack but not its first batch.
func TestSiteFetchesFilesOfTruncatedPacksThatTheRedoExtends(t *testing.T) {
	f := startFixture(t)
	var files []history.File
	for range 5 {
		files = append(files, f.storeFiles(1)...)
	}
	f.InjectFaults("stop b")
	f.damageDiskFiles("b", "*.pack", func(path string) error { return os.Truncate(path, scenario.SmallFileSize) })
	f.InjectFaults("start b")
	f.requireFilesOnceInSync(files)
}

func TestStepIsNotTwoSiteWhileThePeerLacksAnEarlierFile(t *testing.T) {
	f := startFixture(t)
	id := f.CreateEnvelope("a")
	repeatedView := f.NewAction(id, client.StepView)
	f.WaitForSuccess("a", repeatedView)
	f.InjectFaults("stop b")
	f.removeFileStores("b")
	f.InjectFaults("hold bulk", "start b")
	f.WaitUntilRepaired("b")
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(probeInterval) {
		require.NotEqual(t, client.TwoSite, f.SendOnce("a", f.NewAction(id, client.StepView)).Durability)
	}
	require.NotEqual(t, client.TwoSite, f.SendOnce("a", repeatedView).Durability)
	f.InjectFaults("heal")
	f.requireRecovery()
}

func TestRunningNodesSaveTheirUnlinkedPacks(t *testing.T) {
	f := startFixture(t)
	files := f.storeFiles(20)
	f.WaitUntilHealthy()
	for _, site := range history.Sites {
		f.damageDiskFiles(site, "*.pack", os.Remove)
		f.damageDiskFiles(site, "index/*", os.Remove)
	}
	f.InjectFaults("stop a", "stop b", "start a", "start b")
	f.requireFilesOnceInSync(files)
}
