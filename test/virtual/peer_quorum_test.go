package virtual

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestFenceIsRefusedWhileTheOtherSiteLacksQuorums(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill b4", "kill b5")
		waitForFinding(t, s, "no_leader")
		require.ErrorContains(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced), "shards that lack a leader")
		status, err := s.GetOperator().GetStatus(t.Context(), "a")
		require.NoError(t, err)
		require.Equal(t, client.ModeActive, status.Mode)

		s.InjectFaults("start b4", "start b5")
		s.WaitForRecovery()
		require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced))
	}, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 5, 16 })
}

func TestHalfOfASiteIsNotReadyWithoutTheOtherSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		waitForReadiness := func(expected int) {
			s.WaitUntil(fmt.Sprint("b1 answers /readyz with ", expected), func() error {
				status, body, err := fetchLink(&http.Client{Transport: &http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}}, s.GetNode("b1").URL+"/readyz")
				if err == nil && status != expected {
					return fmt.Errorf("the answer is %d %s", status, body)
				}
				return err
			})
		}
		s.InjectFaults("kill b3", "kill b4")
		waitForFinding(t, s, "no_leader")
		waitForReadiness(http.StatusOK)
		s.InjectFaults("cut a b")
		waitForReadiness(http.StatusServiceUnavailable)
		s.InjectFaults("start b3")
		waitForReadiness(http.StatusOK)
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}
