package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func requireNoLossReport(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	adminClient, err := clusterclient.NewAdminClient(s.File, s.File.OperatorToken)
	require.NoError(t, err)
	s.WaitUntil("site a answers the status request", func() error {
		report, err := clusterclient.GetFromAnyNode[diagnostics.Report](t.Context(), adminClient, s.File.GetURLs("a"), diagnostics.StatusPath)
		if err != nil {
			return err
		}
		for _, finding := range report.Findings {
			require.NotEqual(t, "steps_lost", finding.Code, "%v", finding)
		}
		return nil
	})
}

// Node a3 does not replicate yet when the leaders of site a decide on their trust.
func TestLateVoterAndEmptyWitnessCauseNoLossReport(t *testing.T) {
	t.Parallel()
	for _, delay := range []string{"60ms", "120ms"} {
		t.Run(delay, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.StartLoad()
				s.WaitForActions(client.TwoSite, "a", "b")
				s.StopLoad()
				s.InjectFaults("wipe witness", "kill a")
				time.Sleep(2 * time.Second)
				s.InjectFaults("start witness", "delay a3 a1 "+delay, "delay a3 a2 "+delay, "start a")
				s.WaitForState("a", client.StateInSync)
				s.InjectFaults("heal")
				s.FinishScenario()
				requireNoLossReport(t, s)
			}, func(options *testcluster.Options) { options.ShardCount = 6 })
		})
	}
}
