package virtual

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
)

func newCreateWithExpiry(s *scenario.Scenario, expiryTime time.Time) scenario.AttemptFunc {
	request := s.Recorder.NewRequest(client.StepCreate)
	request.Parties, request.Files = workload.NewParties(2), []history.File{history.NewFile(scenario.SmallFileSize)}
	request.IsMultipart, request.ExpiresAt = true, expiryTime
	return s.NewWrite("", request)
}

// measureSignatures returns the mean latency of overlapping signatures at site, of envelopes that site a has created.
func measureSignatures(t *testing.T, s *scenario.Scenario, site string, expiryTime time.Time) (mean time.Duration) {
	const signatureCount, startInterval = 24, 7 * time.Millisecond
	creates := s.SendConcurrently("a", signatureCount, func(int) scenario.AttemptFunc { return newCreateWithExpiry(s, expiryTime) })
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
				// The local copies hide two hops of the comparison. The random choice of nodes can hide that gain.
				assert.Less(t, with-without, linkRoundTrip+2*time.Millisecond)
				assert.Greater(t, with, 2*linkRoundTrip, "the step did not wait for a comparison")
			}
		}
	}, withOneShard, scenario.WithoutCleanup)
}

// A site can be suspended while a client withholds the end of its request, so an earlier comparison must not count.
func TestClockComparisonFollowsTheLastByteOfTheRequest(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		const partFormat = "--end\r\nContent-Disposition: form-data; name=%q\r\n\r\n%s\r\n"
		for _, withheldLength := range []int{1, 3, 100} {
			create := s.WaitForSuccess("a", newCreateWithExpiry(s, time.Now().Add(24*time.Hour).Truncate(time.Second)))
			file := history.NewFile(scenario.SmallFileSize)
			body := fmt.Sprintf(partFormat+partFormat+"--end--\r\n",
				"request", fmt.Sprintf(`{"type": "sign", "party_id": "p1", "files": [{"name": "signed.pdf", "sha256": %q}]}`, file.Hash), file.Hash, file.GetContent())
			reader, writer := io.Pipe()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.File.Nodes[0].URL+"/v1/envelopes/"+create.EnvelopeID+"/actions", reader)
			require.NoError(t, err)
			request.ContentLength = int64(len(body))
			request.Header = http.Header{"Authorization": {"Bearer " + s.File.Tokens["demo"]}, "Content-Type": {"multipart/form-data; boundary=end"}}
			lastByteTime := time.Now().Add(200 * time.Millisecond)
			go func() {
				// A failed write also fails the round trip.
				_, _ = io.WriteString(writer, body[:len(body)-withheldLength])
				time.Sleep(time.Until(lastByteTime))
				_, err := io.WriteString(writer, body[len(body)-withheldLength:])
				writer.CloseWithError(err)
			}()
			response, err := (&http.Transport{DialContext: s.File.DialContext, DisableKeepAlives: true, WriteBufferSize: 1}).RoundTrip(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			require.GreaterOrEqual(t, time.Since(lastByteTime), 2*linkRoundTrip, "withheldLength %d", withheldLength)
		}
	}, withOneShard, scenario.WithoutCleanup)
}
