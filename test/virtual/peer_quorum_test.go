package virtual

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestFenceIsRefusedWhileTheOtherSiteLacksQuorums(t *testing.T) {
	t.Parallel()
	// Without b1 and b2 the site map has no quorum either, so site b cannot consent.
	for _, nodes := range [][2]string{{"b4", "b5"}, {"b1", "b2"}} {
		t.Run(nodes[0], func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.InjectFaults("kill "+nodes[0], "kill "+nodes[1])
				waitForFinding(t, s, "no_leader")
				require.ErrorContains(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced), "shards that lack a leader")
				status, err := s.GetOperator().GetStatus(t.Context(), "a")
				require.NoError(t, err)
				require.Equal(t, client.ModeActive, status.Mode)

				s.InjectFaults("start b")
				s.WaitForRecovery()
				require.NoError(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced))
			}, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 5, 16 })
		})
	}
}

func waitForReadinessStatus(s *scenario.Scenario, expected int) {
	s.WaitUntil(fmt.Sprint("b1 answers /readyz with ", expected), func() error {
		status, body, err := fetchLink(&http.Client{Transport: &http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}}, s.GetNode("b1").URL+"/readyz")
		if err == nil && status != expected {
			return fmt.Errorf("the answer is %d %s", status, body)
		}
		return err
	})
}

func TestHalfOfASiteIsNotReadyWithoutTheOtherSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill b3", "kill b4")
		waitForFinding(t, s, "no_leader")
		waitForReadinessStatus(s, http.StatusOK)
		s.InjectFaults("cut a b")
		waitForReadinessStatus(s, http.StatusServiceUnavailable)
		s.InjectFaults("start b3")
		waitForReadinessStatus(s, http.StatusOK)
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestHalfOfASiteThatHasTakenOverStaysReady(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("kill b4")
		s.WaitForStatus("b", "has replaced the replicas of b4", func(status client.SiteStatus) bool { return status.NodesUp == 3 && status.UnderReplicated == 0 })
		s.InjectFaults("kill a")
		s.CreateEnvelope("b1")
		s.InjectFaults("kill b3")
		time.Sleep(10 * time.Second)
		s.CreateEnvelope("b1")
		waitForReadinessStatus(s, http.StatusOK)
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestFenceInALinkCutNeedsAllButOneNodeOfTheOtherSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a b", "kill b4", "kill b5")
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced), "hears only 3 of its 5 nodes")
		s.InjectFaults("start b4")
		s.WaitUntil("site a is fenced", func() error { return s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced) })
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

func TestFenceInALinkCutIsRefusedWhileTheNodesOfTheOtherSiteAreSeparated(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a b", "cut b1 b2", "cut b1 b3", "cut b2 b3")
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced), "may lack quorums")
		s.InjectFaults("heal", "cut a b", "cut b1 b2", "cut b1 b3")
		time.Sleep(10 * time.Second)
		s.WaitUntil("site a is fenced", func() error { return s.GetOperator().SetSiteMode(t.Context(), "a", client.ModeFenced) })
	})
}
