package faults

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/checker"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestPartitionInsideSiteStopsOnlyTheMinority(t *testing.T) {
	s := scenario.Start(t, func(options *testcluster.Options) { options.ProxiesInsideSites = true })
	id := s.CreateEnvelope("a")
	s.InjectFaults("cut a1 a")
	s.ViewEnvelope("a2", id)
	require.True(t, s.SendOnce("a1", s.NewRead(id)).IsRetryable(), "a node without its site cannot know the last step")
	s.InjectFaults("heal")
	// The last partition of three nodes isolates a3, like the one above.
	for _, commands := range injector.ListPartitions("a", []string{"a1", "a2", "a3"})[1:5] {
		s.WaitForRecovery()
		s.InjectFaults(commands...)
		s.ViewEnvelope("a3", id)
		s.ViewEnvelope("b", id)
		s.InjectFaults("heal")
	}
	s.InjectFaults("cut a a")
	require.True(t, s.SendOnce("a", s.NewAction(id, client.StepView)).IsRetryable(), "no node has a majority")
	s.InjectFaults("heal")
	s.FinishScenario()
}

// After a mere kill, the lone site would resume unaided.
func TestPowerOffMakesLoneSiteWaitForTheOperator(t *testing.T) {
	s := scenario.Start(t)
	s.Injector.Executable = testcluster.GetExecutable(t)
	id := s.CreateEnvelope("a")
	s.WaitForRecovery()
	s.InjectFaults("kill b")
	s.ViewEnvelope("a", id)
	s.InjectFaults("power-off a", "start a")
	s.WaitUntil("the status advises `serafin site recover a`", func() error {
		if !s.Recorder.IsDiskConfirmationAdvised(t.Context(), "a") {
			return errors.New("it has no such finding")
		}
		return nil
	})
	s.Injector.RequireCommand(t.Context(), testcluster.Timeout, history.Recover, "a")
	s.AuditSite("a")
}

func TestDestroySiteLosesOnlySingleSiteWrites(t *testing.T) {
	s := scenario.Start(t)
	s.Injector.Executable = testcluster.GetExecutable(t)
	id := s.CreateEnvelope("a")
	s.WaitForRecovery()
	s.InjectFaults("cut a b")
	require.Equal(t, client.SingleSite, s.WaitForSuccess("a", s.NewCreate(history.NewFile(scenario.SmallFileSize))).Durability)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(t, s.Injector.DestroySite(ctx, "a"))
	s.ViewEnvelope("a", id)
	s.FinishScenario()
	require.Equal(t, 1, checker.CountExcusedWrites(s.Recorder.GetHistory()))
	s.WaitForRecovery()
	s.InjectFaults("kill a")
	s.AuditSite("b")
}

func TestWorkloadReusesBulkKeys(t *testing.T) {
	s := scenario.Start(t)
	options := scenario.GetWorkloadOptions()
	options.ReusesBulkKeys = true
	s.StopLoad = s.RunInBackground(func(ctx context.Context) { workload.Run(ctx, s.Recorder, options) })
	s.WaitUntil("a bulk send is refused for its key", func() error {
		if len(s.ListOperations(0, func(operation *history.Operation) bool {
			return operation.Code == client.CodeIdempotencyKeyReused && operation.Request.RowNumber > 1
		})) == 0 {
			return errors.New("no row has that answer")
		}
		return nil
	})
	s.FinishScenario()
}
