package faults

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestPurgeOfEnvelopeWithOwedFileBlocksNoSigning(t *testing.T) {
	runIdleVirtualScenario(t, func(_ *testing.T, s *fixture) {
		liveID := s.CreateEnvelope("a")
		s.InjectFaults("kill b")
		s.WaitForState("a", client.StateAlone)
		purgedID := s.CreateEnvelope("a")
		s.WaitForSuccess("a", s.NewAction(purgedID, client.StepVoid))
		s.InjectFaults("hold bulk", "start b")
		s.WaitForSuccess("a", s.NewPurge(purgedID))
		s.ViewEnvelope("a", liveID)
	}, func(options *testcluster.Options) { options.ShardCount = 1 })
}
