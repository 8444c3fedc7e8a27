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
