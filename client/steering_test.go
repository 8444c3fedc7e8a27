package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireSteering requires that a client avoids a node while impair runs before its responses, and uses it again afterwards.
func requireSteering(t *testing.T, impair func(writer http.ResponseWriter, isProbe bool)) {
	const timeout, callCount = time.Minute, 40
	var isHealed atomic.Bool
	var requestCount atomic.Int64
	impaired := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isProbe := request.URL.Path == "/readyz"
		if !isHealed.Load() {
			impair(writer, isProbe)
		}
		if !isProbe {
			requestCount.Add(1)
			serveReceipt(0, writer, request)
		}
	}))
	t.Cleanup(impaired.Close)
	client := newTestClient(t, Options{}, []string{impaired.URL, startNode(t, serveReceipt).URL, startNode(t, serveReceipt).URL})
	isImpairedNodeUsed := func() bool {
		requestCount.Store(0)
		for range callCount {
			if _, err := client.ApplyAction(t.Context(), "e1", viewRequest); err != nil || requestCount.Load() > 0 {
				return true
			}
		}
		return false
	}
	require.Eventually(t, func() bool { return !isImpairedNodeUsed() }, timeout, time.Millisecond)
	isHealed.Store(true)
	require.Eventually(t, isImpairedNodeUsed, timeout, time.Millisecond)
}

func TestDegradedHeaderSteersCallsAway(t *testing.T) {
	requireSteering(t, func(writer http.ResponseWriter, isProbe bool) {
		writer.Header().Set(DegradedHeaderName, "slow_disk")
		if isProbe {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
}

func TestLatencySteersCallsAway(t *testing.T) {
	requireSteering(t, func(http.ResponseWriter, bool) { time.Sleep(80 * time.Millisecond) })
}
