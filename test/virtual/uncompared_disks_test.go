package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
)

// The witness is down, and site a has lost the disk counters of site b, so no process can judge the disks with which b starts.
func TestRestoredSiteWithUncomparedDisksClaimsNoCompleteness(t *testing.T) {
	for name, isLogOutdated := range map[string]bool{"equal logs": false, "outdated log": true} {
		t.Run(name, func(t *testing.T) {
			knownbug.AllowFailure(t, "PL1", "the list is complete without envelope")
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				keptID := s.CreateEnvelope("b")
				if s.InjectFaults("snapshot b"); isLogOutdated {
					s.ViewEnvelope("b", keptID)
				}
				s.InjectFaults("cut b witness", "cut a b")
				privateID := s.CreateEnvelope("b")
				s.ViewEnvelope("a", keptID)
				s.InjectFaults("restore b", "kill witness", "heal")
				for _, node := range []string{"a1", "a2", "a3"} {
					s.InjectFaults("wipe "+node, "start "+node)
					time.Sleep(30 * time.Second)
					s.ViewEnvelope("a", keptID)
				}
				s.InjectFaults("start b")
				time.Sleep(30 * time.Second)
				s.ViewEnvelope("b", keptID)
				s.ViewEnvelope("b", s.CreateEnvelope("b"))
				page, err := s.NewSiteClient("b").ListEnvelopes(t.Context(), client.ListQuery{})
				require.NoError(t, err)
				require.False(t, page.IsComplete, "the list is complete without envelope %s", privateID)
			}, useOneShard)
		})
	}
}
