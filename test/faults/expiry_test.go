package faults

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// A restarted site doubts all its files, which the simulation does not model.
func TestExpiryOfEnvelopeWithOwedFileBlocksNoSigning(t *testing.T) {
	// If site b needs longer than expiryDelay to return, the expire step is a backlog entry, which has no gate.
	const expiryDelay = 10 * time.Second
	runIdleVirtualScenario(t, func(t *testing.T, s *fixture) {
		liveID, siteClient := s.CreateEnvelope("a"), s.NewSiteClient("a")
		s.InjectFaults("kill b")
		s.WaitForState("a", client.StateAlone)
		receipt, err := siteClient.CreateEnvelope(t.Context(), client.CreateRequest{
			Parties: workload.NewParties(1), ExpiresAt: time.Now().Add(expiryDelay),
			Documents: []client.File{client.NewFile("document", history.NewFile(scenario.SmallFileSize).GetContent())},
		})
		require.NoError(t, err)
		s.InjectFaults("hold bulk", "start b")
		s.WaitUntil("the envelope has expired", func() error {
			record, err := siteClient.GetEnvelope(t.Context(), receipt.EnvelopeID)
			if err == nil && record.Status != client.StatusExpired {
				return fmt.Errorf("the status is %s", record.Status)
			}
			return err
		})
		s.ViewEnvelope("a", liveID)
	}, func(options *testcluster.Options) { options.ShardCount = 1 })
}
