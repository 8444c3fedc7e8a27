package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestBulkSendReturnsTheCallbackErrorOfATruncatedResponse(t *testing.T) {
	transport := transportFunc(func(*http.Request) (*http.Response, error) {
		line := strings.NewReader(fmt.Sprintf("{\"row\":0,%s}\n", formatReceipt("e0", 1)))
		body := iotest.DataErrReader(io.MultiReader(line, iotest.ErrReader(io.ErrUnexpectedEOF)))
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
	})
	api, failure := newTestClient(t, Options{Transport: transport}, []string{"http://a1.invalid"}), errors.New("planted")
	require.ErrorIs(t, api.SendBulk(t.Context(), BulkRequest{Rows: make([]BulkRow, 1)}, func(BulkResult) error { return failure }), failure)
}

func TestRepeatedBulkSendRequestsOnlyRowsWithoutAResult(t *testing.T) {
	newHandler := func(rowIndexes ...int) requestHandler {
		return func(_ int, writer http.ResponseWriter, _ *http.Request) {
			for _, rowIndex := range rowIndexes {
				fmt.Fprintf(writer, "{\"row\":%d,%s}\n", rowIndex, formatReceipt("e0", 1))
			}
		}
	}
	a1, b1 := startNode(t, newHandler(0, 4)), startNode(t, newHandler(1, 2, 3, 5))
	api := newTestClient(t, Options{}, []string{a1.URL}, []string{b1.URL})
	require.NoError(t, api.SendBulk(t.Context(), BulkRequest{Rows: make([]BulkRow, 6)}, func(BulkResult) error { return nil }))
	require.Equal(t, "0-5", a1.getRequests()[0].Header.Get(rowsHeaderName))
	require.Equal(t, "1-3,5", b1.getRequests()[0].Header.Get(rowsHeaderName))
	require.Equal(t, "true", b1.getRequests()[0].Header.Get(otherSiteHeaderName))
}

func TestScatteredRowsAreRequestedInTurnWithinTheHeaderLimit(t *testing.T) {
	const rowCount = 100_000
	tracker, requestCounts := newRowTracker(rowCount), make([]int, rowCount)
	for rowIndex := 0; rowIndex < rowCount; rowIndex += 2 {
		tracker.markHandled(rowIndex)
	}
	for requestCounts[rowCount-1] == 0 {
		require.Less(t, len(tracker.startAttempt()), 8000)
		for rowIndex, state := range tracker.states {
			if state == rowRequested {
				requestCounts[rowIndex]++
			}
		}
	}
	require.Equal(t, slices.Repeat([]int{0, 1}, rowCount/2), requestCounts)
	require.True(t, strings.HasPrefix(tracker.startAttempt(), "1,3,"))
}

func TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt(t *testing.T) {
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "{\"row\":0,%s}\n", strings.Replace(formatReceipt("first", 1), "two_site", "single_site", 1))
		fmt.Fprintln(writer, `{"row":1,"error":{"status":503,"code":"unavailable","retryable":true,"not_applied":true}}`)
	})
	b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		for rowIndex := range 2 {
			fmt.Fprintf(writer, "{\"row\":%d,%s}\n", rowIndex, formatReceipt("second", 1))
		}
	})
	api := newTestClient(t, Options{DisableRetries: true}, []string{a1.URL}, []string{b1.URL})
	// The iteration order of the map must not make the requests differ.
	metadata := map[string]string{}
	for index := range 50 {
		metadata[fmt.Sprint("key", index)] = "value"
	}
	sendRows := func(site, title string) (envelopeIDs []string, err error) {
		restricted, err := api.RestrictToSite(site)
		require.NoError(t, err)
		err = restricted.SendBulk(t.Context(), BulkRequest{IdempotencyKey: "key", Title: title, Metadata: metadata, Rows: make([]BulkRow, 2)}, func(result BulkResult) error {
			envelopeIDs = append(envelopeIDs, result.Receipt.EnvelopeID)
			return nil
		})
		return envelopeIDs, err
	}
	_, err := sendRows("a", "title")
	require.Error(t, err)
	envelopeIDs, err := sendRows("b", "title")
	require.NoError(t, err)
	require.Equal(t, []string{"second", "first"}, envelopeIDs)
	require.Equal(t, "1", b1.getRequests()[0].Header.Get(rowsHeaderName))
	require.Equal(t, "true", b1.getRequests()[0].Header.Get(otherSiteHeaderName))

	_, err = sendRows("a", "title")
	require.Error(t, err)
	envelopeIDs, err = sendRows("b", "another title")
	require.NoError(t, err)
	require.Equal(t, []string{"second", "second"}, envelopeIDs, "another body gets no remembered receipt")
	requests := b1.getRequests()
	require.Equal(t, "true", requests[len(requests)-1].Header.Get(otherSiteHeaderName), "site a has applied a requested row")
}

