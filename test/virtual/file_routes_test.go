package virtual

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/bench"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// SERAFIN_CLIENT is "routing" or "plain".
func TestMeasureFileRoutes(t *testing.T) {
	if os.Getenv("SERAFIN_CLIENT") == "" {
		t.Skip("SERAFIN_CLIENT is not set")
	}
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("slow a --bandwidth-mbit 1100", "slow b --bandwidth-mbit 1100", "delay a a 1500us", "delay b b 1500us")
		mix := bench.NewDefaultMixOptions()
		mix.Rate, mix.WarmUp, mix.Duration, mix.StepInterval = 750, time.Second, 1500*time.Millisecond, 200*time.Millisecond
		options := bench.Options{Cluster: s.File, FileSize: 400 << 10, Concurrency: 8192, UsesRandomNodes: os.Getenv("SERAFIN_CLIENT") == "plain"}
		generatorCount, _ := strconv.Atoi(os.Getenv("SERAFIN_GENERATORS"))
		paths := make([]string, max(generatorCount, 1))
		mix.Rate, options.StartTime = mix.Rate/float64(len(paths)), time.Now().Add(3*time.Second)
		var generators sync.WaitGroup
		for index := range paths {
			paths[index] = t.TempDir() + "/result.json"
			generators.Go(func() {
				result, err := bench.RunMix(t.Context(), options, mix)
				require.NoError(t, err)
				file, _ := os.Create(paths[index])
				require.NoError(t, errors.Join(result.WriteJSON(file), file.Close()))
			})
		}
		generators.Wait()
		result, err := bench.MergeFiles(paths)
		require.NoError(t, err)
		require.NoError(t, result.WriteText(os.Stdout, false))
	}, scenario.WithoutCleanup, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 10, 128 })
}
