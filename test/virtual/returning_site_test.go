package virtual

import (
	"testing"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// A fix of Z13 that leaves such an envelope to site b would stop its signers.
func TestEnvelopeOfAReturningSiteIsSignedAfterTheOtherSiteFailsInTheCatchUp(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill a")
		s.CreateBacklog("b", 600, 100)
		s.InjectFaults("delay a b 200ms", "start a")
		create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
		id := s.WaitForSuccess("a", create).EnvelopeID
		s.InjectFaults("kill b")
		time.Sleep(4 * time.Second)
		requireUnaidedSuccess(t, s, "a", create)
		requireUnaidedSuccess(t, s, "a", s.NewAction(id, client.StepView))
	}, useOneShard)
}
