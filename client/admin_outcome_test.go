package client

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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