func TestReceiptsOfASiteInDoubtDoNotBlockTheOtherSite(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierCall, areReceiptsEvicted    bool
		expectedRows, expectedOtherSiteHeader string
	}{
		"same call":                   {false, false, "1", ""},
		"later call":                  {true, false, "1", ""},
		"later call without receipts": {true, true, "", "true"},
	} {
		t.Run(name, func(t *testing.T) {
			a1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(writer, "{\"row\":0,%s}\n", strings.Replace(formatReceipt("first", 1), "two_site", "single_site", 1))
				fmt.Fprintln(writer, `{"row":1,"error":{"status":503,"code":"unavailable","reason":"key_in_doubt","retryable":true,"not_applied":true}}`)
			})
			b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
				for rowIndex := range 2 {
					fmt.Fprintf(writer, "{\"row\":%d,%s}\n", rowIndex, formatReceipt("second", 1))
				}
			})
			api := newTestClient(t, Options{DisableRetries: test.hasEarlierCall}, []string{a1.URL}, []string{b1.URL})
			request := BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 2)}
			ignoreResult := func(BulkResult) error { return nil }
			err := api.SendBulk(t.Context(), request, ignoreResult)
			if test.hasEarlierCall {
				require.Error(t, err)
				if test.areReceiptsEvicted {
					api.singleSiteRows.Purge()
				}
				api, err = api.RestrictToSite("b")
				require.NoError(t, err)
				err = api.SendBulk(t.Context(), request, ignoreResult)
			}
			require.NoError(t, err)
			require.NotEmpty(t, a1.getRequests())
			header := b1.getRequests()[0].Header
			require.Equal(t, test.expectedRows, header.Get(rowsHeaderName))
			require.Equal(t, test.expectedOtherSiteHeader, header.Get(otherSiteHeaderName))
		})
	}
}

func TestSingleSiteReceiptsAfterACallbackErrorAreRemembered(t *testing.T) {
	node := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		for rowIndex := range 3 {
			fmt.Fprintf(writer, "{\"row\":%d,%s}\n", rowIndex, strings.Replace(formatReceipt(fmt.Sprint("e", rowIndex), 1), "two_site", "single_site", 1))
		}
	})
	api := newTestClient(t, Options{}, []string{node.URL})
	request := BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 3)}
	var rowIndexes []int
	for _, callbackErr := range []error{http.ErrAbortHandler, nil} {
		require.ErrorIs(t, api.SendBulk(t.Context(), request, func(result BulkResult) error {
			rowIndexes = append(rowIndexes, result.RowIndex)
			return callbackErr
		}), callbackErr)
	}
	require.Equal(t, []int{0, 0, 1, 2}, rowIndexes)
	for _, laterRequest := range node.getRequests()[1:] {
		require.Equal(t, http.MethodGet, laterRequest.Method)
	}
}

func TestOnlyRowsThatASiteMayHoldBlockTheOtherSite(t *testing.T) {
	const errorLine = `{"row":1,"error":{"status":503,"code":"unavailable","reason":%q,"retryable":true,"not_applied":%t}}` + "\n"
	for name, test := range map[string]struct{ lastLine, expectedOtherSiteHeader string }{
		"absent":          {fmt.Sprintf(errorLine, reasonKeyInDoubt, true), ""},
		"not looked up":   {fmt.Sprintf(errorLine, "no_quorum", true), "true"},
		"unknown outcome": {fmt.Sprintf(errorLine, reasonKeyInDoubt, false), "true"},
		"truncated":       {"", "true"},
	} {
		for _, callbackErr := range []error{nil, http.ErrAbortHandler} {
			t.Run(fmt.Sprint(name, ", callback error ", callbackErr != nil), func(t *testing.T) {
				a1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
					fmt.Fprintf(writer, "{\"row\":0,%s}\n%s", strings.Replace(formatReceipt("first", 1), "two_site", "single_site", 1), test.lastLine)
				})
				b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
					fmt.Fprintf(writer, "{\"row\":1,%s}\n", formatReceipt("second", 1))
				})
				api := newTestClient(t, Options{DisableRetries: true}, []string{a1.URL}, []string{b1.URL})
				request := BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 2)}
				require.Error(t, api.SendBulk(t.Context(), request, func(BulkResult) error { return callbackErr }))
				restricted, err := api.RestrictToSite("b")
				require.NoError(t, err)
				require.NoError(t, restricted.SendBulk(t.Context(), request, func(BulkResult) error { return nil }))
				require.Equal(t, "1", b1.getRequests()[0].Header.Get(rowsHeaderName))
				require.Equal(t, test.expectedOtherSiteHeader, b1.getRequests()[0].Header.Get(otherSiteHeaderName))
			})
		}
	}
}

