package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/problem"
)

func TestOnlyAnUnavailableFileLetsPurgeSkipItsRead(t *testing.T) {
	for reason, expectsPurge := range map[problem.Reason]bool{problem.ReasonFileUnavailable: true, problem.ReasonNoQuorum: false} {
		var isPurged atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodDelete {
				isPurged.Store(true)
				response.WriteHeader(http.StatusNoContent)
				return
			}
			response.Header().Set("Content-Type", "application/problem+json")
			response.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(response, `{"status": 503, "code": "unavailable", "retryable": true, "reason": %q}`, reason)
		}))
		t.Cleanup(server.Close)
		api, err := client.New(client.Options{Token: "token", RetryTimeout: time.Millisecond, Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
		require.NoError(t, err)
		err = Session{NewPrinter(io.Discard, io.Discard, true), api}.PurgeEnvelopes(t.Context(), []string{"e1"})
		require.Equal(t, expectsPurge, err == nil, "reason %s gives %v", reason, err)
		require.Equal(t, expectsPurge, isPurged.Load(), reason)
	}
}
