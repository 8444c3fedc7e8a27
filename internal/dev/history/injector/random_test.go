package injector

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

func TestIsolatedFaultWaitsUntilTheSitesReachTheWitness(t *testing.T) {
	const maxRequestCount = 6
	for _, isWitnessReachable := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == maxRequestCount {
				cancel()
			}
			fmt.Fprintf(writer, `{"keys": [], "state": "in_sync", "witness_reachable": %t}`, isWitnessReachable)
		}))
		t.Cleanup(server.Close)
		recorder, err := history.NewRecorder(ctx, &clusterfile.File{
			Tokens: map[string]string{"demo": "token"},
			Nodes:  []clusterfile.Node{{Name: "a1", Site: "a", URL: server.URL}, {Name: "b1", Site: "b", URL: server.URL}},
		}, 0)
		require.NoError(t, err)
		t.Cleanup(recorder.Close)
		// The directory has no control socket, so an attempt to inject the fault returns an error.
		err = (&schedule{Injector: New(t.TempDir(), recorder), loadContext: ctx}).applyIsolated("a", newWipeEpisode("a"))
		require.Equal(t, isWitnessReachable, err != nil, "applyIsolated returned %v", err)
	}
}
