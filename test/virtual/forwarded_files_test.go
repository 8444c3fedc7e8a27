package virtual

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const forwardedFileSize = 300_000

// In a site of six, a file is stored on a1, a3 and a5, or on the other three.
func withSixNodes(options *testcluster.Options) { options.NodesPerSite = 6 }

// newFileOfA1 returns a file that a1 stores, and forwards if it arrives at a2.
func newFileOfA1() history.File {
	topology := placement.Topology{}
	for number := range uint16(6) {
		topology[ids.NewNodeID(ids.SiteA, number+1)] = placement.Location{}
	}
	for groups := placement.GetInitialFileNodes(topology); ; {
		file := history.NewFile(forwardedFileSize)
		if slices.Index(groups[ids.NewFileKey(ids.Tenant{}, ids.Hash(file.Hash)).GetGroup()], ids.NewNodeID(ids.SiteA, 1)) == 2 {
			return file
		}
	}
}

func TestUploadIsSentFiveTimesFromAReplicaAndSixFromAnotherNode(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		countCopies := func() (count float64) {
			for _, node := range s.File.Nodes {
				for _, method := range []string{"TransferStream", "TransferSingleSegment"} {
					count += readNodeMetric(t, s, node, `serafin_rpc_received_bytes_total{method="`+method+`"`) / forwardedFileSize
				}
			}
			return count
		}
		s.WaitForSuccess("a2", s.NewCreate(newFileOfA1())) // It makes a2 read the placement of site b.
		for node, expectedCount := range map[string]int{"a1": 5, "a2": 6} {
			for _, newRequest := range []func(history.File) scenario.AttemptFunc{s.NewUpload, s.NewCreate} {
				earlierCount := countCopies()
				s.WaitForSuccess(node, newRequest(newFileOfA1()))
				require.InDelta(t, expectedCount, countCopies()-earlierCount, 0.1, node)
			}
		}
	}, scenario.WithoutCleanup, withSixNodes)
}

// One file is on the link when the fault begins. The other follows before any node has noticed it.
func TestForwardedFileReachesTheOtherSiteDespiteAFault(t *testing.T) {
	for _, fault := range []string{"power-off a1", "power-off b1", "cut a1 b"} {
		t.Run(fault, func(t *testing.T) {
			scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
				s.WaitForSuccess("a2", s.NewCreate(newFileOfA1()))
				files := []history.File{newFileOfA1(), newFileOfA1()}
				uploads := make([]*history.Operation, len(files))
				var requests sync.WaitGroup
				requests.Go(func() { uploads[0] = s.SendOnce("a2", s.NewUpload(files[0])) })
				time.Sleep(5 * time.Millisecond)
				s.InjectFaults(fault)
				uploads[1] = s.SendOnce("a2", s.NewUpload(files[1]))
				requests.Wait()
				s.InjectFaults("cut a b")
				for index, upload := range uploads {
					require.True(t, upload.IsSuccess() && upload.Durability == client.TwoSite, "%s", upload)
					s.ReportTiming("upload", upload.End-upload.Start, 500*time.Millisecond)
					s.WaitForSuccess("b2", s.NewDownload(files[index]))
				}
			}, scenario.WithoutCleanup, withSixNodes)
		})
	}
}
