package virtual

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// With SERAFIN_TEST_ALL_PAIRS set, every pair of machines fails in each of four ways.
func TestSigningContinuesWithoutTwoOfSevenMachines(t *testing.T) {
	cases := []string{"power-off a2 a4", "wipe a1 a3"}
	if os.Getenv("SERAFIN_TEST_ALL_PAIRS") != "" {
		cases = nil
		for _, fault := range []string{"kill", "power-off", "wipe", "restore"} {
			for first := 1; first <= 7; first++ {
				for second := first + 1; second <= 7; second++ {
					cases = append(cases, fmt.Sprintf("%s a%d a%d", fault, first, second))
				}
			}
		}
	}
	for _, name := range cases {
		t.Run(name, func(t *testing.T) {
			words := strings.Fields(name)
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) { failMachines(t, s, words[0], words[1:]) },
				func(options *testcluster.Options) { options.NodesPerSite = 7 })
		})
	}
}

// failMachines applies fault to all nodes at once, and starts them in turn.
func failMachines(t *testing.T, s *scenario.Scenario, fault string, nodes []string) {
	const downtime = 2 * time.Second
	s.InjectFaults("snapshot a")
	s.StartLoad()
	s.WaitForActions(client.TwoSite, "a", "b")
	stopSigner := s.StartSigner()
	for _, node := range nodes {
		s.InjectFaults(fault + " " + node)
	}
	for _, node := range nodes {
		time.Sleep(downtime)
		s.InjectFaults("start " + node)
	}
	s.WaitForRecovery()
	s.ReportTiming("longest wait", stopSigner(), time.Second)
	require.Empty(t, s.ListOperations(0, func(operation *history.Operation) bool { return operation.Durability == client.SingleSite }))
	s.FinishScenario()
}

// Node a2 reaches only a4, so both can be the only holders of a file. A step with that file would stop its shard at the gate of site b.
func TestNoShardWaitsForAFileOfTwoDeadMachines(t *testing.T) {
	for name, isReferencedByHash := range map[string]bool{"multipart": false, "reference to an upload in flight": true} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				measureWrites(t, s, []string{"a2", "a4"}, false, time.Second) // It opens the connections, and fills the caches of leaders.
				for _, target := range []string{"b", "a1", "a3", "a5", "a6", "a7"} {
					s.InjectFaults("cut a2 " + target + " --one-way")
				}
				var requests sync.WaitGroup
				for range 100 {
					file := history.NewFile(scenario.SmallFileSize)
					requests.Go(func() { s.SendOnce("a2", s.NewCreate(file)) })
					if !isReferencedByHash {
						continue
					}
					create := s.Recorder.NewRequest(client.StepCreate)
					create.Parties, create.Files = workload.NewParties(2), []history.File{file}
					requests.Go(func() {
						time.Sleep(10 * time.Millisecond)
						s.SendOnce("a4", s.NewWrite("", create))
					})
				}
				time.Sleep(100 * time.Millisecond)
				s.InjectFaults("power-off a2", "power-off a4")
				_, longestWait := measureWrites(t, s, []string{"a1", "b1", "a3"}, false, time.Second)
				s.ReportTiming("longest wait", longestWait, time.Second)
				requests.Wait()
				s.InjectFaults("heal", "start a2", "start a4")
				s.FinishScenario()
			}, func(options *testcluster.Options) { options.NodesPerSite = 7 })
		})
	}
}
