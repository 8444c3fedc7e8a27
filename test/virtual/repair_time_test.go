package virtual

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// TestRepairTimeByNodeCount logs the virtual time from the replacement of a dead node until each file has three copies again.
// A virtual disk has no rate, so each node's network is capped instead.
func TestRepairTimeByNodeCount(t *testing.T) {
	if os.Getenv("SERAFIN_TEST_TIMING") == "" {
		t.Skip("a measurement that needs 8 GB of memory; set SERAFIN_TEST_TIMING")
	}
	const fileSize, filesPerNode, mbitPerNode, replaceAfter = 64 << 10, 768, 80, 2 * time.Second
	for _, nodeCount := range []int{5, 20} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				for range nodeCount {
					s.SendConcurrently("a", filesPerNode/3, func(int) scenario.AttemptFunc { return s.NewUpload(history.NewFile(fileSize)) })
				}
				for number := 1; number < nodeCount; number++ {
					s.InjectFaults(fmt.Sprintf("slow a%d --bandwidth-mbit %d", number, mbitPerNode))
				}
				s.InjectFaults(fmt.Sprintf("kill a%d", nodeCount))
				time.Sleep(replaceAfter)
				startTime := time.Now()
				status := s.WaitForStatus("a", "has three copies of each file", func(status client.SiteStatus) bool { return status.UnderReplicated == 0 })
				require.EqualValues(t, nodeCount*filesPerNode/3, status.FilesStored)
				t.Logf("repaired after %s", time.Since(startTime))
			}, scenario.WithoutCleanup, func(options *testcluster.Options) {
				options.NodesPerSite, options.ReplaceAfter = nodeCount, replaceAfter
			})
		})
	}
}
