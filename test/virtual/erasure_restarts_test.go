package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/testcluster"
)

func TestFrequentRestartsDoNotHoldBackTheErasureReport(t *testing.T) {
	knownbug.ExpectFailure(t, "PM4", "an erased purge is still pending")
	runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
		f.purgeEnvelope()
		for startTime := time.Now(); time.Since(startTime) < slowErasureDeadline+longGracePeriod; time.Sleep(longGracePeriod - 5*time.Second) {
			f.InjectFaults("stop a1", "start a1")
		}
		f.requireNoMarkers()
		require.Nil(t, f.getErasureReport(), "an erased purge is still pending")
	}, func(options *testcluster.Options) { options.FileGracePeriod = longGracePeriod })
}
