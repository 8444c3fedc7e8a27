package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
)

// measureSignatures returns the mean latency of overlapping signatures at site, of envelopes that site a has created.
func measureSignatures(t *testing.T, s *scenario.Scenario, site string, expiryTime time.Time) (mean time.Duration) {
	const signatureCount, startInterval = 24, 7 * time.Millisecond
	creates := s.SendConcurrently("a", signatureCount, func(int) scenario.AttemptFunc {
		request := s.Recorder.NewRequest(client.StepCreate)
		request.Parties, request.Files = workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}
		request.IsMultipart, request.ExpiresAt = true, expiryTime
		return s.NewWrite("", request)
	})
	var signatures []<-chan *history.Operation
	for _, create := range creates {
		signatures = append(signatures, startAttempt(s, site, newSignature(s, create.EnvelopeID, "p1", "")))
		time.Sleep(startInterval)
	}
	for _, signature := range signatures {
		mean += requireVersion(t, 2, <-signature) / signatureCount
	}
	return mean
}

func TestClockComparisonTakesOneRoundTrip(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		for _, delay := range []time.Duration{time.Microsecond, hopDelay} {
			s.ApplyFaults("delay a a "+delay.String(), "delay b b "+delay.String())
			for _, site := range history.Sites {
				without, with := measureSignatures(t, s, site, time.Time{}), measureSignatures(t, s, site, time.Now().Add(24*time.Hour).Truncate(time.Second))
				t.Logf("site %s, local delay %s: %s without expires_at, %s with it", site, delay, without, with)
				// The two means differ by a part of a local hop, since the requests go to random nodes.
				assert.Less(t, with-without, linkRoundTrip+2*time.Millisecond+delay)
			}
		}
	}, withOneShard, scenario.WithoutCleanup)
}
