package faults

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestSitesServeCreatesAndListedFilesBeforeACutEnds(t *testing.T) {
	t.Parallel()
	for _, cuts := range [][]string{{"cut a b"}, {"cut a witness", "cut a b"}} {
		t.Run(strings.Join(cuts, ","), func(t *testing.T) {
			s := scenario.Start(t)
			s.CreateEnvelope("a")
			s.CreateEnvelope("b")
			// The cut must find records and files in flight.
			stopCreates := s.RunInBackground(func(ctx context.Context) {
				var senders sync.WaitGroup
				for index := 0; history.Sleep(ctx, 10*time.Millisecond); index++ {
					senders.Go(func() { s.SendOnce(history.Sites[index%2], s.NewCreate(history.NewFile(scenario.SmallFileSize))) })
				}
				senders.Wait()
			})
			s.ViewEnvelope("a", s.CreateEnvelope("b"))
			s.InjectFaults(cuts...)
			cutTime := s.Recorder.GetTime()
			stopCreates()
			for _, site := range []string{"b", "a"} {
				s.WaitForState(site, client.StateAlone)
				workload.ProbeAvailability(t.Context(), s.Recorder, testcluster.Timeout, site, cutTime)
			}
			s.InjectFaults("heal")
			s.FinishScenario()
		})
	}
}

func TestEndlessRefusalIsViolationWithoutEnforcedTiming(t *testing.T) {
	s := scenario.Start(t)
	s.ApplyFaults("kill a1", "kill a2")
	workload.ProbeAvailability(t.Context(), s.Recorder, scenario.RefusalDuration, "a", 0)
	violations := trial.CheckHistory(s.Recorder.GetHistory(), false).Violations
	require.Len(t, violations, 1)
	require.Contains(t, violations[0].String(), "site a gave no final answer")
}
