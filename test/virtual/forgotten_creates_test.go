package virtual

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
)

func TestSiteWithEvidenceOfItsRestoreRefusesUnknownKeys(t *testing.T) {
	for name, faultsBeforeSnapshot := range map[string][]string{"counters": {"kill b"}, "forgotten grant": nil} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				id := s.CreateEnvelope("a")
				s.InjectFaults(faultsBeforeSnapshot...)
				s.ViewEnvelope("a", id)
				s.InjectFaults("snapshot a", "kill b")
				s.ViewEnvelope("a", id)
				create := s.NewCreate(history.NewFile(scenario.SmallFileSize))
				s.WaitForSuccess("a", create)
				// The witness receives the disk counters.
				time.Sleep(time.Second)
				s.InjectFaults("restore a", "start a")
				s.RequireRefusals("a", create)
				s.RequireRefusals("a", create)
				s.InjectFaults("start b")
				s.RequireRefusals("a", create)
				require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), "a", true))
				s.WaitForSuccess("a", create)
			}, useOneShard)
		})
	}
}

func TestMarkedRepeatOfAForgottenCreateWaitsForRecovery(t *testing.T) {
	for restoredSite, otherSite := range map[string]string{"a": "b", "b": "a"} {
		t.Run(restoredSite, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				id := s.CreateEnvelope(restoredSite)
				s.InjectFaults("kill " + otherSite)
				s.ViewEnvelope(restoredSite, id)
				s.InjectFaults("cut "+restoredSite+" witness", "snapshot "+restoredSite)
				request := s.Recorder.NewRequest(client.StepCreate)
				request.Parties, request.Files = workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}
				request.IsMultipart, request.ReportsAttempts = true, true
				create := s.NewWrite("", request)
				forgottenID := s.WaitForSuccess(restoredSite, create).EnvelopeID
				// The recorder adds Serafin-Tried-Other-Site: true to each repeat at otherSite.
				s.InjectFaults("restore "+restoredSite, "heal", "start a", "start b")
				s.RequireRefusals(otherSite, create)
				s.WaitForRecovery()
				s.RequireRefusals(otherSite, create)
				s.InjectFaults("kill " + restoredSite)
				s.CreateEnvelope(otherSite)
				s.RequireRefusals(otherSite, create)
				require.Contains(t, s.SendOnce(otherSite, create).Detail, "key_in_doubt")
				s.InjectFaults("start " + restoredSite)
				s.WaitForRecovery()
				require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.RecoverSite(t.Context(), restoredSite, true))
				require.NotEqual(t, forgottenID, s.WaitForSuccess(otherSite, create).EnvelopeID)
				require.Equal(t, http.StatusServiceUnavailable, s.SendOnce(otherSite, s.NewRead(forgottenID)).Status)
			}, useOneShard)
		})
	}
}

func TestRestoredSiteWithoutAWitnessGrantDoubtsUnknownEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		keptID := s.CreateEnvelope("a")
		s.InjectFaults("cut a witness", "cut a b")
		// Site a detaches.
		time.Sleep(4 * time.Second)
		s.InjectFaults("snapshot a")
		s.CreateEnvelope("a")
		s.InjectFaults("restore a", "heal", "start a")
		s.WaitForRecovery()
		for _, site := range bothSites {
			s.ViewEnvelope(site, keptID)
			page, err := s.NewSiteClient(site).ListEnvelopes(t.Context(), client.ListQuery{})
			require.NoError(t, err)
			require.False(t, page.IsComplete, "the list of site %s", site)
		}
		s.WaitUntil("the status advises the recovery of site a", func() error {
			if !s.Recorder.IsDiskConfirmationAdvised(t.Context(), "a") {
				return errors.New("no finding names `serafin site recover`")
			}
			return nil
		})
	}, useOneShard)
}

func TestMarkedRepeatWaitsForTheVotersThatHaveItsEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		createWithoutThirdVoter(s, false)
		request := s.Recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files = workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}
		request.IsMultipart, request.ReportsAttempts = true, true
		create := s.NewWrite("", request)
		envelopeID := s.WaitForSuccess("a1", create).EnvelopeID
		s.InjectFaults("kill a1", "kill a2", "heal", "start a3")
		time.Sleep(voterReplacementTime)
		require.ErrorContains(t, recoverSiteA(t, s, false, false), "add --confirm-data-loss")
		time.Sleep(voterReplacementTime)
		s.CreateEnvelope("a")
		s.RequireRefusals("b", create)
		s.InjectFaults("start a1", "start a2")
		require.Equal(t, envelopeID, s.WaitForSuccess("b", create).EnvelopeID)
	}, useSpareNodes)
}
