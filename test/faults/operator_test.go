package faults

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/internal/siteadmin"
	"serafin.example/store/test/testcluster"
)

// runProcedure applies a procedure of `serafin site` to site a.
func (s *scenario) runProcedure(procedure func(siteadmin.Operator, context.Context, string) error) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(s.t, procedure(siteadmin.Operator{Client: s.GetOperator(), Output: io.Discard}, ctx, "a"))
}

// destroySiteA wipes site a and has site b give up on it. It returns the steps that site b reports as lost.
func (s *scenario) destroySiteA(beforeDeclaration func()) (lostSteps []client.LostStep) {
	s.t.Helper()
	s.injectFaults("wipe a")
	defer s.recordFault(history.Destroy, "a")()
	s.injectFaults("heal")
	s.WaitForState("b", client.StateAlone)
	beforeDeclaration()
	lostSteps, err := s.GetOperator().DeclarePeerDestroyed(s.t.Context(), "b")
	require.NoError(s.t, err)
	return lostSteps
}

func TestDrainedSiteStopsWithoutFailedRequest(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	stopSigner := s.startSigner()
	drainTime := s.recorder.GetTime()
	endDrain := s.recordFault(history.Drain, "a")
	s.runProcedure(siteadmin.Operator.DrainSite)
	require.Equal(t, "b", s.getHomeSite("a", id))
	s.waitForActions(client.TwoSite, "a", "b")
	s.reportFailures(drainTime)

	s.injectFaults("kill a")
	s.viewEnvelope("b", id)
	s.injectFaults("start a")
	s.runProcedure(siteadmin.Operator.ResumeSite)
	endDrain()
	s.WaitForStatus("a", "has its homes back", func(status client.SiteStatus) bool {
		return status.State == client.StateInSync && status.ShardsHandedOff == 0
	})
	s.reportTiming("longest wait", stopSigner(), siteFailureLimit)
	s.finishScenario()
}

func TestFencedSiteIsHandedOff(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	endFence := s.recordFault(history.Fence, "a")
	s.runProcedure(siteadmin.Operator.FenceSite)
	s.awaitHandoff("a")
	s.viewEnvelope("b", id)
	s.requireRefusals("a", s.newRead(id), s.newAction(id, client.StepView), s.newCreate(history.NewFile(smallFileSize)))
	s.runProcedure(siteadmin.Operator.ResumeSite)
	endFence()
	s.finishScenario()
}

func TestLiveSiteCannotBeDeclaredDestroyed(t *testing.T) {
	s := startScenario(t)
	_, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
	require.Error(t, err)
	s.finishScenario()
}

func TestDeclarationUnblocksEnvelopesOfDestroyedSite(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.injectFaults("cut a b")
	require.Equal(t, 2, s.viewEnvelope("a", id).Result.Version)
	s.waitForActions(client.SingleSite, "a", "b")
	s.destroySiteA(func() { s.requireUnavailable("b", id) })
	require.Equal(t, 2, s.viewEnvelope("b", id).Result.Version, "the single_site step never reached site b")
	s.injectFaults("start a")
	s.finishScenario()
}

func TestDeclarationReportsStepsWhoseFilesAreLost(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.killIdleSiteB()
	s.viewEnvelope("a", id)
	lostWrites := []*history.Operation{
		s.waitForSuccess("a", s.newAction(id, client.StepSign, history.NewFile(smallFileSize))),
		s.viewEnvelope("a", id),
		s.waitForSuccess("a", s.newCreate(history.NewFile(smallFileSize))),
	}
	s.startSiteBWithoutFiles()

	lostSteps := s.destroySiteA(func() {})
	for _, write := range lostWrites {
		require.True(t, slices.ContainsFunc(lostSteps, func(step client.LostStep) bool {
			return step.EnvelopeID == write.EnvelopeID && step.Version == write.Result.Version && step.IdempotencyKey == write.Request.Key
		}), "%s is not among the lost steps %v", write, lostSteps)
	}
	require.Equal(t, 2, s.waitForSuccess("b", s.newRead(id)).Result.Version, "the step without a file has survived")
	// Only the site that an id names as its origin can be certain that no such envelope exists.
	s.requireUnavailable("b", lostWrites[2].EnvelopeID)
	s.injectFaults("start a")
	require.Equal(t, http.StatusNotFound, s.waitForAnswer("b", s.newRead(lostWrites[2].EnvelopeID)).Status)
	s.finishScenario()
}

func TestWipedSiteIsRebuiltAndCarriesEverythingAlone(t *testing.T) {
	s := startScenario(t)
	s.createBacklog("b", 200, smallFileSize)
	s.injectFaults("wipe b")
	s.awaitHandoff("b")
	s.injectFaults("start b")
	s.waitForRecovery()
	s.killAndAwaitHandoff("a")
	s.waitForActions(client.SingleSite, "b")
	s.auditSite("b")
	s.injectFaults("start a")
	s.finishScenario()
}
