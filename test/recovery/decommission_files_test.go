package recovery

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// startWithDeadHolder injects faults, stores files, and kills a4 as the last node of site a with intact copies of its files.
// No envelope lists half of the files, so those exist only for the grace period.
func startWithDeadHolder(t *testing.T, setGracePeriod func(*testcluster.Options), faults ...string) (*fixture, []history.File) {
	f := startFixture(t, setGracePeriod, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 4, 3*time.Second })
	f.InjectFaults(faults...)
	files := f.storeFiles(12)
	f.WaitUntilRepaired("a")
	f.InjectFaults("stop a4")
	storedFiles := f.SelectStoredFiles(files, "a4")
	require.NotEmpty(t, storedFiles)
	for _, file := range storedFiles {
		for _, node := range []string{"a1", "a2", "a3"} {
			for _, location := range f.FindCopies(node, file) {
				require.NoError(t, scenario.CorruptCopy(location))
			}
		}
		f.SendOnce("a1", f.NewDownload(file)) // finds the damage
	}
	return f, files
}

// removeHolder returns once a4 is removed.
func (f *fixture) removeHolder(onProgress func(admin.DecommissionProgress)) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(f.t, err)
	holder := ids.NewNodeID(ids.SiteA, 4)
	require.NoError(f.t, nodeClient.DecommissionNode(ctx, holder, false, onProgress))
	require.NoError(f.t, devcluster.RemoveNode(ctx, f.Directory, holder))
	cluster, err := clusterfile.Read(filepath.Join(f.Directory, clusterfile.Name))
	require.NoError(f.t, err)
	require.NoError(f.t, f.Recorder.SetCluster(cluster))
}

// giveUpFiles has the effect of --confirm-data-loss, once node counts as down.
func (f *fixture) giveUpFiles(node ids.NodeID) {
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(f.t, err)
	f.WaitUntil("the files of "+node.String()+" are given up", func() error {
		result := errors.New("the node counts as up")
		err := nodeClient.GiveUpFiles(f.t.Context(), node, true, func(admin.DecommissionProgress) { result = nil })
		return errors.Join(err, result)
	})
}

// uploadDestroyedFiles uploads those of allFiles that are not among keptFiles. No site is in sync while an envelope lists a lost file.
func (f *fixture) uploadDestroyedFiles(allFiles, keptFiles []history.File) {
	for _, file := range allFiles {
		if !slices.Contains(keptFiles, file) {
			f.WaitForSuccess("a", f.NewUpload(file))
		}
	}
}

func TestDecommissionWaitsForTheNodeWithTheOnlyCopies(t *testing.T) {
	f, files := startWithDeadHolder(t, scenario.WithoutCleanup, "kill b")
	isStarted := false
	f.removeHolder(func(progress admin.DecommissionProgress) {
		if !isStarted && progress.ShardCount == 0 && progress.FileGroupCount <= len(files) {
			require.False(t, progress.IsRemoved, "a4 was removed with the only copies of files")
			isStarted = true
			f.InjectFaults("start a4")
		}
	})
	f.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
	f.requireRightAnswers()
}

func TestDecommissionOfADeadNodeTakesItsFilesFromThePeerSite(t *testing.T) {
	f, files := startWithDeadHolder(t, withShortGracePeriod)
	f.removeHolder(func(admin.DecommissionProgress) {})
	f.InjectFaults("kill b")
	f.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
	f.requireRightAnswers()
}

func TestConfirmedDataLossEndsTheDecommissionOfADeadNode(t *testing.T) {
	f, _ := startWithDeadHolder(t, withShortGracePeriod, "kill b")
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	f.WaitUntil("the replicas of a4 are being replaced", func() error {
		if site, err := nodeClient.ListNodes(t.Context(), ids.SiteA); err != nil || site.FindNode(ids.NewNodeID(ids.SiteA, 4)).ShardCount > 0 {
			return errors.Join(err, errors.New("a4 may have shard replicas"))
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, testcluster.GetExecutable(t), "node", "decommission", "--dir", f.Directory, "--confirm-data-loss", "a4").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "Giving up the files that only node a4 holds")
	require.Contains(t, string(output), "Node a4 is removed.")
}

func TestDecommissionWaitsIfThePeerSiteLosesItsFiles(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 4, 3*time.Second })
	allFiles := f.storeFiles(12)
	f.WaitUntilHealthy()
	// Only a4 and site b keep their files, and site a cannot fetch any.
	f.InjectFaults("hold bulk", "stop a")
	files := f.SelectStoredFiles(allFiles, "a4")
	require.NotEmpty(t, files)
	for _, node := range allNodeNames[:3] {
		f.removeFileStores(node)
	}
	f.InjectFaults("start a1", "start a2", "start a3")
	isStarted := false
	f.removeHolder(func(progress admin.DecommissionProgress) {
		if isStarted || progress.ShardCount > 0 {
			return
		}
		f.InjectFaults("stop b")
		f.removeFileStores("b")
		f.InjectFaults("heal", "start b")
		f.WaitUntilRepaired("b")
		f.waitUntilAttached()
		for deadline := time.Now().Add(scenario.RefusalDuration); time.Now().Before(deadline); time.Sleep(probeInterval) {
			for _, site := range history.Sites {
				f.WaitForStatus(site, "answers", func(status client.SiteStatus) bool {
					require.NotEqual(t, client.StateInSync, status.State, "only a4 has the files")
					return true
				})
			}
		}
		isStarted = true
		f.InjectFaults("start a4")
	})
	require.True(t, isStarted)
	f.uploadDestroyedFiles(allFiles, files)
	f.WaitForState("a", client.StateInSync)
	f.SendConcurrently("b", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
}

func TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes(t *testing.T) {
	requireDecommissionWaitsForStoppedNodes(t, (*fixture).removeFileStores)
}

func TestDecommissionWaitsIfIndexesOutliveTheirPacks(t *testing.T) {
	requireDecommissionWaitsForStoppedNodes(t, func(f *fixture, node string) {
		require.NoError(t, os.RemoveAll(filepath.Join(f.Injector.ListDataDirectories(node)[0], "files", "log")))
	})
}

func TestDecommissionWaitsIfIndexesAreRebuiltWithoutTheirPacks(t *testing.T) {
	requireDecommissionWaitsForStoppedNodes(t, func(f *fixture, node string) {
		f.removeFileStores(node)
		directory := filepath.Join(f.Injector.ListDataDirectories(node)[0], "files")
		require.NoError(t, os.MkdirAll(filepath.Join(directory, "index"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "REBUILD"), nil, 0o600))
	})
}

// requireDecommissionWaitsForStoppedNodes calls destroyFiles for each node but a4 and b4, which stay stopped.
func requireDecommissionWaitsForStoppedNodes(t *testing.T, destroyFiles func(*fixture, string)) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 4, 3*time.Second })
	allFiles := f.storeFiles(12)
	f.WaitUntilHealthy()
	f.InjectFaults("stop a", "stop b")
	files := f.SelectStoredFiles(allFiles, "a4")
	require.NotEmpty(t, files)
	emptiedNodes := []string{"a1", "a2", "a3", "b1", "b2", "b3"}
	var starts []string
	for _, node := range emptiedNodes {
		destroyFiles(f, node)
		starts = append(starts, "start "+node)
	}
	f.InjectFaults(starts...)
	isStarted := false
	f.removeHolder(func(progress admin.DecommissionProgress) {
		if isStarted || progress.ShardCount > 0 {
			return
		}
		require.False(t, progress.IsRemoved, "a4 was removed with the only copies of files")
		f.waitUntilAttached()
		for deadline := time.Now().Add(scenario.RefusalDuration); time.Now().Before(deadline); time.Sleep(probeInterval) {
			for _, site := range history.Sites {
				f.WaitForStatus(site, "answers", func(status client.SiteStatus) bool {
					require.NotEqual(t, client.StateInSync, status.State, "only a4 and b4 have the files")
					return true
				})
			}
		}
		isStarted = true
		f.InjectFaults("start a4", "start b4")
	})
	require.True(t, isStarted)
	f.uploadDestroyedFiles(allFiles, files)
	f.WaitForState("a", client.StateInSync)
	f.SendConcurrently("b", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
}

func TestConfirmedLossAtOneSiteDoesNotGiveUpTheStoppedNodesOfTheOther(t *testing.T) {
	f := startFixture(t, withShortGracePeriod, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 7, 1, 3*time.Second
	})
	f.storeFiles(100)
	f.WaitUntilHealthy()
	f.injectFaultOnEach("kill", []string{"a3", "a5", "a7", "b3", "b5", "b7"})
	lostNodes := []ids.NodeID{ids.NewNodeID(ids.SiteB, 3), ids.NewNodeID(ids.SiteB, 5), ids.NewNodeID(ids.SiteB, 7)}
	for _, node := range lostNodes {
		f.giveUpFiles(node)
	}
	f.removeNodes(lostNodes...)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var removals errgroup.Group
	for _, node := range listSiteANodes(3, 5, 7) {
		nodeClient, err := admin.NewNodeClient(f.File)
		require.NoError(t, err)
		removals.Go(func() error { return nodeClient.DecommissionNode(ctx, node, true, func(admin.DecommissionProgress) {}) })
	}
	require.ErrorIs(t, removals.Wait(), context.DeadlineExceeded, "a3, a5 and a7 were removed with the only copies of files")
}
