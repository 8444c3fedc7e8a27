package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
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
	return f.sendWithDelay(ctx, f.buildRequest(testRequest{method: http.MethodGet, path: f.createEnvelope(), headers: requestHeaders}), wait)
}

func (f *fixture) sendWithDelay(ctx context.Context, request *http.Request, wait func(context.Context) error) (status int, interimStatuses []int) {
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

func TestLongWaitOfAnyRequestIsNeverSilentFor4Seconds(t *testing.T) {
	const content = "content"
	filePath := fmt.Sprintf("/v1/files/%x", sha256.Sum256([]byte(content)))
	for _, request := range []testRequest{
		{method: http.MethodPost, path: "/v1/files", body: "other content"},
		{method: http.MethodGet, path: filePath},
		{method: http.MethodPost, path: "/v1/envelopes", body: createJSON},
		{method: http.MethodPost, path: "/v1/bulk-sends", body: newBulkJSON(`{"parties":[{"id":"p1"}]}`, 1)},
	} {
		t.Run(request.method+request.path, func(t *testing.T) {
			runWithFakeClock(t, func(t *testing.T, f *fixture) {
				f.limits.progressTimeout = defaultLimits.progressTimeout
				f.startPipeServer().sendRequest(http.MethodPut, filePath, content, nil).requireStatus(http.StatusCreated)
				status, interimStatuses := f.sendWithDelay(t.Context(), f.buildRequest(request), func(ctx context.Context) error { return sleepUntimed(ctx, 10*time.Second) })
				require.Contains(t, []int{http.StatusOK, http.StatusCreated}, status)
				require.Equal(t, []int{100, 100, 100}, interimStatuses)
			})
		})
	}
}

func TestSlowBodyGetsNoInterimResponse(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.limits.progressTimeout = defaultLimits.progressTimeout
		request := f.startPipeServer().buildRequest(testRequest{method: http.MethodPost, path: "/v1/files"})
		reader, writer := io.Pipe()
		request.Body, request.ContentLength = reader, -1
		go func() {
			defer writer.Close()
			for range 10 {
				time.Sleep(time.Second)
				_, _ = writer.Write([]byte("x")) // The status shows a failure.
			}
		}()
		status, interimStatuses := f.sendWithDelay(t.Context(), request, func(ctx context.Context) error { return sleepUntimed(ctx, 2*time.Second) })
		require.Equal(t, http.StatusCreated, status)
		require.Empty(t, interimStatuses)
	})
}

func TestLongUploadContinuesWhenItsClientHasGone(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		results := make(chan error, 1)
		request := f.startPipeServer().buildRequest(testRequest{method: http.MethodPost, path: "/v1/files", body: "content"})
		f.sendWithDelay(ctx, request, func(ctx context.Context) error {
			results <- sleepUntimed(ctx, time.Minute)
			return ctx.Err()
		})
		require.NoError(t, <-results)
	})
}

func TestLongCommandOfAnOperatorIsNeverSilentFor4Seconds(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, f *fixture) {
		f.limits.progressTimeout = defaultLimits.progressTimeout
		request := f.startPipeServer().buildRequest(testRequest{method: http.MethodGet, path: "/v1/status", headers: headers{"Authorization": "Bearer " + f.operatorToken}})
		status, interimStatuses := f.sendWithDelay(t.Context(), request, func(ctx context.Context) error { return sleepUntimed(ctx, 7*time.Second) })
		require.Equal(t, http.StatusOK, status)
		require.Equal(t, []int{100, 100}, interimStatuses)
	})
}
