package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

func TestSparePartnersGetPaddingOnce(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const fileSize, uploadCount, sparePartnerCount = 100_000, 70, 2
		for range 2 {
			s.SendConcurrently("a2", uploadCount, func(int) scenario.AttemptFunc { return s.NewUpload(history.NewFile(fileSize)) })
			time.Sleep(time.Second)
			var paddingBytes float64
			for _, node := range s.File.Nodes {
				paddingBytes += readNodeMetric(t, s, node, `serafin_rpc_received_bytes_total{method="TransferProbe"`)
			}
			require.InDelta(t, sparePartnerCount*fileSize, paddingBytes, fileSize/2)
		}
	}, withOneShard, scenario.WithoutCleanup, withFiveNodes)
}
