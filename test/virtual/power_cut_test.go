package virtual

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestSiteThatFencedItselfDuringASlowBootResumes(t *testing.T) {
	scenario.RunVirtual(t, func(_ *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("power-off a")
		s.ViewEnvelope("b", id)
		s.InjectFaults("start a1", "start a2", "start a3")
		s.WaitForStatus("a", "is fenced", func(status client.SiteStatus) bool { return status.Mode == client.ModeFenced })
		s.InjectFaults("start a")
		s.FinishScenario()
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}
