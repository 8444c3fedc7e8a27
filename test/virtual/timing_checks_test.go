package virtual

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func readStatus(t *testing.T, s *scenario.Scenario, site string) {
	s.Recorder.ReadStatus(t.Context(), s.Recorder.PickTarget(testcluster.Tenant, site))
}

// timingViolations breaks each time limit with ApplyFaults, which the history does not record.
var timingViolations = map[string]func(*testing.T, *scenario.Scenario){
	"creates_accepted": func(_ *testing.T, s *scenario.Scenario) {
		s.ApplyFaults("kill a1", "kill a2")
		s.SendOnce("a3", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
	},
	"signing_continues": func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("a")
		readStatus(t, s, "a")
		s.ApplyFaults("kill a1", "kill a2")
		s.SendOnce("a3", s.NewRead(id))
	},
	"listed_files_served": func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		read := s.WaitForSuccess("a3", s.NewRead(s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID))
		s.ApplyFaults("wipe a", "start a3")
		time.Sleep(time.Second)
		s.Recorder.DownloadFile(t.Context(), read.Target, document.Hash, read.Start)
	},
	"single_site_ends": func(_ *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a b", "heal")
		s.ApplyFaults("cut a b")
		time.Sleep(35 * time.Second)
		s.CreateEnvelope("a")
	},
	"status_follows_faults": func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a b")
		s.ApplyFaults("heal")
		time.Sleep(5 * time.Second)
		readStatus(t, s, "a")
	},
	"no_false_overload": func(_ *testing.T, s *scenario.Scenario) {
		s.ApplyFaults("hold bulk")
		var senders sync.WaitGroup
		// A node refuses an upload only once 16 MiB are pending toward each of its three partners.
		for range 120 {
			senders.Go(func() { s.SendOnce("a1", s.NewUpload(history.NewFile(1<<20))) })
			time.Sleep(15 * time.Millisecond)
		}
		senders.Wait()
	},
	"no_hang": func(_ *testing.T, s *scenario.Scenario) {
		s.ApplyFaults("slow a1 5s")
		s.SendOnce("a1", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
	},
}

func TestEveryTimeLimitIsEnforced(t *testing.T) {
	t.Parallel()
	for check, violate := range timingViolations {
		t.Run(check, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				violate(t, s)
				require.Contains(t, trial.CheckHistory(s.Recorder.GetHistory(), s.IsTimingEnforced()).CountTotals().Violations, check)
			}, scenario.WithoutCleanup, func(options *testcluster.Options) { options.ShardCount = 1 })
		})
	}
}
