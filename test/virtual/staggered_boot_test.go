package virtual

import (
	"testing"
	"time"

	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// Node a3 answers a1 just before it resumes. The answer of a2 arrives when the two have just confirmed their shards.
func TestSiteRecoversIfLastMachineBootsDuringColdStart(t *testing.T) {
	t.Parallel()
	for _, delay := range []string{"20ms", "24ms", "28ms"} {
		t.Run(delay, func(t *testing.T) {
			scenario.RunVirtual(t, func(_ *testing.T, s *scenario.Scenario) {
				s.StartLoad()
				time.Sleep(1534 * time.Millisecond)
				s.InjectFaults("power-off a1", "power-off a2", "power-off a3")
				time.Sleep(481 * time.Millisecond)
				s.InjectFaults("start a2")
				time.Sleep(534 * time.Millisecond)
				s.InjectFaults("start a3")
				time.Sleep(1200 * time.Millisecond)
				s.InjectFaults("delay a2 a1 "+delay+" --one-way", "start a1")
				time.Sleep(time.Second)
				s.InjectFaults("heal")
				s.StopLoad()
				s.FinishScenario()
			}, func(options *testcluster.Options) { options.ShardCount = 4 })
		})
	}
}
