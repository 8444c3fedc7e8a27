package api

import (
	"context"
	"encoding/hex"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func TestLongPollHasItsOwnBudgetAndEndsAtShutdown(t *testing.T) {
	f := newFixture(t)
	f.limits.requestCount, f.limits.pollCount = 1, 1
	var callCount atomic.Int32
	isPolling := make(chan struct{})
	f.store.intercept = func(context.Context) error {
		if callCount.Add(1) == 1 {
			close(isPolling)
		}
		return nil
	}
	poll := f.startServer().openConnection()
	poll.sendHeader("GET", "/v1/events?wait_seconds=60", 0)
	<-isPolling
	f.sendRequest("GET", "/v1/events?wait_seconds=1", "", nil).requireProblem(429, problem.Overloaded)
	f.sendRequest("GET", "/v1/events", "", nil).requireStatus(200)
	f.createEnvelope()

	ctx, cancel := context.WithTimeout(t.Context(), testDeadline)
	defer cancel()
	require.NoError(t, f.server.http.Shutdown(ctx))
	poll.receiveResponse().requireStatus(200)
}

// Stored steps contain this digest. If this test fails, change the code, not the constant.
func TestFingerprintOfOptionsIsStable(t *testing.T) {
	for _, expiresAt := range []string{"2030-01-31T17:00:00Z", "2030-01-31T18:00:00.000+01:00"} {
		request, err := parseCreate([]byte(`{"external_id":"x","seal_mode":"manual","expires_at":"` + expiresAt + `",` + createJSON[1:]))
		require.NoError(t, err)
		require.Equal(t, "6efb2f70a5ececcae6be34657c727a62", hex.EncodeToString(request.Fingerprint))
	}
}
