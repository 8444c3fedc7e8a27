package api

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/watchdog"
)

// readEnvelopeWithDelay returns the status, and the interim statuses before it, of a read for which the store runs wait.
func (f *fixture) readEnvelopeWithDelay(ctx context.Context, requestHeaders headers, wait func(context.Context) error) (status int, interimStatuses []int) {
	request := f.buildRequest(testRequest{method: http.MethodGet, path: f.createEnvelope(), headers: requestHeaders})
	f.store.intercept = wait
	response, err := f.client.Do(request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(code int, _ textproto.MIMEHeader) error {
			interimStatuses = append(interimStatuses, code)
			return nil
		},
	})))
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	return response.StatusCode, interimStatuses
}

func sleepUntimed(ctx context.Context, duration time.Duration) error {
	return watchdog.RunUntimed(ctx, func() error { return clock.Sleep(ctx, duration) })
}

func TestLongCheckOfARecordIsNeverSilentFor4Seconds(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.limits.progressTimeout = defaultLimits.progressTimeout
		status, interimStatuses := f.startPipeServer().readEnvelopeWithDelay(t.Context(), nil, func(ctx context.Context) error { return sleepUntimed(ctx, 10*time.Second) })
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, []int{100, 100, 100}, interimStatuses)
	})
}

func TestLongCheckOfARecordSendsInterimResponsesOverHTTP2(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startTLSServer()
	status, interimStatuses := f.readEnvelopeWithDelay(t.Context(), nil, func(ctx context.Context) error { return sleepUntimed(ctx, 2*interimInterval) })
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, interimStatuses, http.StatusContinue)
}

func TestReadThatTimesOutGetsNoInterimResponse(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.limits.progressTimeout = defaultLimits.progressTimeout
		status, interimStatuses := f.startPipeServer().readEnvelopeWithDelay(t.Context(), nil, func(ctx context.Context) error { return clock.Sleep(ctx, time.Minute) })
		require.Equal(t, http.StatusServiceUnavailable, status)
		require.Empty(t, interimStatuses)
	})
}

func TestLongCheckOfARecordEndsWhenItsClientHasGone(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		results := make(chan error, 1)
		f.startPipeServer().readEnvelopeWithDelay(ctx, nil, func(ctx context.Context) error {
			results <- sleepUntimed(ctx, time.Minute)
			return ctx.Err()
		})
		require.ErrorIs(t, <-results, context.Canceled)
	})
}

func TestFetchClientGetsEarlyHintsInsteadOfContinue(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.limits.progressTimeout = defaultLimits.progressTimeout
		status, interimStatuses := f.startPipeServer().readEnvelopeWithDelay(t.Context(), headers{"Sec-Fetch-Mode": "cors"},
			func(ctx context.Context) error { return sleepUntimed(ctx, 4*time.Second) })
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, []int{http.StatusEarlyHints}, interimStatuses)
	})
}
