package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// sendWrongBulk leaves row 0 completed, row 1 awaiting its seal and the others sent.
func sendWrongBulk(t *testing.T, api *client.Client, rowCount int) (void client.BulkVoidRequest) {
	request := client.BulkRequest{SealMode: client.SealManual, Documents: []client.File{client.NewFile("wrong.pdf", newRandomContent(100))}}
	for range rowCount {
		request.Rows = append(request.Rows, client.BulkRow{Parties: []client.Party{{ID: "p1"}}})
	}
	envelopeIDs := make([]string, rowCount)
	require.NoError(t, api.SendBulk(t.Context(), request, func(result client.BulkResult) error {
		require.Nil(t, result.Problem)
		envelopeIDs[result.RowIndex], void.BulkSendID = result.Receipt.EnvelopeID, result.Receipt.BulkSendID
		return nil
	}))
	for _, id := range envelopeIDs[:2] {
		_, err := api.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
		require.NoError(t, err)
	}
	_, err := api.ApplyAction(t.Context(), envelopeIDs[0], client.ActionRequest{Type: client.StepSeal, Files: request.Documents})
	require.NoError(t, err)
	return void
}

// requireVoidedOnce checks both sites, and that no void was applied twice. It returns the sites that ordered voids.
func requireVoidedOnce(t *testing.T, s *scenario.Scenario, void client.BulkVoidRequest, rowCount int) map[string]bool {
	voidSites := map[string]bool{}
	s.WaitUntilHealthy()
	for _, site := range testcluster.Sites {
		api := s.NewSiteClient(site)
		report, err := api.VoidBulkSend(t.Context(), void)
		require.NoError(t, err)
		require.Equal(t, client.BulkVoidReport{VoidedCount: rowCount - 1, AlreadyTerminalCount: 1, IsComplete: true}, report)
		eventCounts := map[client.StepType]int{}
		for page := (client.EventPage{HasMore: true}); page.HasMore; {
			page, err = api.ReadEvents(t.Context(), client.EventQuery{Cursor: page.Cursor, Limit: 1000})
			require.NoError(t, err)
			for _, event := range page.Events {
				require.Equal(t, void.BulkSendID, event.BulkSendID)
				if eventCounts[event.Type]++; event.Type == client.StepVoid {
					voidSites[event.Site] = true
				}
			}
		}
		require.Equal(t, map[client.StepType]int{client.StepCreate: rowCount, client.StepSign: 2, client.StepSeal: 1, client.StepVoid: rowCount - 1}, eventCounts)
	}
	return voidSites
}

func TestBulkVoidContinuesAfterItsSiteLosesPower(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const rowCount = 2500
		void := sendWrongBulk(t, s.NewSiteClient("a"), rowCount)
		time.Sleep(2 * time.Second) // The window of bulk rows starts anew, so the void takes several round trips.
		var report client.BulkVoidReport
		errs := make(chan error)
		go func() {
			var err error
			report, err = s.NewClient().VoidBulkSend(t.Context(), void)
			errs <- err
		}()
		time.Sleep(150 * time.Millisecond)
		s.InjectFaults("power-off a")
		require.ErrorIs(t, <-errs, client.ErrIncompleteVoid)
		require.Equal(t, client.BulkVoidReport{VoidedCount: rowCount - 1, AlreadyTerminalCount: 1}, report)
		s.InjectFaults("start a")
		require.Len(t, requireVoidedOnce(t, s, void, rowCount), 2, "the fault must interrupt the void")
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

func TestBulkVoidInALinkCutReachesTheHomeAndClaimsNoCompleteness(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const rowCount = 40
		void := sendWrongBulk(t, s.NewSiteClient("b"), rowCount)
		s.InjectFaults("cut a b")
		report, err := s.NewSiteClient("a").VoidBulkSend(t.Context(), void)
		require.ErrorIs(t, err, client.ErrIncompleteVoid)
		require.Equal(t, client.BulkVoidReport{AlreadyTerminalCount: 1}, report)

		// This client prefers site a.
		report, err = s.NewClient().VoidBulkSend(t.Context(), void)
		require.ErrorIs(t, err, client.ErrIncompleteVoid)
		require.Equal(t, client.BulkVoidReport{VoidedCount: rowCount - 1, AlreadyTerminalCount: 1}, report)
		s.InjectFaults("heal")
		requireVoidedOnce(t, s, void, rowCount)
	})
}
