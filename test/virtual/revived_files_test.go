package virtual

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

func purgeAndWaitForDelete(s *scenario.Scenario, envelopeID string, file history.File) {
	s.WaitForSuccess("a1", s.NewAction(envelopeID, client.StepVoid))
	s.WaitForSuccess("a1", s.NewPurge(envelopeID))
	s.WaitUntil("both sites have deleted the file", func() error { return checkNotFound(s.SendOnce("a1", s.NewDownload(file))) })
}

func useFastReplacement(nodesPerSite int) func(*testcluster.Options) {
	return func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.ReplaceAfter = nodesPerSite, 2, 3*time.Second
		options.FileGracePeriod, options.GCInterval = 5*time.Second, time.Second
	}
}

func TestCleanupDeletesADamagedCopyOfAPurgedFile(t *testing.T) {
	// A node of a site of six does not join every group again.
	for _, nodesPerSite := range []int{4, 6} {
		t.Run(fmt.Sprintf("%d nodes", nodesPerSite), func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				envelopeID, purged := createWithCopiesOn(t, s, "a4")
				time.Sleep(8 * time.Second) // The file leaves the queues of candidates.
				s.InjectFaults("stop a4")
				waitUntilReplaced(t, s, 4)
				purgeAndWaitForDelete(s, envelopeID, purged)
				require.Positive(t, damagePackedCopies(t, s, "a4", purged))
				s.RecordFault(history.Damage, "a4")

				s.InjectFaults("start a4")
				s.WaitUntil("the damaged copy is deleted", func() error {
					var paths []string
					require.NoError(t, s.Virtual.AccessDisks("a4", func(disk vfs.FS) error {
						paths = scenario.FindMarkerFiles(disk, virtualcluster.DataDirectory+"/files", purged.GetContent()[1:])
						return nil
					}))
					if len(paths) > 0 {
						return fmt.Errorf("the copy is in %v", paths)
					}
					return checkNotFound(s.SendOnce("a1", s.NewDownload(purged)))
				})
				s.WaitUntilHealthy()
			}, useFastReplacement(nodesPerSite))
		})
	}
}

func TestRebuildKeepsAnUploadWhoseCopiesWereRepairedAndRestored(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		file := history.NewFile(scenario.SmallFileSize)
		require.Equal(t, client.TwoSite, s.WaitForSuccess("a", s.NewUpload(file)).Durability)
		for _, node := range []string{"b1", "b2", "b3"} {
			s.InjectFaults("wipe "+node, "start "+node)
			s.WaitUntilHealthy()
			s.WaitUntilRepaired("b")
		}
		for _, node := range []string{"b1", "b2"} {
			s.InjectFaults("snapshot " + node)
			s.CreateEnvelope("b")
			s.InjectFaults("rollback "+node, "start "+node)
			s.WaitUntilHealthy()
		}
		s.InjectFaults("wipe a", "start a")
		s.WaitUntilHealthy()
		require.Equal(t, http.StatusOK, s.SendOnce("a", s.NewDownload(file)).Status)
		s.InjectFaults("kill b")
		s.WaitForSuccess("a", s.NewDownload(file))
	}, func(options *testcluster.Options) { options.ShardCount, options.FileGracePeriod = 2, 24*time.Hour })
}

func TestRestoredFileDirectoriesDoNotReviveAPurgedFile(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const directory = virtualcluster.DataDirectory + "/files"
		_, referenced := createWithCopiesOn(t, s)
		envelopeID, purged := createWithCopiesOn(t, s)
		backups := map[string]vfs.FS{"a2": vfs.NewMem(), "a3": vfs.NewMem()}
		restartNodes := func(access func(disk, backup vfs.FS) error) {
			for node, backup := range backups {
				s.InjectFaults("stop " + node)
				require.NoError(t, s.Virtual.AccessDisks(node, func(disk vfs.FS) error { return access(disk, backup) }))
			}
			s.InjectFaults("start a")
			s.WaitUntilHealthy()
		}
		restartNodes(func(disk, backup vfs.FS) error {
			_, err := vfs.Clone(disk, backup, directory, directory)
			return err
		})
		purgeAndWaitForDelete(s, envelopeID, purged)
		restartNodes(func(disk, backup vfs.FS) error {
			require.NoError(t, disk.RemoveAll(directory))
			_, err := vfs.Clone(backup, disk, directory, directory)
			return err
		})
		s.WaitUntil("the file is unknown again", func() error {
			download := s.SendOnce("a2", s.NewDownload(purged))
			require.NotEqual(t, http.StatusOK, download.Status, "the purged file is served")
			return checkNotFound(download)
		})
		s.WaitForSuccess("a", s.NewDownload(referenced))
	}, useShortGracePeriod)
}

func TestWriteThatACutHasDelayedDoesNotReviveAFile(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.WaitForSuccess("a1", s.NewUpload(history.NewFile(scenario.SmallFileSize)))
		s.InjectFaults("cut a3 a1", "cut a3 a2")
		file := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a1", s.NewUpload(file))
		s.WaitUntil("both sites have deleted the file", func() error { return checkNotFound(s.SendOnce("a1", s.NewDownload(file))) })
		s.InjectFaults("heal")
		for range 20 {
			time.Sleep(200 * time.Millisecond)
			require.NotEqual(t, http.StatusOK, s.SendOnce("a1", s.NewDownload(file)).Status, "the deleted file is served")
		}
	}, useFastReplacement(3))
}
