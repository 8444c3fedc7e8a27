package virtual

import (
	"math/rand/v2"
	"testing"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// Both sites lose power at once, so no running process has an acknowledged write, and only the syncs keep it.
func TestPowerLossOfBothSitesAtRandomTimes(t *testing.T) {
	runForEachSeed(t, "1-2", func(_ *testing.T, s *scenario.Scenario, seed uint64) {
		startLoadAndWait(s, seed)
		s.InjectFaults("power-off a", "power-off b")
		s.InjectFaults("start a", "start b")
		s.FinishScenario()
	}, func(*testcluster.Options) {})
}

// Records cross without their files, and their home then dies, so only the gate keeps the survivor's envelopes usable.
func TestSiteLossBehindAStalledFileChannelAtRandomTimes(t *testing.T) {
	runForEachSeed(t, "1-2", func(_ *testing.T, s *scenario.Scenario, seed uint64) {
		random := startLoadAndWait(s, seed)
		s.InjectFaults("hold bulk")
		time.Sleep(time.Duration(200+random.IntN(600)) * time.Millisecond)
		s.InjectFaults("kill a")
		s.WaitForActions(client.SingleSite, "b")
		s.AuditSite("b")
		s.InjectFaults("heal", "start a")
		s.FinishScenario()
	}, func(*testcluster.Options) {})
}

func startLoadAndWait(s *scenario.Scenario, seed uint64) *rand.Rand {
	random := rand.New(rand.NewPCG(seed, 0))
	s.StartLoad()
	s.WaitForActions(client.TwoSite, "a", "b")
	time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
	return random
}
