package virtual

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The files are large enough to be forwarded, so the first confirmation is cached on replicas too.
func TestRepeatedUploadIsNotTwoSiteAfterTheOtherSiteIsWiped(t *testing.T) {
	const nodeCount, fileCount, fileSize = 7, 28, 300 << 10
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		var files []history.File
		for range fileCount {
			files = append(files, history.NewFile(fileSize))
		}
		uploadFiles := func(expected client.Durability) {
			operations := s.SendConcurrently("a", fileCount, func(index int) scenario.AttemptFunc {
				return func(history.Target) *history.Operation {
					return s.SendOnce(fmt.Sprintf("a%d", 1+index%nodeCount), s.NewUpload(files[index]))
				}
			})
			for _, operation := range operations {
				require.Equal(t, expected, operation.Durability, "%s", operation)
			}
		}
		// The repeats give each node the latency samples that enable its hedges.
		for range 10 {
			uploadFiles(client.TwoSite)
		}
		s.InjectFaults("wipe b")
		uploadFiles(client.SingleSite)
	}, func(options *testcluster.Options) { options.NodesPerSite = nodeCount })
}
