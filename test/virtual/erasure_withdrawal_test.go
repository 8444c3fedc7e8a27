package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestCopyFromARestoredNodeThatIsThenWipedMakesAPurgePendingAgain(t *testing.T) {
	// With this deadline, the leader polls the nodes' watermarks every 10 s.
	const deadline = 8 * time.Minute
	for _, node := range []string{"a1", "a2", "a3"} {
		t.Run(node, func(t *testing.T) {
			runSlowErasureTest(t, func(t *testing.T, f *erasureFixture) {
				waitForErasure := func() {
					for startTime := time.Now(); f.getErasureReport() != nil; time.Sleep(time.Second) {
						require.Less(t, time.Since(startTime), deadline, "the erasure is not reported")
					}
					require.Empty(t, f.findMarkerFiles("a", f.markers...), "the erasure is reported too early")
				}
				f.InjectFaults("snapshot " + node)
				f.purgeEnvelope()
				waitForErasure()
				f.InjectFaults("rollback "+node, "start "+node)
				for startTime := time.Now(); len(listMarkerHolders(t, f.Scenario, "a", f.markers...)) < 2; time.Sleep(50 * time.Millisecond) {
					require.Less(t, time.Since(startTime), time.Minute, "no repair has copied the file")
				}
				f.InjectFaults("wipe "+node, "start "+node)
				f.WaitForRecovery()
				waitForErasure()
			}, func(options *testcluster.Options) { options.EraseWithin = deadline })
		})
	}
}
