package virtual

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
)

// Site b forwards a create whose key is in doubt to site a, and the cut takes the replies to some of them.
func TestForwardedCreateThatTakesEffectIsNeverCalledNotApplied(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		s.WaitForSuccess("b", s.NewCreate(document))
		answers := make([]client.Problem, 30)
		var creates sync.WaitGroup
		for index := range answers {
			body := fmt.Sprintf(`{"title": "%d", "parties": [{"id": "p1"}], "documents": [{"name": "lease.pdf", "sha256": %q}]}`, index, document.Hash)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.GetNode("b1").URL+"/v1/envelopes", strings.NewReader(body))
			require.NoError(t, err)
			request.Header = http.Header{
				"Authorization": {"Bearer " + s.File.Tokens["demo"]}, "Content-Type": {"application/json"},
				"Idempotency-Key": {strconv.Itoa(index)}, "Serafin-Tried-Other-Site": {"true"},
			}
			creates.Go(func() {
				if response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(request); assert.NoError(t, err) {
					defer response.Body.Close()
					if response.StatusCode == http.StatusServiceUnavailable {
						assert.NoError(t, json.NewDecoder(response.Body).Decode(&answers[index]))
					}
				}
			})
			if time.Sleep(5 * time.Millisecond); index == 24 {
				s.InjectFaults("cut a b")
			}
		}
		creates.Wait()
		s.InjectFaults("heal")
		s.WaitUntilHealthy()
		forwardedCount := 0
		for _, record := range readAllRecords(t, s.NewClient()) {
			if index, err := strconv.Atoi(record.Steps[0].IdempotencyKey); err == nil && answers[index].Retryable {
				require.False(t, answers[index].IsNotApplied, "create %d has taken effect", index)
				require.True(t, answers[index].IsNotAppliedHere)
				forwardedCount++
			}
		}
		require.Positive(t, forwardedCount)
		require.True(t, answers[len(answers)-1].IsNotAppliedHere || answers[len(answers)-1].IsNotApplied)
	}, withOneShard)
}

func TestSiteThatRestartsAloneServesSessionReadsOfItsNewEnvelopes(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.CreateEnvelope("a")
		s.InjectFaults("power-off a", "power-off b", "start a")
		id := s.CreateEnvelope("a")
		s.WaitForSuccess("a", s.NewSessionRead(id, 1))
		s.CheckHistory()
	}, withOneShard)
}

// The attempt that the header reports can reach site a after the rejection, and succeed once its document exists.
func TestRejectedRepeatLeavesItsKeyToTheFirstSite(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		document := history.NewFile(scenario.SmallFileSize)
		sendCreate := func(node, key string, hasTriedOtherSite bool) (status int, reason, envelopeID string) {
			body := fmt.Sprintf(`{"title": "lease", "parties": [{"id": "p1"}], "documents": [{"name": "lease.pdf", "sha256": %q}]}`, document.Hash)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.GetNode(node).URL+"/v1/envelopes", strings.NewReader(body))
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + s.File.Tokens["demo"]}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
			if hasTriedOtherSite {
				request.Header.Set("Serafin-Tried-Other-Site", "true")
			}
			response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true}).RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			var answer struct {
				Reason     string `json:"reason"`
				EnvelopeID string `json:"envelope_id"`
			}
			require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
			return response.StatusCode, answer.Reason, answer.EnvelopeID
		}
		for _, key := range []string{"repeated", "first"} {
			status, _, _ := sendCreate("b1", key, key == "repeated")
			require.Equal(t, http.StatusUnprocessableEntity, status)
		}
		s.WaitForSuccess("b", s.NewCreate(document))
		s.InjectFaults("cut a b")
		s.CreateEnvelope("a")
		s.CreateEnvelope("b")
		status, _, _ := sendCreate("b1", "first", false)
		require.Equal(t, http.StatusCreated, status)
		status, _, expectedID := sendCreate("a1", "repeated", false)
		require.Equal(t, http.StatusCreated, status)
		_, reason, _ := sendCreate("b1", "repeated", false)
		require.Equal(t, "key_in_doubt", reason)

		s.InjectFaults("heal")
		s.WaitUntilHealthy()
		_, _, id := sendCreate("b1", "repeated", false)
		require.Equal(t, expectedID, id)
	}, withOneShard)
}
