package recovery

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// Node a3 misses a delete. Its site restarts alone, with clocks that show the time at which a3 stopped.
func TestDisputedTimeDoesNotReviveADeletedFile(t *testing.T) {
	f := startClockFixtureWith(t, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = 15*time.Second, time.Second
	})
	file := history.NewFile(scenario.SmallFileSize)
	f.WaitForSuccess("a", f.NewUpload(file))
	f.WaitUntilHealthy()
	f.InjectFaults("stop a3")
	stopTime := time.Now()
	f.WaitUntil("the file is collected", func() error {
		if download := f.SendOnce("a1", f.NewDownload(file)); download.Status != http.StatusNotFound {
			return fmt.Errorf("%s", download)
		}
		return nil
	})
	f.InjectFaults("stop b")
	f.CreateEnvelope("a1")
	f.InjectFaults("stop a1", "stop a2")
	f.shiftClocks(clockOffsets{Wall: -time.Since(stopTime)}, siteANodes...)
	f.InjectFaults("start a")
	f.WaitForSuccess("a", f.NewUpload(history.NewFile(scenario.SmallFileSize)))
	f.RequireRefusals("a", f.NewDownload(file))
	f.InjectFaults("start b")
	for _, site := range history.Sites {
		require.Equal(t, http.StatusNotFound, f.WaitForAnswer(site, f.NewDownload(file)).Status, site)
	}
}
