package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyInDoubtOfAnEarlierAttemptDoesNotShowThatARowIsAbsent(t *testing.T) {
	a1 := startNode(t, func(requestIndex int, writer http.ResponseWriter, _ *http.Request) {
		for rowIndex := range 2 {
			if requestIndex == 0 {
				fmt.Fprintf(writer, `{"row":%d,"error":{"status":503,"code":"unavailable","reason":%q,"retryable":true,"not_applied":true}}`+"\n", rowIndex, reasonKeyInDoubt)
			} else {
				// The client stops at row 0, and never reads the single_site receipt of row 1.
				fmt.Fprintf(writer, "{\"row\":%d,%s}\n", rowIndex, strings.Replace(formatReceipt("e", 1), "two_site", "single_site", rowIndex))
			}
		}
	})
	b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "{\"row\":0,%[1]s}\n{\"row\":1,%[1]s}\n", formatReceipt("e", 1))
	})
	api, request := newTestClient(t, Options{}, []string{a1.URL}, []string{b1.URL}), BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 2)}
	atSiteA, err := api.RestrictToSite("a")
	require.NoError(t, err)
	require.ErrorIs(t, atSiteA.SendBulk(t.Context(), request, func(BulkResult) error { return io.ErrClosedPipe }), io.ErrClosedPipe)
	atSiteB, err := api.RestrictToSite("b")
	require.NoError(t, err)
	require.NoError(t, atSiteB.SendBulk(t.Context(), request, func(BulkResult) error { return nil }))
	require.Equal(t, "true", b1.getRequests()[0].Header.Get(otherSiteHeaderName))
}

func TestUploadToTheOtherSiteObeysRetryAfter(t *testing.T) {
	t.Parallel()
	file := NewFile("signed.pdf", []byte("signed"))
	serveUpload := func(_ int, writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"sha256":%q,"size":%d,"durability":"single_site"}`, file.SHA256, file.Size)
	}
	arrivalTimes := make(chan time.Time, 2)
	refuseUpload := func(_ int, writer http.ResponseWriter, _ *http.Request) {
		arrivalTimes <- time.Now()
		writer.Header().Set("Retry-After", "1")
		writeProblem(writer, http.StatusTooManyRequests, CodeOverloaded)
	}
	api := newTestClient(t, Options{}, []string{startNode(t, serveUpload).URL}, []string{startNode(t, refuseUpload).URL, startNode(t, refuseUpload).URL})
	_, err := api.UploadFileForEnvelope(t.Context(), "e1", file)
	require.NoError(t, err)
	require.Len(t, arrivalTimes, 2)
	firstTime := <-arrivalTimes
	require.GreaterOrEqual(t, (<-arrivalTimes).Sub(firstTime), time.Second)
}

func TestUploadStreamLeavesAStoppingNode(t *testing.T) {
	for name, transport := range map[string]http.RoundTripper{"default": nil, "without ExpectContinueTimeout": &http.Transport{}} {
		a1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Connection", "close")
			writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
		})
		api := newTestClient(t, Options{Transport: transport}, []string{a1.URL}, []string{startNode(t, serveFileReceipt).URL})
		_, err := api.UploadStream(t.Context(), strings.NewReader("content"))
		require.NoError(t, err, name)
		require.NotEmpty(t, a1.getRequests(), name)
	}
}

func TestRefusalOverHTTP2LeavesTheStreamUnread(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writeProblem(writer, http.StatusUnauthorized, CodeUnauthenticated)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	content := strings.NewReader("content")
	_, err := newTestClient(t, Options{Transport: server.Client().Transport}, []string{server.URL}).UploadStream(t.Context(), content)
	require.True(t, HasCode(err, CodeUnauthenticated), err)
	require.EqualValues(t, content.Size(), content.Len())
}
