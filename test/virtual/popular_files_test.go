package virtual

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestPopularFileIsRarelyTransferredInsideTheSite(t *testing.T) {
	const nodeCount, downloadCount = 4, 50
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		downloadNewFile := func(countPerNode int) {
			file := history.NewFile(scenario.SmallFileSize)
			s.WaitForSuccess("a", s.NewUpload(file))
			for index := range nodeCount * countPerNode {
				s.WaitForSuccess("a"+strconv.Itoa(1+index%nodeCount), s.NewDownload(file))
			}
		}
		countReadMessages := func() (count int) {
			for _, node := range s.File.Nodes[:nodeCount] {
				count += int(readNodeMetric(t, s, node, `serafin_rpc_received_messages_total{method="BlobRead"`))
			}
			return count
		}
		for range 64 {
			downloadNewFile(1) // A node exports the metric from its first message on.
		}
		time.Sleep(5 * time.Second) // Until they expire, those files hold slots of the download counter, and the next may hash to one.
		earlierCount := countReadMessages()
		downloadNewFile(downloadCount)
		// Without the cache, each download at the node that is no replica takes two messages.
		require.Less(t, countReadMessages()-earlierCount, downloadCount)
		s.CheckHistory()
	}, withOneShard, scenario.WithoutCleanup, func(options *testcluster.Options) { options.NodesPerSite = nodeCount })
}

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
