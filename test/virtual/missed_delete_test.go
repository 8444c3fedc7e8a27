package virtual

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

func TestRebuiltSiteDoesNotReviveAFileWhoseDeleteANodeMissed(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		file := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewUpload(file))
		s.WaitUntilHealthy()
		s.InjectFaults("stop a2")
		s.WaitUntil("the file is collected", func() error {
			if download := s.SendOnce("a1", s.NewDownload(file)); download.Status != http.StatusNotFound {
				return fmt.Errorf("%s", download)
			}
			return nil
		})
		s.InjectFaults("start a2")
		s.WaitUntilHealthy()

		s.InjectFaults("wipe b", "start b")
		s.WaitUntilHealthy()
		for _, site := range history.Sites {
			require.Equal(t, http.StatusNotFound, s.WaitForAnswer(site, s.NewDownload(file)).Status, site)
		}
	}, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = 20*time.Second, time.Second
	})
}

// The copies at site a look like those of a deleted file, so only the reference brings the file to site b.
func TestRebuiltSiteGetsAReferencedFileThatWasRepairedFromOneCopy(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		file := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewCreate(file))
		s.WaitUntilHealthy()
		time.Sleep(time.Second) // The grace period ends.
		s.InjectFaults("stop a1", "stop a3")
		for _, node := range []string{"a1", "a3"} {
			require.NoError(t, s.Virtual.AccessDisks(node, func(disk vfs.FS) error { return disk.RemoveAll(virtualcluster.DataDirectory + "/files") }))
		}
		s.InjectFaults("start a")
		s.WaitUntilHealthy()

		s.InjectFaults("wipe b", "start b")
		s.WaitUntilHealthy()
		s.InjectFaults("kill a")
		s.WaitForSuccess("b", s.NewDownload(file))
	}, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = time.Second, time.Hour
	})
}
