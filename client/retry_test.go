package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startPausableNode returns a node that accepts connections, but answers nothing while isPaused is set.
func startPausableNode(t *testing.T, isPaused *atomic.Bool, apiRequestCount *atomic.Int64) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" {
			apiRequestCount.Add(1)
		}
		if isPaused.Load() {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
			return
		}
		serveReceipt(0, writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestRetriesKeepTheIdempotencyKey(t *testing.T) {
	node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		switch index {
		case 0:
			writeProblem(writer, http.StatusTooManyRequests, CodeOverloaded)
		case 1:
			writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
		case 2:
			http.Error(writer, "<html>", http.StatusBadGateway)
		case 3:
			_, _ = io.WriteString(writer, `{"envelope_id":`)
			abortResponse(writer)
		default:
			serveReceipt(index, writer, request)
		}
	})
	api := newTestClient(t, Options{Token: "secret"}, []string{node.URL})

	receipt, err := api.ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)
	require.Equal(t, 2, receipt.Version)
	_, err = api.ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)

	requests := node.getRequests()
	require.Len(t, requests, 6)
	key := requests[0].Header.Get("Idempotency-Key")
	require.NotEmpty(t, key)
	for _, request := range requests[:5] {
		require.Equal(t, key, request.Header.Get("Idempotency-Key"))
		require.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
	}
	require.NotEqual(t, key, requests[5].Header.Get("Idempotency-Key"))
}

func TestDefiniteRefusalIsNotRetried(t *testing.T) {
	node := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writeProblem(writer, http.StatusConflict, CodeInvalidTransition)
	})
	_, err := newTestClient(t, Options{}, []string{node.URL}).ApplyAction(t.Context(), "e1", viewRequest)
	require.True(t, HasCode(err, CodeInvalidTransition), err)
	require.Len(t, node.getRequests(), 1)
}

func TestTruncatedRefusalIsRetried(t *testing.T) {
	node := startNode(t, func(requestIndex int, writer http.ResponseWriter, _ *http.Request) {
		if requestIndex == 0 {
			writer.Header().Set("Content-Length", "100")
			writer.WriteHeader(http.StatusGone)
			_, _ = writer.Write([]byte(`{"status":`))
			return
		}
		writeProblem(writer, http.StatusGone, CodePurged)
	})
	_, err := newTestClient(t, Options{}, []string{node.URL}).GetEnvelope(t.Context(), "e1")
	require.True(t, HasCode(err, CodePurged), err)
}

func TestRetriesEnd(t *testing.T) {
	node := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "2")
		writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
	})
	urls := []string{node.URL}

	_, err := newTestClient(t, Options{DisableRetries: true}, urls).ApplyAction(t.Context(), "e1", viewRequest)
	problem, _ := errors.AsType[*Problem](err)
	require.Equal(t, 2*time.Second, problem.RetryAfter)
	require.Len(t, node.getRequests(), 1)
	writeError, _ := errors.AsType[*WriteError](err)
	require.Equal(t, node.getRequests()[0].Header.Get("Idempotency-Key"), writeError.IdempotencyKey)

	_, err = newTestClient(t, Options{RetryTimeout: 50 * time.Millisecond}, urls).ApplyAction(t.Context(), "e1", viewRequest)
	require.ErrorContains(t, err, "retry timeout")
	require.True(t, HasCode(err, CodeUnavailable))

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = newTestClient(t, Options{}, urls).ApplyAction(ctx, "e1", viewRequest)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestBackoffLimit(t *testing.T) {
	unavailable := &Problem{Status: http.StatusServiceUnavailable, RetryAfter: 5 * time.Second}
	overloaded := &Problem{Status: http.StatusTooManyRequests, RetryAfter: 2 * time.Second}
	require.Equal(t, initialBackoff, computeBackoffLimit(unavailable, 0, 0))
	require.Equal(t, failoverBackoff, computeBackoffLimit(unavailable, 9, 2*time.Second))
	require.Equal(t, 5*time.Second, computeBackoffLimit(unavailable, 1000, time.Minute))
	require.Equal(t, 2*overloaded.RetryAfter, computeBackoffLimit(overloaded, 0, 0))
	require.Equal(t, 8*overloaded.RetryAfter, computeBackoffLimit(overloaded, 9, time.Second))
	require.Equal(t, defaultRetryAfter, computeBackoffLimit(&NetworkError{}, 1000, time.Minute))
}

func TestFailoverTriesNodesThenSites(t *testing.T) {
	refuse := func(_ int, writer http.ResponseWriter, _ *http.Request) {
		writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
	}
	a1, a2, b1 := startNode(t, refuse), startNode(t, refuse), startNode(t, serveReceipt)
	_, err := newTestClient(t, Options{}, []string{a1.URL, a2.URL}, []string{b1.URL}).ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)
	for _, node := range []*fakeNode{a1, a2, b1} {
		require.Len(t, node.getRequests(), 1)
	}
}

