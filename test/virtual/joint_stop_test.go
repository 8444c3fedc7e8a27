package virtual

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestNodesThatStopTogetherMoveEachLeadershipAtMostOnce(t *testing.T) {
	const shardCount, groupCount, stopDuration = 12, 12 + 1, time.Second
	t.Parallel()
	for _, nodes := range []string{"a1 a2", "a1 a3", "a1 a2 a3"} {
		t.Run(nodes, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				countElections := func() int {
					log, err := os.ReadFile(filepath.Join(s.Directory, "logs", "cluster.log"))
					require.NoError(t, err)
					return strings.Count(string(log), `msg="became leader"`)
				}
				initialCount := countElections()
				require.Positive(t, initialCount)
				for node := range strings.FieldsSeq(nodes) {
					s.InjectFaults("terminate " + node)
				}
				time.Sleep(stopDuration)
				electionCount := countElections() - initialCount
				t.Logf("%d elections", electionCount)
				require.LessOrEqual(t, electionCount, groupCount)
			}, func(options *testcluster.Options) {
				options.ShardCount = shardCount
				_ = os.Setenv("SERAFIN_LOG_LEVEL", "debug") // This runs only in the child process.
			})
		})
	}
}
