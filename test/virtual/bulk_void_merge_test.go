package virtual

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

func TestUncommittedRowsOfAReturnedNodeDoNotOpenAfterABulkVoid(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const rowCount = 2000
		api := s.NewSiteClient("a")
		request := client.BulkRequest{Documents: []client.File{client.NewFile("wrong.pdf", newRandomContent(100))}}
		for range rowCount {
			request.Rows = append(request.Rows, client.BulkRow{Parties: []client.Party{{ID: "p1"}}})
		}
		var void client.BulkVoidRequest
		var sender sync.WaitGroup
		hasStarted := make(chan struct{})
		ctx, stopSend := context.WithCancel(t.Context())
		defer stopSend()
		sender.Go(func() {
			_ = api.SendBulk(ctx, request, func(result client.BulkResult) error { // The send is stopped.
				if result.RowIndex > 0 && void.BulkSendID == "" {
					void.BulkSendID = result.Receipt.BulkSendID
					close(hasStarted)
				}
				return nil
			})
		})
		<-hasStarted
		// The shards that node a1 leads append further rows, which no other node receives.
		s.InjectFaults("cut a1 a2 --one-way", "cut a1 a3 --one-way")
		time.Sleep(100 * time.Millisecond)
		stopSend()
		s.InjectFaults("kill a", "heal", "start a2", "start a3")
		sender.Wait()
		time.Sleep(unaidedRecoveryTimeout)
		report, err := api.VoidBulkSend(t.Context(), void)
		require.NoError(t, err)
		require.True(t, report.IsComplete)

		s.InjectFaults("start a1")
		time.Sleep(unaidedRecoveryTimeout)
		s.WaitUntilHealthy()
		page, err := api.ListEnvelopes(t.Context(), client.ListQuery{BulkSendID: void.BulkSendID, Status: client.StatusSent})
		require.NoError(t, err)
		require.Empty(t, page.Envelopes, "rows are open after the complete void of %d", report.VoidedCount)
	}, useFourShards)
}
