package api

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryAnswerHasANewRequestID(t *testing.T) {
	f, seenIDs := newFixture(t).startServer(), map[string]bool{}
	for _, response := range []testResponse{
		f.sendRequest("POST", "/v1/files", "content", nil), f.sendRequest("HEAD", "/v1/files/"+computeHash("content"), "", nil),
		f.sendRequest("GET", "/healthz", "", nil), f.sendRequest("GET", "/unknown", "", nil), f.sendRequest("GET", "/v1/status", "", withToken("invalid")),
	} {
		id := response.header.Get(requestIDHeaderName)
		require.Regexp(t, "^[0-9a-f]{16}$", id)
		require.NotContains(t, seenIDs, id)
		seenIDs[id] = true
	}
}

func TestSlowRequestLogHasALimitedRate(t *testing.T) {
	var slowRequests slowRequestLog
	startTime := time.Now()
	logRequest := func(offset, duration time.Duration) string {
		var output strings.Builder
		slowRequests.logIfSlow(slog.New(slog.NewTextHandler(&output, nil)), startTime.Add(offset), &requestTrace{requestID: "1f", serverDuration: duration}, &Observation{})
		return output.String()
	}
	require.Empty(t, logRequest(0, slowRequestDuration-1))
	require.Regexp(t, "request_id=1f .* duration=1s suppressed=0", logRequest(0, time.Second))
	require.Empty(t, logRequest(slowRequestLogInterval-1, time.Second))
	require.Contains(t, logRequest(slowRequestLogInterval, slowRequestDuration), "suppressed=1")
}
