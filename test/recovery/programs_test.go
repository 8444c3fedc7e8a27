package recovery

import (
	"sync"
	"testing"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

var lowLimitProgram = testcluster.DeclarePatchedProgram("low-limit", testcluster.Patch{Path: "internal/domain/envelope/request.go", Old: "MaxViewVersion = 1800", New: "MaxViewVersion = 1"})

// lateViewsProgram changes the hash of each view, and so the seal.
var lateViewsProgram = testcluster.DeclarePatchedProgram("late-views", testcluster.Patch{
	Path: "internal/domain/envelope/state.go", Old: "\tstep.Site = uint32(site)\n",
	New: "\tstep.Site = uint32(site)\n\tif request.Type == StepType_STEP_TYPE_VIEW {\n\t\tstep.TimeUnixMicro++\n\t}\n",
})

// startWithPatchedNode returns a cluster in which a1 has been restarted with a patched program.
func startWithPatchedNode(t *testing.T, program *testcluster.Program) (f *fixture, launcher *testcluster.Launcher) {
	var patched string
	f = startFixture(t, func(options *testcluster.Options) {
		patched, launcher = program.GetExecutable(t), testcluster.NewLauncher(t, testcluster.GetExecutable(t))
		options.Executable = launcher.Path
	})
	launcher.SetExecutable(patched, "a1")
	// The stops of the other nodes hand leadership to a1.
	f.restartInTurn(siteANodes...)
	return f, launcher
}

func (f *fixture) restartInTurn(nodes ...string) {
	f.t.Helper()
	for _, node := range nodes {
		f.InjectFaults("stop "+node, "start "+node)
		f.WaitUntilHealthy()
	}
}

// sealViewedEnvelopes makes site a order a view and both signatures on each of some new envelopes.
func (f *fixture) sealViewedEnvelopes() {
	f.t.Helper()
	envelopeIDs := f.createEnvelopes("a", 36)
	f.SendConcurrently("a", len(envelopeIDs), func(index int) scenario.AttemptFunc { return f.NewAction(envelopeIDs[index], client.StepView) })
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
}

// requireEqualReplicas reads everything at site a while each of its nodes is down in turn.
func (f *fixture) requireEqualReplicas() {
	f.t.Helper()
	for _, node := range siteANodes {
		f.WaitUntilHealthy()
		f.InjectFaults("stop " + node)
		f.requireServed("a")
		f.InjectFaults("start " + node)
	}
	f.requireRecovery()
}

func TestProgramWithAnotherLimitComputesTheSameSeals(t *testing.T) {
	f, _ := startWithPatchedNode(t, lowLimitProgram)
	f.sealViewedEnvelopes()
	f.waitForStatusText("Healthy")
	f.requireEqualReplicas()
}

// The patched node is the leader of some shards, where both followers differ from it, and a follower of the others.
func TestProgramWithAnotherRuleServesNoOtherSeal(t *testing.T) {
	f, launcher := startWithPatchedNode(t, lateViewsProgram)
	f.sealViewedEnvelopes()
	f.WaitUntilHealthy()
	f.waitForStatusText("replica_diverged")
	launcher.SetExecutable(testcluster.GetExecutable(t), "a1")
	f.requireEqualReplicas()
	f.waitForStatusText("Healthy")
}

// Both followers of the patched leader stop at its first view, so only its replica has the signatures that it has acknowledged.
func TestProgramWithAnotherRuleLosesNoSingleSiteStep(t *testing.T) {
	f, _ := startWithPatchedNode(t, lateViewsProgram)
	envelopeIDs := f.createEnvelopes("a", 36)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	var views sync.WaitGroup
	for _, id := range envelopeIDs {
		views.Go(func() { f.SendOnce("a", f.NewAction(id, client.StepView)) })
	}
	views.Wait()
	f.probeEnvelopes(time.Second, envelopeIDs, "a")
	f.InjectFaults("start b")
	f.requireRecovery()
}
