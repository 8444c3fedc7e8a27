package virtual

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestSiteThatFencedItselfDuringASlowBootResumes(t *testing.T) {
	scenario.RunVirtual(t, func(_ *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("power-off a")
		s.ViewEnvelope("b", id)
		s.InjectFaults("start a1", "start a2", "start a3")
		s.WaitForStatus("a", "is fenced", func(status client.SiteStatus) bool { return status.Mode == client.ModeFenced })
		s.InjectFaults("start a")
		s.FinishScenario()
	}, func(options *testcluster.Options) { options.NodesPerSite = 5 })
}

// createOpenEnvelopes returns the ids of enough new envelopes of each of sites to reach most shards.
func createOpenEnvelopes(s *scenario.Scenario, sites ...string) (envelopeIDs []string) {
	for _, site := range sites {
		for _, create := range s.SendConcurrently(site, 8, func(int) scenario.AttemptFunc { return s.NewCreate(history.NewFile(scenario.SmallFileSize)) }) {
			envelopeIDs = append(envelopeIDs, create.EnvelopeID)
		}
	}
	return envelopeIDs
}

func viewEnvelopes(s *scenario.Scenario, site string, envelopeIDs []string) {
	s.SendConcurrently(site, len(envelopeIDs), func(index int) scenario.AttemptFunc { return s.NewAction(envelopeIDs[index], client.StepView) })
}

func useFourShards(options *testcluster.Options) { options.ShardCount = 4 }

// finishAfterRecovery checks no time limits, because doubted envelopes have waited for the operator.
func finishAfterRecovery(t *testing.T, s *scenario.Scenario, site string) {
	require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard, AreDisksNewest: true}.RecoverSite(t.Context(), site, false))
	s.WaitForRecovery()
	trial.AuditTogether(t.Context(), s.Recorder, testcluster.Timeout)
	requireRightAnswers(t, s)
}

func requireRightAnswers(t *testing.T, s *scenario.Scenario) {
	recorded := s.Recorder.GetHistory()
	recorded.HasUnrecordedFaults = true
	scenario.RequireNoViolations(t, recorded)
}

func TestPowerCutInIsolationBlocksOnlyPrivateEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		servedIDs := createOpenEnvelopes(s, "a", "b")
		s.InjectFaults("cut a witness", "cut a b")
		time.Sleep(3 * time.Second)
		privateIDs := createOpenEnvelopes(s, "a")
		s.InjectFaults("power-off a", "heal", "start a")
		s.WaitForRecovery()
		servedIDs = append(servedIDs, createOpenEnvelopes(s, "a", "b")...)
		s.RequireUnavailable("a", privateIDs...)
		page, err := s.NewSiteClient("b").ListEnvelopes(t.Context(), client.ListQuery{})
		require.NoError(t, err)
		require.Len(t, page.Envelopes, len(servedIDs))
		require.False(t, page.IsComplete)
		_, err = s.NewSiteClient("a").ReadEvents(t.Context(), client.EventQuery{Cursor: client.CursorNow})
		require.NoError(t, err)
		s.InjectFaults("kill a")
		killTime := time.Now()
		viewEnvelopes(s, "b", servedIDs)
		s.ReportTiming("the takeover beside doubted envelopes", time.Since(killTime), 2*time.Second)
		s.RequireUnavailable("b", privateIDs...)
		s.InjectFaults("start a")
		finishAfterRecovery(t, s, "a")
	}, useFourShards)
}

func TestConsecutivePowerCutsBlockNoNewEnvelope(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		doubtedIDs := createOpenEnvelopes(s, "a", "b")
		s.InjectFaults("power-off a")
		time.Sleep(2 * time.Second)
		s.InjectFaults("power-off b", "start a", "start b")
		s.WaitForRecovery()
		newIDs := createOpenEnvelopes(s, "a", "b")
		s.RequireUnavailable("b", doubtedIDs...)
		s.InjectFaults("kill b")
		viewEnvelopes(s, "a", newIDs)
		s.RequireUnavailable("a", doubtedIDs...)
		// The doubt outlasts a rebuild of the site.
		s.InjectFaults("wipe b", "start b")
		s.WaitForRecovery()
		s.RequireUnavailable("b", doubtedIDs...)
		finishAfterRecovery(t, s, "b")
	}, useFourShards)
}

func TestPowerCutDuringAReturnNeedsNoOperator(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := createOpenEnvelopes(s, "a", "b")
		// At these times site a has a grant, and site b has not ingested the Resync that ends it.
		for _, delay := range []time.Duration{800 * time.Millisecond, 900 * time.Millisecond, time.Second} {
			s.InjectFaults("kill a")
			viewEnvelopes(s, "b", envelopeIDs)
			s.InjectFaults("delay a b 50ms", "start a")
			time.Sleep(delay)
			s.InjectFaults("power-off a", "heal", "start a")
			s.WaitForRecovery()
			viewEnvelopes(s, "a", envelopeIDs)
			require.False(t, s.Recorder.IsRecoveryAdvised(t.Context(), "a"))
		}
		s.FinishScenario()
	}, useFourShards)
}

// Only site a has seen the later steps, so its restore has the evidence of a power cut.
func TestRestoredMachinesRepeatNoStepAtEitherSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		doubtedIDs := createOpenEnvelopes(s, "a", "b")
		s.InjectFaults("kill b")
		viewEnvelopes(s, "a", doubtedIDs)
		doubtedIDs = append(doubtedIDs, createOpenEnvelopes(s, "a")...)
		s.InjectFaults("cut a witness", "snapshot a")
		viewEnvelopes(s, "a", doubtedIDs)
		doubtedIDs = append(doubtedIDs, createOpenEnvelopes(s, "a")...)
		s.InjectFaults("restore a", "heal", "start a", "start b")
		s.WaitForRecovery()
		viewEnvelopes(s, "b", createOpenEnvelopes(s, "a"))
		s.RequireUnavailable("a", doubtedIDs...)
		s.RequireUnavailable("b", doubtedIDs...)
		require.True(t, s.Recorder.IsDiskConfirmationAdvised(t.Context(), "a"))
		requireRightAnswers(t, s)
	}, useFourShards)
}

func TestTrustedAnchorsNeedNoOperatorAfterPowerCuts(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := createOpenEnvelopes(s, "a", "b")
		s.InjectFaults("cut a witness", "cut a b")
		time.Sleep(3 * time.Second)
		envelopeIDs = append(envelopeIDs, createOpenEnvelopes(s, "a")...)
		s.InjectFaults("power-off a", "power-off b", "heal", "start a", "start b")
		viewEnvelopes(s, "a", envelopeIDs)
		s.WaitForRecovery()

		s.InjectFaults("power-off witness")
		time.Sleep(2 * time.Second)
		s.InjectFaults("power-off a1", "power-off a2")
		time.Sleep(3 * time.Second)
		s.InjectFaults("start a")
		viewEnvelopes(s, "b", envelopeIDs)
		s.InjectFaults("start witness")
		s.FinishScenario()
		require.False(t, s.Recorder.IsRecoveryAdvised(t.Context(), "a"))
	}, useFourShards, func(options *testcluster.Options) { options.TrustsAnchorAfterReboot = true })
}
