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
