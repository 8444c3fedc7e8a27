// Package virtual holds the fault tests that run whole clusters in virtual time. See docs/testing.md.
package virtual

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

func TestSigningContinuesAfterSiteLosesPower(t *testing.T) {
	scenario.RunVirtual(t, func(_ *testing.T, s *scenario.Scenario) {
		s.StartLoad()
		s.WaitForActions(client.TwoSite, "a", "b")
		s.InjectFaults("power-off a")
		s.WaitForActions(client.SingleSite, "b")
		s.InjectFaults("start a")
		s.FinishScenario()
	})
}
