package virtual

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/test/scenario"
)

// startWithUncomparedDisks starts site b once the witness is down and site a has lost the disk counters of site b.
// It returns when site b signs and creates again.
func startWithUncomparedDisks(s *scenario.Scenario, envelopeID string) {
	s.InjectFaults("kill witness", "heal")
	for _, node := range []string{"a1", "a2", "a3"} {
		s.InjectFaults("wipe "+node, "start "+node)
		time.Sleep(30 * time.Second)
		s.ViewEnvelope("a", envelopeID)
	}
	s.InjectFaults("start b")
	time.Sleep(30 * time.Second)
	s.ViewEnvelope("b", envelopeID)
	s.ViewEnvelope("b", s.CreateEnvelope("b"))
}

func requireListCompleteness(t *testing.T, s *scenario.Scenario, isExpectedComplete bool, phase string) {
	t.Helper()
	for _, site := range []string{"b", "a"} {
		page, err := s.NewSiteClient(site).ListEnvelopes(t.Context(), client.ListQuery{})
		require.NoError(t, err)
		require.Equal(t, isExpectedComplete, page.IsComplete, "IsComplete of the list of site %s %s", site, phase)
	}
}

func TestRestoredSiteWithUncomparedDisksClaimsNoCompleteness(t *testing.T) {
	for name, isLogOutdated := range map[string]bool{"equal logs": false, "outdated log": true} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				keptID := s.CreateEnvelope("b")
				if s.InjectFaults("snapshot b"); isLogOutdated {
					s.ViewEnvelope("b", keptID)
				} else {
					// An idle node raises its counter once a minute, so only the witness will know that the snapshot is old.
					time.Sleep(90 * time.Second)
				}
				s.InjectFaults("cut b witness", "cut a b")
				lostID := s.CreateEnvelope("b")
				s.ViewEnvelope("a", keptID)
				s.InjectFaults("restore b")
				startWithUncomparedDisks(s, keptID)
				requireListCompleteness(t, s, false, "without the witness")
				s.RequireUnavailable("b", lostID)

				for _, node := range []string{"b1", "b2", "b3"} {
					s.InjectFaults("kill "+node, "start "+node)
					time.Sleep(10 * time.Second)
					s.ViewEnvelope("b", keptID)
				}
				requireListCompleteness(t, s, false, "after a rolling restart")

				s.InjectFaults("start witness")
				time.Sleep(30 * time.Second)
				s.ViewEnvelope("b", keptID)
				requireListCompleteness(t, s, false, "with the witness")
				for _, site := range bothSites {
					s.RequireUnavailable(site, lostID)
				}

				operator := admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard, AreDisksNewest: true}
				require.ErrorContains(t, operator.RecoverSite(t.Context(), "b", false), "add --confirm-data-loss")
				require.False(t, hasLossFinding(t, s))
				require.NoError(t, operator.RecoverSite(t.Context(), "b", true))
				waitForCompleteList(t, s)
				require.True(t, hasLossFinding(t, s))
			}, useOneShard)
		})
	}
}

func TestRestartWithUncomparedDisksNeedsNoOperator(t *testing.T) {
	for fault, needsWitness := range map[string]bool{"kill": false, "power-off": true} {
		t.Run(fault, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				envelopeID := s.CreateEnvelope("b")
				s.InjectFaults(fault + " b")
				s.ViewEnvelope("a", envelopeID)
				startWithUncomparedDisks(s, envelopeID)
				requireListCompleteness(t, s, !needsWitness, "without the witness")

				s.InjectFaults("start witness")
				time.Sleep(30 * time.Second)
				requireListCompleteness(t, s, true, "with the witness")
			}, useOneShard)
		})
	}
}
