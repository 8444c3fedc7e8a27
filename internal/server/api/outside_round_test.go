package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func TestTokenThatAnOutsideRoundFindsExpiredGetsNoResult(t *testing.T) {
	f := newFixture(t)
	// The node's clock has stopped, and only a round reveals missedTime.
	var missedTime, foundTime atomic.Int64
	ended := make(chan struct{})
	close(ended)
	f.options.ConfirmState = func(context.Context) error { return nil }
	f.options.OutsideRounds = OutsideRoundOptions{
		RequestRound: func(func()) <-chan struct{} {
			foundTime.Store(missedTime.Load())
			return ended
		},
		JudgeDeadline: func(deadline time.Time) (bool, bool) {
			return time.Until(deadline) <= time.Duration(foundTime.Load()), false
		},
	}
	f.startServer()
	create := testRequest{method: http.MethodPost, path: envelopesPattern, body: createJSON}
	path := f.sendTestRequest(create).header.Get("Location")
	for _, test := range []struct {
		request        testRequest
		expectedStatus int
	}{
		{testRequest{method: http.MethodGet, path: path}, http.StatusUnauthorized},
		{testRequest{method: http.MethodGet, path: path[:len(path)-4] + "0000"}, http.StatusUnauthorized},
		{testRequest{method: http.MethodGet, path: documentPath}, http.StatusUnauthorized},
		{testRequest{method: http.MethodDelete, path: path}, http.StatusUnauthorized},
		{testRequest{method: http.MethodGet, path: envelopesPattern}, http.StatusUnauthorized},
		{testRequest{method: http.MethodGet, path: eventsPattern}, http.StatusUnauthorized},
		{testRequest{method: http.MethodPut, path: documentPath, body: documentContent}, http.StatusServiceUnavailable},
		{testRequest{method: http.MethodPost, path: path + "/actions", body: `{"type":"view","party_id":"p1"}`}, http.StatusServiceUnavailable},
		{create, http.StatusServiceUnavailable},
	} {
		missedTime.Store(0)
		foundTime.Store(0)
		require.NotEqual(t, test.expectedStatus, f.sendTestRequest(test.request).status, test.request)
		missedTime.Store(int64(2 * time.Hour))
		require.Equal(t, test.expectedStatus, f.sendTestRequest(test.request).status, test.request)
	}
}

func TestNoAnswerPrecedesTheOutsideRound(t *testing.T) {
	f := newFixture(t)
	f.limits.progressTimeout = 50 * time.Millisecond
	f.options.ConfirmState = func(context.Context) error { return nil }
	f.options.OutsideRounds.RequestRound = func(func()) <-chan struct{} { return make(chan struct{}) }
	f.options.OutsideRounds.JudgeDeadline = func(deadline time.Time) (bool, bool) { return time.Until(deadline) <= 0, false }
	f.startServer()
	for _, request := range []testRequest{
		{method: http.MethodGet, path: documentPath},
		{method: http.MethodGet, path: envelopesPattern},
		{method: http.MethodPost, path: envelopesPattern, body: createJSON},
		{method: http.MethodPost, path: bulkSendsPattern, body: bulkJSON},
	} {
		require.Equal(t, http.StatusServiceUnavailable, f.sendTestRequest(request).status, request)
	}
}

// A node that was restored with its memory would reuse the number of a released placement, and answer 204 without a hold.
func TestOnlyALocalReadWithALongLivedTokenPrecedesTheOutsideRound(t *testing.T) {
	f := newFixture(t)
	var hasRoundEnded atomic.Bool
	hasRoundEnded.Store(true)
	f.limits.progressTimeout = time.Second
	f.options.OutsideRounds = OutsideRoundOptions{
		RequestRound: func(func()) <-chan struct{} {
			if hasRoundEnded.Load() {
				return nil
			}
			return make(chan struct{})
		},
		JudgeDeadline: func(time.Time) (bool, bool) { return false, false },
	}
	f.startServer()
	path := f.sendRequest(http.MethodPost, envelopesPattern, createJSON, nil).header.Get("Location")
	hasRoundEnded.Store(false)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, documentPath, "", nil).status)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, path+"?consistency=session&min_version=1", "", nil).status)
	hold := f.sendRequest(http.MethodPut, path+"/holds/case", "", nil)
	require.Equal(t, http.StatusServiceUnavailable, hold.status)
	require.Contains(t, hold.body, "no process outside this site")
}

func TestTokenWhoseExpiryIsDisputedGetsNoFinalAnswer(t *testing.T) {
	f := newFixture(t)
	var disputedSpan atomic.Int64
	f.options.OutsideRounds = OutsideRoundOptions{
		RequestRound: func(func()) <-chan struct{} { return nil },
		JudgeDeadline: func(deadline time.Time) (bool, bool) {
			return false, time.Until(deadline) <= time.Duration(disputedSpan.Load())
		},
	}
	f.startServer()
	create := testRequest{method: http.MethodPost, path: envelopesPattern, body: createJSON}
	disputedSpan.Store(int64(2 * time.Hour))
	require.Equal(t, http.StatusServiceUnavailable, f.sendTestRequest(create).status)
	require.Empty(t, f.store.envelopes)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/v1/status", "", withToken(f.operatorToken)).status)
	disputedSpan.Store(int64(time.Minute))
	require.Equal(t, http.StatusCreated, f.sendTestRequest(create).status)
}

func TestNodeWithoutAQuorumGivesNoFinalAnswerForAKeyThatItMayHaveMissed(t *testing.T) {
	f, tokenOfMissedKey := newFixture(t), newFixture(t).tenantToken
	var hasQuorum atomic.Bool
	f.options.ConfirmState = func(context.Context) error {
		if hasQuorum.Load() {
			return nil
		}
		return problem.Unavailablef(problem.ReasonNoQuorum, "no quorum")
	}
	f.startServer()
	for _, path := range []string{envelopesPattern, "/v1/status", downloadPrefix + "link-of-a-missed-key/a.pdf"} {
		request := testRequest{method: http.MethodGet, path: path, headers: withToken(tokenOfMissedKey)}
		hasQuorum.Store(false)
		require.Equal(t, http.StatusServiceUnavailable, f.sendTestRequest(request).status, path)
		hasQuorum.Store(true)
		require.Equal(t, http.StatusUnauthorized, f.sendTestRequest(request).status, path)
	}
	hasQuorum.Store(false)
	require.Equal(t, http.StatusUnauthorized, f.sendTestRequest(testRequest{method: http.MethodGet, path: envelopesPattern, headers: withToken("malformed")}).status)
	require.Equal(t, http.StatusOK, f.sendTestRequest(testRequest{method: http.MethodGet, path: "/v1/status"}).status)
}

func (f *fixture) sendTestRequest(request testRequest) testResponse {
	return f.sendBuiltRequest(f.buildRequest(request))
}
