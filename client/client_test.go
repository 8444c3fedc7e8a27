package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInvalidArgumentsAreRefusedBeforeSending(t *testing.T) {
	node := startNode(t, serveReceipt)
	site := Site{Name: "a", URLs: []string{node.URL}}
	for _, options := range []Options{
		{}, {Sites: []Site{{Name: "a"}}}, {Sites: []Site{{URLs: []string{"no-scheme"}}}},
		{Sites: []Site{site, site}}, {Sites: []Site{site}, RetryTimeout: -1},
	} {
		_, err := New(options)
		require.Error(t, err, "%+v", options)
	}
	api := newTestClient(t, Options{}, site.URLs)
	for _, envelopeID := range []string{"", "..", "a/b"} {
		_, err := api.GetEnvelope(t.Context(), envelopeID)
		require.ErrorContains(t, err, "envelope id")
	}
	for _, key := range []string{"line\nbreak", " padded", strings.Repeat("k", 256)} {
		_, err := api.CreateEnvelope(t.Context(), CreateRequest{IdempotencyKey: key})
		require.ErrorContains(t, err, "idempotency key")
	}
	_, err := api.DownloadRange(t.Context(), Hash{}, -1, 1, io.Discard)
	require.ErrorContains(t, err, "offset -1")
	_, err = api.GetStatus(t.Context(), "c")
	require.ErrorContains(t, err, `"c"`)
	require.Empty(t, node.getRequests())
}

func TestInlineFilesAreSentOnceEachAfterTheRequestPart(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		content := generateBytes(size)
		inline, stored := NewFile("new.pdf", content), NewFile("old.pdf", []byte("old")).GetReference()
		var names, bodies []string
		node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
			parts, err := request.MultipartReader()
			assert.NoError(t, err)
			for part, err := parts.NextPart(); err == nil; part, err = parts.NextPart() {
				body, _ := io.ReadAll(part)
				names, bodies = append(names, part.FormName()), append(bodies, string(body))
			}
			serveReceipt(index, writer, request)
		})
		_, err := newTestClient(t, Options{}, []string{node.URL}).ApplyAction(t.Context(), "e1", ActionRequest{
			Type: StepSign, PartyID: "p1", ExpectedVersion: 1, Files: []File{inline, stored, inline},
		})
		require.NoError(t, err)
		node.Close() // Orders the handler's writes before the reads below.
		require.Equal(t, []string{"request", inline.SHA256.String()}, names)
		require.JSONEq(t, fmt.Sprintf(`{"type":"sign","party_id":"p1","expected_version":1,"files":[
			{"name":"new.pdf","sha256":"%[1]s"},{"name":"old.pdf","sha256":"%[2]s"},{"name":"new.pdf","sha256":"%[1]s"}]}`, inline.SHA256, stored.SHA256), bodies[0])
		require.Equal(t, string(content), bodies[1])
	}
}

func TestReadsCarryTheHighestSeenVersion(t *testing.T) {
	versions := []int{0, 5, 4, 1, 1}
	node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			serveReceipt(index, writer, request)
			return
		}
		fmt.Fprintf(writer, `{"id":%q,"version":%d}`, strings.TrimPrefix(request.URL.Path, "/v1/envelopes/"), versions[index])
	})
	api := newTestClient(t, Options{VersionCacheSize: 1}, []string{node.URL})
	_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)
	_, err = api.GetEnvelope(t.Context(), "e1")
	require.NoError(t, err)
	_, err = api.GetEnvelope(t.Context(), "e1")
	require.ErrorIs(t, err, ErrVerification, "version 4 follows version 5")
	for _, envelopeID := range []string{"evicts-e1", "e1"} {
		_, err = api.GetEnvelope(t.Context(), envelopeID)
		require.NoError(t, err)
	}
	var queries []string
	for _, request := range node.getRequests()[1:] {
		queries = append(queries, request.URL.RawQuery)
	}
	require.Equal(t, []string{"min_version=2", "min_version=5", "", ""}, queries)
}

func TestBulkSendFinishesMissingRowsAndReportsEachOnce(t *testing.T) {
	node := startNode(t, func(index int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "{\"row\":2,%s}\n", formatReceipt("e2", 1))
		switch index {
		case 0:
			fmt.Fprint(writer, `{"row":0,"envel`)
			abortResponse(writer)
		case 1:
			fmt.Fprintln(writer, `{"row":0,"error":{"status":503,"code":"unavailable","retryable":true}}`)
			fmt.Fprintln(writer, `{"row":1,"error":{"status":410,"code":"purged","retryable":false}}`)
		case 2: // The stream ends early without an error.
		default:
			fmt.Fprintf(writer, "{\"row\":0,%s}\n", formatReceipt("e0", 1))
		}
	})
	var results []BulkResult
	err := newTestClient(t, Options{}, []string{node.URL}).SendBulk(t.Context(), BulkRequest{Rows: make([]BulkRow, 3)}, func(result BulkResult) error {
		results = append(results, result)
		return nil
	})
	require.NoError(t, err)
	require.Len(t, results, 3)
	require.Equal(t, []int{2, 1, 0}, []int{results[0].RowIndex, results[1].RowIndex, results[2].RowIndex})
	require.Equal(t, CodePurged, results[1].Problem.Code)
	require.Equal(t, "e0", results[2].Receipt.EnvelopeID)
	requests := node.getRequests()
	require.Equal(t, requests[0].Header.Get("Idempotency-Key"), requests[3].Header.Get("Idempotency-Key"))
}

func TestBulkSendStopsOnCallbackErrorOrInvalidRow(t *testing.T) {
	node := startNode(t, func(index int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "{\"row\":%d,%s}\n", index, formatReceipt("e0", 1))
	})
	api, request := newTestClient(t, Options{}, []string{node.URL}), BulkRequest{Rows: make([]BulkRow, 1)}
	callbackFailure := &NetworkError{Err: errors.New("failure of another call")}
	require.ErrorIs(t, api.SendBulk(t.Context(), request, func(BulkResult) error { return callbackFailure }), callbackFailure)
	require.ErrorIs(t, api.SendBulk(t.Context(), request, func(BulkResult) error { return nil }), ErrVerification)
}

func TestOperatorCallsNeverFailOverToTheOtherSite(t *testing.T) {
	a1 := startNode(t, serveReceipt)
	b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
	})
	api := newTestClient(t, Options{RetryTimeout: 5 * initialBackoff}, []string{a1.URL}, []string{b1.URL})
	require.Error(t, api.SetSiteMode(t.Context(), "b", ModeFenced))
	_, err := api.DeclarePeerDestroyed(t.Context(), "b")
	require.Error(t, err)
	_, err = api.GetStatus(t.Context(), "b")
	require.Error(t, err)
	require.Empty(t, a1.getRequests())
}