func TestCutDuringAResumedBulkSendDoesNotBlockTheOtherSite(t *testing.T) {
	a1 := startNode(t, func(requestIndex int, writer http.ResponseWriter, _ *http.Request) {
		reason := reasonKeyInDoubt
		if requestIndex == 0 {
			reason = "peer_unreachable"
			fmt.Fprintf(writer, "{\"row\":0,%s}\n", strings.Replace(formatReceipt("first", 1), "two_site", "single_site", 1))
		}
		fmt.Fprintf(writer, `{"row":1,"error":{"status":503,"code":"unavailable","reason":%q,"retryable":true,"not_applied":true}}`+"\n", reason)
	})
	b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "{\"row\":1,%s}\n", formatReceipt("second", 1))
	})
	api := newTestClient(t, Options{}, []string{a1.URL}, []string{b1.URL})
	require.NoError(t, api.SendBulk(t.Context(), BulkRequest{Rows: make([]BulkRow, 2)}, func(BulkResult) error { return nil }))
	require.Empty(t, b1.getRequests()[0].Header.Get(otherSiteHeaderName), "the resumed send reports an attempt at site a")
}

func TestCallbackErrorOfAnotherRequestKeepsTheSingleSiteReceipts(t *testing.T) {
	node := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "{\"row\":0,%s}\n", strings.Replace(formatReceipt("first", 1), "two_site", "single_site", 1))
	})
	api := newTestClient(t, Options{DisableRetries: true}, []string{node.URL})
	callbackErr := &Problem{Status: http.StatusBadRequest, Code: CodeInvalidRequest}
	for range 3 {
		err := api.SendBulk(t.Context(), BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 1)}, func(BulkResult) error { return callbackErr })
		require.ErrorIs(t, err, callbackErr)
	}
	var methods []string
	for _, request := range node.getRequests() {
		methods = append(methods, request.Method)
	}
	require.Equal(t, []string{http.MethodPost, http.MethodGet, http.MethodGet}, methods)
}

func TestLaterBulkSendRequestsOnlyTheLostRowsAgain(t *testing.T) {
	for name, test := range map[string]struct {
		readStatus                    int
		readCode                      Code
		rejectsMissingFirstRow        bool
		expectedRows, expectedResults []string
	}{
		"lost":        {http.StatusNotFound, CodeNotFound, false, []string{"1", "0"}, []string{"new1", "new0"}},
		"lost row 0":  {http.StatusNotFound, CodeNotFound, true, []string{"1", "0-1"}, []string{"new0", "new1"}},
		"purged":      {http.StatusGone, CodePurged, false, []string{"1"}, []string{"new1", "purged"}},
		"unreachable": {http.StatusServiceUnavailable, CodeUnavailable, false, []string{"1", "1"}, []string{"new1", "new1"}},
	} {
		t.Run(name, func(t *testing.T) {
			node := startNode(t, func(requestIndex int, writer http.ResponseWriter, request *http.Request) {
				switch rows := request.Header.Get(rowsHeaderName); {
				case requestIndex == 0:
					fmt.Fprintf(writer, "{\"row\":0,%s}\n", strings.Replace(formatReceipt("old", 1), "two_site", "single_site", 1))
				case request.Method == http.MethodGet:
					writeProblem(writer, test.readStatus, test.readCode)
				case rows == "1" && test.rejectsMissingFirstRow:
					writeProblem(writer, http.StatusBadRequest, CodeInvalidRequest)
				default:
					for row := range strings.SplitSeq(rows, "-") {
						fmt.Fprintf(writer, "{\"row\":%s,%s}\n", row, formatReceipt("new"+row, 1))
					}
				}
			})
			api := newTestClient(t, Options{DisableRetries: true}, []string{node.URL})
			var results, requestedRows []string
			sendRows := func() error {
				return api.SendBulk(t.Context(), BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 2)}, func(result BulkResult) error {
					if result.Problem != nil {
						results = append(results, string(result.Problem.Code))
					} else {
						results = append(results, result.Receipt.EnvelopeID)
					}
					return nil
				})
			}
			require.Error(t, sendRows())
			if err := sendRows(); test.readCode == CodeUnavailable {
				require.ErrorContains(t, err, "read envelope old")
				require.ErrorContains(t, sendRows(), "read envelope old")
			} else {
				require.NoError(t, err)
			}
			for _, request := range node.getRequests()[1:] {
				if request.Method == http.MethodPost {
					requestedRows = append(requestedRows, request.Header.Get(rowsHeaderName))
				}
			}
			require.Equal(t, test.expectedRows, requestedRows)
			require.Equal(t, test.expectedResults, results[1:])
		})
	}
}

func TestReceiptCheckDoesNotRetryForADestroyedOrigin(t *testing.T) {
	node := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(writer, `{"code":"unavailable","reason":"origin_destroyed","retryable":true}`)
	})
	send := &bulkSend{client: newTestClient(t, Options{RetryTimeout: time.Hour}, []string{node.URL}), rows: newRowTracker(1)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	problems, err := send.checkReceipts(ctx, []BulkResult{{Receipt: Receipt{EnvelopeID: "old"}}})
	require.NoError(t, errors.Join(err, ctx.Err()))
	require.True(t, isEnvelopeLost(problems[0]))
}
