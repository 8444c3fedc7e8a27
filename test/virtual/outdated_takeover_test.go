package virtual

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// Site b has taken over, and cannot notice that site a has restarted and accepted a key.
func TestTakeoverFreesNoKeyWhileThePeerRunsAgain(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		firstID := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
		sendCreate := func(node, key string) error {
			body := fmt.Sprintf(`{"parties": [{"id": "p1"}], "documents": [{"name": "lease.pdf", "sha256": %q}]}`, document.Hash)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.GetNode(node).URL+"/v1/envelopes", strings.NewReader(body))
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + s.File.Tokens["demo"]}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
			if node == "b1" {
				request.Header.Set("Serafin-Tried-Other-Site", "true")
			}
			response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode >= http.StatusMultipleChoices {
				return fmt.Errorf("key %q has status %d", key, response.StatusCode)
			}
			return nil
		}
		s.InjectFaults("kill a")
		s.ViewEnvelope("b", firstID)
		require.NoError(t, sendCreate("b1", "sent during the outage"))

		s.InjectFaults("cut a b", "start a")
		s.WaitUntil("site a accepts the key", func() error { return sendCreate("a1", "repeated") })
		require.ErrorContains(t, sendCreate("b1", "repeated"), "status 503")
		require.ErrorContains(t, sendCreate("b1", "refused once"), "status 503")
		s.CreateEnvelope("b")
		s.InjectFaults("kill a")
		s.WaitUntil("site b accepts the key", func() error { return sendCreate("b1", "refused once") })
		s.InjectFaults("heal", "start a")
		s.WaitUntilHealthy()
		envelopeCount := 0
		for _, record := range readAllRecords(t, s.NewClient()) {
			if record.Steps[0].IdempotencyKey == "repeated" {
				envelopeCount++
			}
		}
		require.Equal(t, 1, envelopeCount)
	}, withOneShard)
}
