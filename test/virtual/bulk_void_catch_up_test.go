package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/scenario"
)

func TestBulkVoidIsCompleteOnlyOnceTheReturnedSiteHasItsVoids(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const rowCount = 3000
		api := s.NewSiteClient("a")
		void := sendWrongBulk(t, api, rowCount)
		s.InjectFaults("kill b")
		_, err := api.VoidBulkSend(t.Context(), void)
		require.ErrorIs(t, err, client.ErrIncompleteVoid)
		s.InjectFaults("delay a b 50ms", "start b")
		require.Eventually(t, func() bool {
			report, _ := api.VoidBulkSend(t.Context(), void)
			return report.IsComplete
		}, 30*time.Second, 10*time.Millisecond)

		s.InjectFaults("cut a b", "power-off a")
		voidCount := 0
		for page := (client.EventPage{HasMore: true}); page.HasMore; {
			page, err = s.NewSiteClient("b").ReadEvents(t.Context(), client.EventQuery{Cursor: page.Cursor, Limit: 1000})
			require.NoError(t, err)
			for _, event := range page.Events {
				if event.Type == client.StepVoid {
					voidCount++
				}
			}
		}
		require.Equal(t, rowCount-1, voidCount)
	}, withOneShard)
}

func TestBulkVoidIsNotCompleteWhileASignedFileIsOwed(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		api := s.NewSiteClient("a")
		void := sendWrongBulk(t, api, 3)
		page, err := api.ListEnvelopes(t.Context(), client.ListQuery{Status: client.StatusSent})
		require.NoError(t, err)
		s.InjectFaults("kill b", "hold bulk")
		_, err = api.ApplyAction(t.Context(), page.Envelopes[0].ID, client.ActionRequest{Type: client.StepSign, PartyID: "p1", Files: []client.File{client.NewFile("signed.pdf", newRandomContent(100))}})
		require.NoError(t, err)
		_, err = api.VoidBulkSend(t.Context(), void)
		require.ErrorIs(t, err, client.ErrIncompleteVoid)
		s.InjectFaults("start b")
		time.Sleep(10 * time.Second)
		_, err = api.VoidBulkSend(t.Context(), void)
		require.ErrorIs(t, err, client.ErrIncompleteVoid, "a declaration would remove the void with the signature")
		s.InjectFaults("heal")
		s.WaitUntilHealthy()
		_, err = api.VoidBulkSend(t.Context(), void)
		require.NoError(t, err)
	}, withOneShard)
}
