package virtual

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestPopularFileIsNotFoundOnceItIsCollected(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		file := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("a", s.NewUpload(file))
		var statuses []int
		for deadline := time.Now().Add(time.Minute); !slices.Contains(statuses[:len(statuses)*9/10], http.StatusNotFound); time.Sleep(20 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the file is not collected")
			// Node a2 finds the file popular earlier, so the cached copies expire at different times.
			for _, node := range []string{"a1", "a2", "a2"} {
				statuses = append(statuses, s.WaitForAnswer(node, s.NewDownload(file)).Status)
			}
		}
		require.Equal(t, []int{http.StatusOK, http.StatusNotFound}, slices.Compact(statuses))
		s.CheckHistory()
	}, withOneShard, func(options *testcluster.Options) {
		options.FileGracePeriod, options.GCInterval = 3*time.Second, time.Second
	})
}
