package faults

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
)

// Site a has an open grant and loses a voter before its cold start is confirmed. Its shards have leaders,
// but need `serafin site recover`, which `serafin check` must detect.
func TestDiskIsWipedBeforeColdStartIsConfirmed(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	id := s.CreateEnvelope("a")
	s.InjectFaults("kill witness", "kill a", "start a")
	s.WaitUntilRepaired("a")
	wipeTime := s.Recorder.GetTime()
	s.InjectFaults("wipe a1", "start a1", "start witness", "start b")
	s.WaitForStatus("a", "has all nodes up", func(status client.SiteStatus) bool { return status.NodesUp == status.NodesTotal })
	require.True(t, s.Recorder.GetHistory().MayNeedOperator("a", wipeTime), "MayNeedOperator")
	s.WaitUntil("the injector detects the waiting shards", func() error {
		if !injector.New(s.Directory, s.Recorder).AreShardsWaiting(t.Context(), "a") {
			return errors.New("AreShardsWaiting returned false for site a")
		}
		return nil
	})
	s.RequireUnavailable("a", id)
	s.recoverSiteA()
	// The checks of timing end the allowed wait at the first recorded in_sync.
	s.WaitUntilHealthy()
	s.WaitForSuccess("a", func(target history.Target) *history.Operation { return s.Recorder.ReadStatus(t.Context(), target) })
	s.WaitForActions(client.TwoSite, "a", "b")
	s.FinishScenario()
}
