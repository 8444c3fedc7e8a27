package faults

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestAbsentMachineIsReplacedUnaided(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		s.killAndAwaitHandoff("b")
		s.InjectFaults("wipe a1")
		s.WaitForStatus("a", "has three copies without a1", func(status client.SiteStatus) bool {
			return status.NodesUp == status.NodesTotal-1 && status.UnderReplicated == 0
		})
		s.InjectFaults("kill a2")
		s.WaitForActions(client.SingleSite, "a")
		s.AuditSite("a")
		s.InjectFaults("start a", "start b")
		s.FinishScenario()
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}