func TestBrokenNodeDoesNotMoveTrafficToTheOtherSite(t *testing.T) {
	broken := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer broken.Close()
	a2, b1 := startNode(t, serveReceipt), startNode(t, serveReceipt)
	api := newTestClient(t, Options{ProbeTimeout: time.Minute}, []string{broken.URL, a2.URL}, []string{b1.URL})
	for range 20 {
		_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
		require.NoError(t, err)
	}
	require.Empty(t, b1.getRequests())
}

func TestPausedSiteCostsOneAttemptAndIsUsedAgainAfterItResumes(t *testing.T) {
	t.Parallel()
	var isPaused atomic.Bool
	var requestCount atomic.Int64
	isPaused.Store(true)
	var pausedURLs []string
	for range 5 {
		pausedURLs = append(pausedURLs, startPausableNode(t, &isPaused, &requestCount))
	}
	api := newTestClient(t, Options{}, pausedURLs, []string{startNode(t, serveReceipt).URL})

	for range 10 {
		_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, requestCount.Load())

	isPaused.Store(false)
	require.Eventually(t, func() bool {
		_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
		return err == nil && requestCount.Load() > 1
	}, 20*time.Second, 20*time.Millisecond)
}

func TestProbeEndsEarlyOnceHalfOfTheSiteHasAnswered(t *testing.T) {
	t.Parallel()
	var isPaused atomic.Bool
	isPaused.Store(true)
	urls := []string{startPausableNode(t, &isPaused, new(atomic.Int64)), startNode(t, serveReceipt).URL, startNode(t, serveReceipt).URL}
	const probeTimeout = 6 * time.Second
	site, startTime := newTestClient(t, Options{ProbeTimeout: probeTimeout}, urls).sites[0], time.Now()
	<-site.startProbe()
	require.Less(t, time.Since(startTime), probeTimeout)
	for index, probed := range site.nodes {
		require.Equal(t, index == 0, probed.isSilent.Load())
	}
}

func TestSlowAnswerFromResponsiveNodeIsAwaited(t *testing.T) {
	t.Parallel()
	node := startNode(t, func(index int, writer http.ResponseWriter, request *http.Request) {
		time.Sleep(2 * (stallInterval + defaultProbeTimeout))
		serveReceipt(index, writer, request)
	})
	_, err := newTestClient(t, Options{DisableRetries: true}, []string{node.URL}).ApplyAction(t.Context(), "e1", viewRequest)
	require.NoError(t, err)
}

func TestIdleTimeoutEndsAttemptAtResponsiveNode(t *testing.T) {
	t.Parallel()
	api := newTestClient(t, Options{}, []string{startNode(t, serveReceipt).URL})
	ctx, cancel := context.WithCancelCause(t.Context())
	defer startWatchdog(api.sites[0].nodes[0], stallInterval, time.Millisecond, cancel).stop()
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), ErrStalled)
}

func TestMovingDownloadOutlastsUnansweredProbes(t *testing.T) {
	t.Parallel()
	content := make([]byte, 100)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			<-request.Context().Done()
			return
		}
		for index := range content {
			_, _ = writer.Write(content[index : index+1])
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(20 * time.Millisecond)
		}
	}))
	defer server.Close()
	api := newTestClient(t, Options{DisableRetries: true}, []string{server.URL})
	_, err := api.DownloadFile(t.Context(), NewFile("", content).SHA256, io.Discard)
	require.NoError(t, err)
}

func TestCallTriesAnUnreadySiteIfOnlyThatCanAnswer(t *testing.T) {
	t.Parallel()
	for _, reason := range []string{reasonKeyInDoubt, reasonHomeUnreachable} {
		drained := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/readyz" {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			serveReceipt(0, writer, request)
		}))
		t.Cleanup(drained.Close)
		refuse := newUnavailableHandler(reason, true)
		api := newTestClient(t, Options{}, []string{drained.URL}, []string{startNode(t, refuse).URL, startNode(t, refuse).URL})
		<-api.sites[0].startProbe()
		_, err := api.ApplyAction(t.Context(), "e1", viewRequest)
		require.NoError(t, err, reason)
	}
}

func TestAttemptRequestsALostRowBeforeTheRowsOfThePreviousAttempt(t *testing.T) {
	rows := newRowTracker(5)
	rows.markHandled(0)
	rows.markHandled(3)
	rows.markHandled(4)
	require.Equal(t, "1-2", rows.startAttempt())
	rows.unmarkHandled(0)
	rows.unmarkHandled(4)
	require.Equal(t, "0-2,4", rows.startAttempt())
}
