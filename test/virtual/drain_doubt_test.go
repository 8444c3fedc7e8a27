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

func TestDrainMovesNoTrafficToSiteWithShardsInDoubt(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("b")
		s.InjectFaults("cut a witness", "cut b witness")
		time.Sleep(2 * time.Second)
		s.InjectFaults("power-off b1", "power-off b2")
		time.Sleep(3 * time.Second)
		s.InjectFaults("start b")
		time.Sleep(10 * time.Second)
		waitForFinding(t, s, "shard_in_doubt")
		operator := admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}
		err := operator.DrainSite(t.Context(), "a")
		status, statusErr := s.GetOperator().GetStatus(t.Context(), "a")
		require.NoError(t, statusErr)
		require.Equal(t, client.ModeActive, status.Mode)
		require.ErrorContains(t, err, "site b has shards that wait for disks, a confirmation or a merge")

		s.InjectFaults("heal")
		s.WaitForRecovery()
		require.NoError(t, operator.DrainSite(t.Context(), "a"))
	}, useOneShard)
}
