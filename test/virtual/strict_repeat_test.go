package virtual

import (
	"bufio"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// bulkInterceptor passes the next bulk send to intercept, if that is set.
type bulkInterceptor struct {
	http.RoundTripper
	intercept func(*http.Request) (*http.Response, error)
}

func (i *bulkInterceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	if intercept := i.intercept; intercept != nil && request.URL.Path == "/v1/bulk-sends" {
		i.intercept = nil
		return intercept(request)
	}
	return i.RoundTripper.RoundTrip(request)
}

// newSingleAttemptClient returns a client of site without retries, and its transport.
func newSingleAttemptClient(t *testing.T, s *scenario.Scenario, site string, mode client.StrictMode) (*client.Client, *bulkInterceptor) {
	options, err := clusterclient.NewOptions(s.File)
	require.NoError(t, err)
	interceptor := &bulkInterceptor{RoundTripper: options.Transport}
	options.Token, options.Transport, options.DisableRetries, options.StrictRepeats = s.File.Tokens[testcluster.Tenant], interceptor, true, mode
	api, err := client.New(options)
	require.NoError(t, err)
	api, err = api.RestrictToSite(site)
	require.NoError(t, err)
	return api, interceptor
}

func countDuplicateEvents(t *testing.T, s *scenario.Scenario) int {
	consumer := &feedConsumer{scenario: s}
	require.NoError(t, consumer.readToEnd(t, "b"))
	return len(slices.DeleteFunc(consumer.events, func(event client.Event) bool { return event.DuplicateOf == "" }))
}

// Row 0 is from site a, so site b forwards the other rows. Site a is isolated while it has some of them, and the response is lost.
func TestStrictRepeatAfterALostResponseWaitsOnlyForForwardedRows(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, earlierID := t.Context(), s.CreateEnvelope("a")
		bulk := client.BulkRequest{
			IdempotencyKey: "bulk", Documents: []client.File{client.NewFile("lease.pdf", newRandomContent(100))},
			Rows: slices.Repeat([]client.BulkRow{{Parties: workload.NewParties(1)}}, 2000),
		}
		resultCount := 0
		sendBulk := func(api *client.Client) error {
			resultCount = 0
			return api.SendBulk(ctx, bulk, func(client.BulkResult) error { resultCount++; return nil })
		}
		siteA, transportA := newSingleAttemptClient(t, s, "a", client.StrictNever)
		transportA.intercept = func(request *http.Request) (*http.Response, error) {
			request.Header.Set("Serafin-Rows", "0")
			return transportA.RoundTrip(request)
		}
		require.ErrorContains(t, sendBulk(siteA), "1999 of 2000 rows have no result")

		siteB, transportB := newSingleAttemptClient(t, s, "b", client.StrictAfterUnknownOutcome)
		transportB.intercept = func(request *http.Request) (*http.Response, error) {
			response, err := transportB.RoundTrip(request)
			require.NoError(t, err)
			defer response.Body.Close()
			for lines, lineCount := bufio.NewScanner(response.Body), 0; lineCount < 100; lineCount++ {
				require.True(t, lines.Scan())
			}
			s.ApplyFaults("cut a b", "cut a witness")
			return nil, io.ErrUnexpectedEOF
		}
		require.ErrorIs(t, sendBulk(siteB), io.ErrUnexpectedEOF)
		s.ViewEnvelope("b", earlierID) // It needs the takeover.
		errInOutage := sendBulk(siteB)
		resultCountInOutage := resultCount

		s.ApplyFaults("heal")
		s.WaitUntilHealthy()
		require.NoError(t, sendBulk(siteB))
		require.Zero(t, countDuplicateEvents(t, s), "rows have a second envelope")
		require.ErrorContains(t, errInOutage, "may have an envelope with this Idempotency-Key")
		require.Greater(t, resultCountInOutage, len(bulk.Rows)/2, "rows that were never forwarded wait for site a")
	}, withOneShard)
}

// Site a returns behind a cut link after the takeover, accepts two keys, and fails again.
func TestOnlyAStrictRepeatWaitsForASiteThatReturnedUnseen(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		earlierID, document := s.CreateEnvelope("a"), client.NewFile("lease.pdf", newRandomContent(100))
		s.InjectFaults("kill a")
		s.ViewEnvelope("b", earlierID) // It needs the takeover.
		s.InjectFaults("cut a b", "start a")
		create := s.Recorder.NewRequest(client.StepCreate)
		create.Parties, create.Files, create.IsMultipart, create.ReportsAttempts = workload.NewParties(1), []history.File{history.NewFile(scenario.SmallFileSize)}, true, true
		original := s.WaitForSuccess("a", s.NewWrite("", create))
		strictCreate := client.CreateRequest{IdempotencyKey: "strict", Parties: create.Parties, Documents: []client.File{document}}
		strictOriginal, err := s.NewSiteClient("a").CreateEnvelope(t.Context(), strictCreate)
		require.NoError(t, err)
		s.InjectFaults("kill a")

		repeat := s.WaitForSuccess("b", s.NewWrite("", create))
		require.True(t, repeat.ReportsOtherSite)
		require.NotEqual(t, original.EnvelopeID, repeat.EnvelopeID)
		strictClient, _ := newSingleAttemptClient(t, s, "b", client.StrictAlways)
		_, err = strictClient.CreateEnvelope(t.Context(), strictCreate)
		require.ErrorContains(t, err, "may have an envelope with this Idempotency-Key")

		s.InjectFaults("heal", "start a")
		s.WaitUntilHealthy()
		strictRepeat, err := strictClient.CreateEnvelope(t.Context(), strictCreate)
		require.NoError(t, err)
		require.Equal(t, strictOriginal.EnvelopeID, strictRepeat.EnvelopeID)
		require.Equal(t, 1, countDuplicateEvents(t, s))
	}, withOneShard)
}
