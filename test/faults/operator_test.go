package faults

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// runProcedure applies a procedure of `serafin site` to site a.
func (s *fixture) runProcedure(procedure func(admin.SiteOperator, context.Context, string) error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(s.t, procedure(admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}, ctx, "a"))
}

// recoverSiteA confirms that the disks are the newest, but no loss of data.
func (s *fixture) recoverSiteA() {
	s.t.Helper()
	s.runProcedure(func(operator admin.SiteOperator, ctx context.Context, site string) error {
		operator.AreDisksNewest = true
		return operator.RecoverSite(ctx, site, false)
	})
}

// destroySiteA wipes site a and has site b give up on it. It returns the steps that site b reports as lost.
func (s *fixture) destroySiteA(beforeDeclaration func()) (lostSteps []client.LostStep) {
	s.t.Helper()
	s.InjectFaults("wipe a")
	defer s.RecordFault(history.Destroy, "a")()
	s.InjectFaults("heal")
	s.WaitForState("b", client.StateAlone)
	beforeDeclaration()
	lostSteps, err := s.GetOperator().DeclarePeerDestroyed(s.t.Context(), "b")
	require.NoError(s.t, err)
	return lostSteps
}

func TestDrainedSiteStopsWithoutFailedRequest(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	stopSigner := s.StartSigner()
	drainTime := s.Recorder.GetTime()
	endDrain := s.RecordFault(history.Drain, "a")
	s.runProcedure(admin.SiteOperator.DrainSite)
	require.Equal(t, "b", s.getHomeSite("a", id))
	s.WaitForActions(client.TwoSite, "a", "b")
	s.ReportFailures(drainTime)

	s.InjectFaults("kill a")
	s.ViewEnvelope("b", id)
	s.InjectFaults("start a")
	s.runProcedure(admin.SiteOperator.ResumeSite)
	endDrain()
	s.WaitForStatus("a", "has its homes back", func(status client.SiteStatus) bool {
		return status.State == client.StateInSync && status.ShardsHandedOff == 0
	})
	s.ReportTiming("longest wait", stopSigner(), siteFailureLimit)
	s.FinishScenario()
}

func TestFencedSiteIsHandedOff(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	endFence := s.RecordFault(history.Fence, "a")
	s.runProcedure(admin.SiteOperator.FenceSite)
	s.awaitHandoff("a")
	s.ViewEnvelope("b", id)
	s.RequireRefusals("a", s.NewRead(id), s.NewAction(id, client.StepView), s.NewCreate(history.NewFile(scenario.SmallFileSize)))
	s.runProcedure(admin.SiteOperator.ResumeSite)
	endFence()
	s.FinishScenario()
}

// A restarted site has no verdict on its peer for the first 5 s.
func TestDeclarationRightAfterARestartSucceeds(t *testing.T) {
	s := scenario.Start(t)
	id := s.CreateEnvelope("a")
	s.InjectFaults("wipe a")
	s.ViewEnvelope("b", id)
	s.InjectFaults("stop b", "start b")
	require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.DeclareSiteDestroyed(t.Context(), "a", false))
	s.WaitForStatus("b", "has all leaders", func(status client.SiteStatus) bool { return status.ShardsUnavailable == 0 })
	require.NoError(t, admin.SiteOperator{Client: s.GetOperator(), Output: io.Discard}.DeclareSiteDestroyed(t.Context(), "a", false))
	s.ViewEnvelope("b", id)
}

func TestLiveSiteCannotBeDeclaredDestroyed(t *testing.T) {
	s := startScenario(t)
	_, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
	require.Error(t, err)
	s.FinishScenario()
}

func TestDeclarationUnblocksEnvelopesOfDestroyedSite(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	s.InjectFaults("cut a b")
	require.Equal(t, 2, s.ViewEnvelope("a", id).Result.Version)
	s.WaitForActions(client.SingleSite, "a", "b")
	s.destroySiteA(func() { s.RequireUnavailable("b", id) })
	require.Equal(t, 2, s.ViewEnvelope("b", id).Result.Version, "the single_site step never reached site b")
	s.InjectFaults("start a")
	s.FinishScenario()
}

func TestDeclarationReportsStepsWhoseFilesAreLost(t *testing.T) {
	s := startScenario(t)
	id := s.CreateEnvelope("a")
	s.killIdleSiteB()
	s.ViewEnvelope("a", id)
	lostWrites := []*history.Operation{
		s.WaitForSuccess("a", s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize))),
		s.ViewEnvelope("a", id),
		s.WaitForSuccess("a", s.NewCreate(history.NewFile(scenario.SmallFileSize))),
	}
	s.startSiteBWithoutFiles()

	lostSteps := s.destroySiteA(func() {})
	for _, write := range lostWrites {
		require.True(t, slices.ContainsFunc(lostSteps, func(step client.LostStep) bool {
			return step.EnvelopeID == write.EnvelopeID && step.Version == write.Result.Version && step.IdempotencyKey == write.Request.Key
		}), "%s is not among the lost steps %v", write, lostSteps)
	}
	repeatedSteps, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
	require.NoError(t, err)
	require.Equal(t, lostSteps, repeatedSteps)
	require.Equal(t, 2, s.WaitForSuccess("b", s.NewRead(id)).Result.Version, "the step without a file has survived")
	// Only the site that an id names as its origin can be certain that no such envelope exists.
	s.RequireUnavailable("b", lostWrites[2].EnvelopeID)
	s.InjectFaults("start a")
	require.Equal(t, http.StatusNotFound, s.WaitForAnswer("b", s.NewRead(lostWrites[2].EnvelopeID)).Status)
	s.FinishScenario()
}

func TestWipedSiteIsRebuiltAndCarriesEverythingAlone(t *testing.T) {
	s := startScenario(t)
	s.CreateBacklog("b", 200, scenario.SmallFileSize)
	s.InjectFaults("wipe b")
	s.awaitHandoff("b")
	s.InjectFaults("start b")
	s.WaitForRecovery()
	s.killAndAwaitHandoff("a")
	s.WaitForActions(client.SingleSite, "b")
	s.AuditSite("b")
	s.InjectFaults("start a")
	s.FinishScenario()
}
