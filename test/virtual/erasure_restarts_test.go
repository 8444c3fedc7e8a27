package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

func TestFrequentRestartsDoNotHoldBackTheErasureReport(t *testing.T) {
	for _, fault := range []string{"stop", "kill"} {
		t.Run(fault, func(t *testing.T) {
			runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
				f.purgeEnvelope()
				for startTime := time.Now(); time.Since(startTime) < slowErasureDeadline+longGracePeriod; time.Sleep(longGracePeriod - 5*time.Second) {
					if fault == "kill" {
						// After a crash, the store's clock resumes at the last write of a file.
						f.WaitForSuccess("a1", f.NewCreate(history.NewFile(100)))
						time.Sleep(time.Second)
					}
					f.InjectFaults(fault+" a1", "start a1")
				}
				f.requireNoMarkers()
				require.Nil(t, f.getErasureReport(), "an erased purge is still pending")
			}, func(options *testcluster.Options) { options.FileGracePeriod = longGracePeriod })
		})
	}
}
