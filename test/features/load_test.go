package features_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/bench"
	"serafin.example/store/test/testcluster"
)

func TestLoadGeneratorGetsRightAnswersAndStages(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	options := bench.Options{ClusterPath: filepath.Join(f.Directory, clusterfile.Name), FileSize: 20_000, Concurrency: 16, Retries: true}
	mix := bench.NewDefaultMixOptions()
	mix.Rate, mix.Duration, mix.WarmUp, mix.StepInterval, mix.UploadShare, mix.Audit = 150, time.Second, 0, 10*time.Millisecond, 0.1, true
	for _, mix.Workload = range []bench.Workload{bench.WorkloadRandom, bench.WorkloadSigned, bench.WorkloadBulk} {
		result, err := bench.RunMix(t.Context(), options, mix)
		require.NoError(t, err)
		require.NoError(t, result.CheckVerdict(), "%v", result.WrongAnswerExamples)
		mean := result.StageRows[slices.IndexFunc(result.StageRows, func(row bench.StageRow) bool { return row.Class == "sign" && row.Statistic == "mean" })]
		for _, stage := range []string{"local_copies", "commit", "confirmation"} {
			require.Positive(t, mean.ValuesMS[stage], "stage %s of workload %s", stage, mix.Workload)
		}
		require.NotZero(t, mean.TopNode)
	}
}
