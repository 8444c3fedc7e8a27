package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatAtOneURLNamesTheSitesOfEarlierAttempts(t *testing.T) {
	for mode, suffix := range map[StrictMode]string{StrictNever: ";true", StrictAfterUnknownOutcome: ";strict"} {
		balancer := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
			switch index {
			case 0:
				writer.Header().Set(nodeHeaderName, "a12")
				writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
			case 1:
				writer.WriteHeader(http.StatusBadGateway)
			default:
				serveReceipt(index, writer, request)
			}
		})
		_, err := newTestClient(t, Options{StrictRepeats: mode}, []string{balancer.URL}).CreateEnvelope(t.Context(), CreateRequest{})
		require.NoError(t, err)
		var values []string
		for _, request := range balancer.getRequests() {
			values = append(values, request.Header.Get("Serafin-Tried-Site"))
		}
		require.Equal(t, []string{"", "a" + suffix, "a,unknown" + suffix}, values)
	}
}

func TestTransportDoesNotReplayACreate(t *testing.T) {
	balancer := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if index == 1 {
			panic(http.ErrAbortHandler)
		}
		serveReceipt(index, writer, request)
	})
	api := newTestClient(t, Options{}, []string{balancer.URL})
	for range 2 { // The transport replays only on a reused connection.
		_, err := api.CreateEnvelope(t.Context(), CreateRequest{})
		require.NoError(t, err)
	}
	require.Equal(t, "unknown;true", balancer.getRequests()[2].Header.Get("Serafin-Tried-Site"))
}

func TestConcurrentCallWithOneKeyReportsTheRunningAttempt(t *testing.T) {
	received, released := make(chan struct{}), make(chan struct{})
	a1, b1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		close(received)
		<-released
		writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
	}), startNode(t, serveReceipt)
	api, request := newTestClient(t, Options{DisableRetries: true, StrictRepeats: StrictAfterUnknownOutcome}, []string{a1.URL}, []string{b1.URL}), CreateRequest{IdempotencyKey: "key"}
	go func() { _, _ = api.CreateEnvelope(t.Context(), request) }()
	<-received
	atSiteB, err := api.PreferSite("b")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = atSiteB.CreateEnvelope(ctx, request)
	close(released)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = atSiteB.CreateEnvelope(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, b1.getRequests(), 1)
	require.Equal(t, "strict", b1.getRequests()[0].Header.Get(otherSiteHeaderName))
}

func TestRequestTimeoutOfAProxyIsRetried(t *testing.T) {
	proxy := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		if index == 0 {
			writer.WriteHeader(http.StatusRequestTimeout)
		} else {
			serveReceipt(index, writer, request)
		}
	})
	_, err := newTestClient(t, Options{}, []string{proxy.URL}).CreateEnvelope(t.Context(), CreateRequest{})
	require.NoError(t, err)
}

func TestBulkSendResumesWithoutTheScopeRead(t *testing.T) {
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			writeProblem(writer, http.StatusForbidden, CodeForbidden)
			return
		}
		for rowIndex := range 2 {
			fmt.Fprintf(writer, `{"row":%d,"envelope_id":"e%[1]d","version":1,"durability":"single_site"}`+"\n", rowIndex)
		}
	})
	api, request := newTestClient(t, Options{}, []string{a1.URL}), BulkRequest{IdempotencyKey: "key", Rows: make([]BulkRow, 2)}
	for range 3 {
		require.ErrorIs(t, api.SendBulk(t.Context(), request, func(BulkResult) error { return io.ErrClosedPipe }), io.ErrClosedPipe)
	}
	var envelopeIDs []string
	require.NoError(t, api.SendBulk(t.Context(), request, func(result BulkResult) error {
		envelopeIDs = append(envelopeIDs, result.Receipt.EnvelopeID)
		return nil
	}))
	require.Equal(t, []string{"e0", "e1"}, envelopeIDs)
	for _, repeat := range a1.getRequests()[1:] {
		if repeat.Method == http.MethodPost {
			require.Equal(t, "strict", repeat.Header.Get(otherSiteHeaderName))
		}
	}
}

func TestSingleSiteUploadForAnEnvelopeReachesBothSites(t *testing.T) {
	file := NewFile("signed.pdf", []byte("signed"))
	for durability, expectedCount := range map[Durability]int{SingleSite: 1, TwoSite: 0} {
		serveUpload := func(_ int, writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"sha256":%q,"size":%d,"durability":%q}`, file.SHA256, file.Size, durability)
		}
		a1, b1 := startNode(t, serveUpload), startNode(t, serveUpload)
		for _, otherURL := range []string{b1.URL, startFailingNode(t, nil)} {
			_, err := newTestClient(t, Options{}, []string{a1.URL}, []string{otherURL}).UploadFileForEnvelope(t.Context(), "e1", file)
			require.NoError(t, err)
		}
		require.Len(t, b1.getRequests(), expectedCount, durability)
	}
}

func TestTransportReplayOfAnActionHasAnUnknownOutcome(t *testing.T) {
	a1 := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		[]requestHandler{serveReceipt, firstAttempts["lost response"].handle, serveConflict}[index](index, writer, request)
	})
	api := newTestClient(t, Options{DisableRetries: true}, []string{a1.URL})
	_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)
	_, err = api.ApplyAction(t.Context(), "e1", viewRequest)
	require.True(t, HasCode(err, CodeInvalidTransition) && hasUnknownOutcome(err), err)
}

func TestRepeatOfAForwardedRowNamesTheSiteThatMayApplyIt(t *testing.T) {
	b1 := startNode(t, func(index int, writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(nodeHeaderName, "b1")
		for rowIndex, member := range []string{"not_applied_here", "not_applied"} {
			if index == 0 {
				fmt.Fprintf(writer, `{"row":%d,"error":{"status":503,"code":"unavailable","reason":"key_in_doubt","retryable":true,%q:true}}`+"\n", rowIndex, member)
			} else {
				fmt.Fprintf(writer, "{\"row\":%d,%s}\n", rowIndex, formatReceipt("e1", 1))
			}
		}
	})
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(writer, `{"code":"unavailable","retryable":true,"not_applied":true}`)
	})
	api, err := newTestClient(t, Options{StrictRepeats: StrictAfterUnknownOutcome}, []string{a1.URL}, []string{b1.URL}).PreferSite("b")
	require.NoError(t, err)
	require.NoError(t, api.SendBulk(t.Context(), BulkRequest{Rows: make([]BulkRow, 2)}, func(BulkResult) error { return nil }))
	require.Equal(t, "a;strict", b1.getRequests()[1].Header.Get(triedSiteHeaderName))
	require.Empty(t, a1.getRequests()[0].Header.Get(otherSiteHeaderName), "site a would refuse the rows for the whole cut")
}
