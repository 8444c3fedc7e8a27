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

func TestFormerHomeListsItsConfirmedHoldDuringLinkCut(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := createCompletedEnvelope(s, "a")
		require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.DrainSite(t.Context(), "a"))
		require.NoError(t, s.NewSiteClient("b").PlaceHold(t.Context(), id, "case"))
		require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeActive))
		s.WaitForRecovery()
		time.Sleep(5 * time.Second) // The home returns to site a.
		s.InjectFaults("cut a b")
		s.WaitForState("b", client.StateAlone)
		requireHolds(t, s, "b", id, "case")
		// At least one of these replaces the shard's leader.
		for _, node := range []string{"b1", "b2", "b3"} {
			s.InjectFaults("kill " + node)
			requireHolds(t, s, "b", id, "case")
			s.InjectFaults("start " + node)
			time.Sleep(5 * time.Second)
		}
	}, withOneShard)
}
