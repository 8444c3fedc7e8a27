package client

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func serveConflict(_ int, writer http.ResponseWriter, _ *http.Request) {
	writeProblem(writer, http.StatusConflict, CodeInvalidTransition)
}

func hasUnknownOutcome(err error) bool {
	writeError, ok := errors.AsType[*WriteError](err)
	return ok && writeError.IsOutcomeUnknown
}

func TestRefusedPurgeReportsAnUnansweredAttempt(t *testing.T) {
	for name, first := range firstAttempts {
		api := newTestClient(t, Options{}, []string{startFailingNode(t, first.handle)}, []string{startNode(t, serveConflict).URL})
		err := api.PurgeEnvelope(t.Context(), "e1")
		require.True(t, HasCode(err, CodeInvalidTransition), err)
		require.Equal(t, first.isUnknown, hasUnknownOutcome(err), name)
	}
}

func TestRefusedAdminWriteReportsAnUnansweredAttempt(t *testing.T) {
	a1 := startNode(t, func(requestIndex int, writer http.ResponseWriter, request *http.Request) {
		if requestIndex == 0 {
			panic(http.ErrAbortHandler)
		}
		serveConflict(requestIndex, writer, request)
	})
	err := newTestClient(t, Options{}, []string{a1.URL}).send(t.Context(), &call{method: http.MethodPut, path: "/v1/admin/site/mode"})
	require.True(t, hasUnknownOutcome(err), err)
}

// net/http sends a request again within one RoundTrip if a reused connection fails.
func TestTransportReplayHasAnUnknownOutcome(t *testing.T) {
	a1 := startNode(t, func(requestIndex int, writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch requestIndex {
		case 0:
			serveReceipt(requestIndex, writer, request)
		case 1:
			panic(http.ErrAbortHandler)
		default:
			writeProblem(writer, http.StatusTooManyRequests, CodeOverloaded)
		}
	})
	b1 := startNode(t, serveReceipt)
	api := newTestClient(t, Options{DisableRetries: true}, []string{a1.URL}, []string{b1.URL})
	createEnvelope := func(site, key string) error {
		restricted, err := api.RestrictToSite(site)
		require.NoError(t, err)
		_, err = restricted.CreateEnvelope(t.Context(), CreateRequest{IdempotencyKey: key})
		return err
	}
	require.NoError(t, createEnvelope("a", "first"))
	require.True(t, hasUnknownOutcome(createEnvelope("a", "second")))
	require.NoError(t, createEnvelope("b", "second"))
	require.Equal(t, "true", b1.getRequests()[0].Header.Get(otherSiteHeaderName))
}
