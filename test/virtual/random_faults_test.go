package virtual

import (
	"cmp"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const (
	// seedsVariable holds an inclusive range such as 1-4.
	seedsVariable      = "SERAFIN_TEST_SEEDS"
	largeSitesVariable = "SERAFIN_TEST_LARGE_SITES"
	roundCount         = 3
	tasksPerSecond     = 15
	costDivisor        = 8
	recoveryTimeout    = time.Minute
)

func TestRandomFaultSchedules(t *testing.T) { runRandomFaultSchedules(t, "1-4", false) }

func TestHoldsRacePurgesUnderRandomFaults(t *testing.T) { runRandomFaultSchedules(t, "4-5", true) }

func TestImportsStayUniqueUnderRandomFaults(t *testing.T) {
	runForEachSeed(t, "6-7", func(t *testing.T, s *scenario.Scenario, seed uint64) {
		runWorkloadRounds(t, s, workload.Options{Seed: seed, PlacesHolds: true, ImportsEnvelopes: true}, s.WaitUntilWitnessGrants)
	}, func(*testcluster.Options) {})
}

func runRandomFaultSchedules(t *testing.T, defaultSeeds string, placesHolds bool) {
	runForEachSeed(t, defaultSeeds, func(t *testing.T, s *scenario.Scenario, seed uint64) {
		runFaultRounds(t, s, seed, placesHolds, s.WaitUntilWitnessGrants)
	}, func(*testcluster.Options) {})
}

func runFaultRounds(t *testing.T, s *scenario.Scenario, seed uint64, placesHolds bool, waitForWitness func()) {
	runWorkloadRounds(t, s, workload.Options{Seed: seed, PlacesHolds: placesHolds}, waitForWitness)
}

// runWorkloadRounds completes options with the settings that all schedules share.
func runWorkloadRounds(t *testing.T, s *scenario.Scenario, options workload.Options, waitForWitness func()) {
	options.Rate, options.IsExtended, options.ReusesBulkKeys, options.CostDivisor = tasksPerSecond, true, true, costDivisor
	require.NoError(t, trial.RunVirtual(t.Context(), s.Recorder, s.Injector, roundCount, waitForWitness, trial.Options{Workload: options, RecoveryTimeout: recoveryTimeout}))
	s.CheckHistory()
	requireNoLossReport(t, s)
}

func runForEachSeed(t *testing.T, defaultSeeds string, test func(*testing.T, *scenario.Scenario, uint64), adjust func(*testcluster.Options)) {
	t.Parallel()
	var firstSeed, lastSeed uint64
	_, err := fmt.Sscanf(cmp.Or(os.Getenv(seedsVariable), defaultSeeds), "%d-%d", &firstSeed, &lastSeed)
	require.NoError(t, err, "%s must have the form FIRST-LAST", seedsVariable)
	require.LessOrEqual(t, firstSeed, lastSeed, seedsVariable)
	for seed := firstSeed; seed <= lastSeed; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				test(t, s, seed)
			}, func(options *testcluster.Options) {
				options.NodesPerSite, options.ShardCount = []int{3, 3, 3, 4, 3, 5}[seed%6], 4
				if os.Getenv(largeSitesVariable) != "" {
					options.NodesPerSite = 7
				}
				adjust(options)
			})
		})
	}
}
