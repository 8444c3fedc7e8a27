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

func TestGracefulRestartInSyncWithADeadNodeKeepsListsComplete(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("kill a3")
		s.ViewEnvelope("a1", id)
		time.Sleep(5 * time.Second)
		s.InjectFaults("terminate a1", "terminate a2", "terminate b", "terminate witness")
		time.Sleep(30 * time.Second)
		s.InjectFaults("start witness", "start a1", "start a2", "start b")
		s.ViewEnvelope("a1", id)
		time.Sleep(20 * time.Second)
		for _, site := range bothSites {
			page, err := s.NewSiteClient(site).ListEnvelopes(t.Context(), client.ListQuery{})
			require.NoError(t, err)
			require.True(t, page.IsComplete, "the list of site %s is incomplete", site)
		}
	}, useOneShard)
}

func TestRecoveryOfAKilledSiteDropsAConflictingStepWithoutAReceipt(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("b")
		time.Sleep(2 * time.Second)
		// The witness does not observe the stop, so site a needs the operator.
		s.InjectFaults("cut a witness")
		time.Sleep(1500 * time.Millisecond)
		isAcknowledged := make(chan bool)
		go func() { isAcknowledged <- s.SendOnce("b", s.NewAction(id, client.StepSign)).IsSuccess() }()
		injectFaultsAfterAppends(s, "kill a")
		time.Sleep(250 * time.Millisecond)
		s.InjectFaults("kill b", "heal", "start a")
		require.False(t, <-isAcknowledged)
		time.Sleep(8 * time.Second)
		s.RequireUnavailable("a", id)
		require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard, AreDisksNewest: true}.RecoverSite(t.Context(), "a", false))
		s.ViewEnvelope("a", id)
		s.InjectFaults("start b")
		s.WaitForRecovery()
		for _, site := range bothSites {
			read := s.SendOnce(site, s.NewRead(id))
			require.True(t, read.IsSuccess(), "%s", read)
		}
		requireRightAnswers(t, s)
	}, useOneShard)
}
