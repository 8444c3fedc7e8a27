package features_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/bench"
	"serafin.example/store/internal/clusterfile"
	"serafin.example/store/test/testcluster"
)

func TestLoadGeneratorGetsRightAnswersAndStages(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	options := bench.Options{ClusterPath: filepath.Join(f.Directory, clusterfile.Name), FileSize: 20_000, Concurrency: 16, Retries: true}
	requireVerdict := func(result *bench.Result, err error) *bench.Result {
		t.Helper()
		require.NoError(t, err)
		require.NoError(t, result.CheckVerdict(), "%v", result.WrongAnswerExamples)
		return result
	}
	grown := requireVerdict(bench.RunGrow(t.Context(), options, bench.GrowOptions{EnvelopeCount: 8, StepCount: 20, FileCount: 2, MetadataCount: 1}))
	mean := grown.StageRows[slices.IndexFunc(grown.StageRows, func(row bench.StageRow) bool { return row.Statistic == "mean" })]
	require.Positive(t, mean.ValuesMS["commit"])
	require.Positive(t, mean.ValuesMS["confirmation"])
	require.NotZero(t, mean.TopNode)
	requireVerdict(bench.RunQueries(t.Context(), options, []string{"view", "read", "list", "feed", "poll"}, 200*time.Millisecond))

	mix := bench.NewDefaultMixOptions()
	mix.Rate, mix.Duration, mix.WarmUp, mix.StepInterval, mix.UploadShare, mix.Audit = 100, time.Second, 0, 10*time.Millisecond, 0.3, true
	for _, mix.Workload = range []bench.Workload{bench.WorkloadSigned, bench.WorkloadBulk} {
		requireVerdict(bench.RunMix(t.Context(), options, mix))
	}
	requireVerdict(bench.RunDownloads(t.Context(), options, mix, 3))
}
