package client

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/commanddeadline"
)

func TestLaterAttemptDoesNotHideUnknownOutcomeOfCommand(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, _ *http.Request) {
		switch attemptCount.Add(1) {
		case 1:
			writer.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(writer, `{"code":"unavailable","retryable":true,"reason":"outcome_unknown"}`)
			return
		case 3:
			cancel()
		}
		writeProblem(writer, http.StatusServiceUnavailable, CodeUnavailable)
	})
	var problem *Problem
	require.ErrorAs(t, newTestClient(t, Options{}, []string{a1.URL}).SetSiteMode(ctx, "a", ModeDraining), &problem)
	require.Equal(t, reasonOutcomeUnknown, problem.Reason)
}

func TestRefusalAfterTheDeadlineRequestIsDefinite(t *testing.T) {
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get(commanddeadline.HeaderName) == commanddeadline.RequestValue {
			writer.Header().Set(commanddeadline.HeaderName, "2030-01-01T00:00:00Z")
			return
		}
		writeProblem(writer, http.StatusConflict, CodeInvalidTransition)
	})
	err := newTestClient(t, Options{}, []string{a1.URL}).SetSiteMode(t.Context(), "a", ModeDraining)
	require.True(t, HasCode(err, CodeInvalidTransition), err)
	require.NotErrorAs(t, err, new(*WriteError))
}
