package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// The shard cannot tell the restarted voter from an old copy, so it checks its disks. Slow disks, and a slow or silent witness, delay that.
func TestColdStartOfAShardAtARunningSiteGivesNoSingleSiteAnswer(t *testing.T) {
	const observationTime, maxPause = 15 * time.Second, 6 * time.Second
	for name, faults := range map[string][]string{
		"restart beside a silent node":    {"delay a witness 400ms", "cut a3 a", "cut a3 b", "kill a1", "start a1"},
		"power loss beside a silent node": {"delay a witness 400ms", "cut a3 a", "cut a3 b", "power-off a1", "start a1"},
		"restart of all nodes":            {"cut a witness", "kill a", "start a"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.CreateEnvelope("b")
				s.ApplyFaults(faults...)
				s.ApplyFaults("slow-disk a 100ms")
				lastSuccessTime := time.Now()
				for deadline := time.Now().Add(observationTime); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
					create := s.WaitForSuccess("b", s.NewCreate(history.NewFile(scenario.SmallFileSize)))
					require.Equal(t, client.TwoSite, create.Durability)
					require.Less(t, time.Since(lastSuccessTime), maxPause)
					lastSuccessTime = time.Now()
				}
			}, useOneShard)
		})
	}
}
