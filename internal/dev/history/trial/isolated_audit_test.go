package trial

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

// startFakeSite always reports in_sync. Unless it holds file, a download fetches it or, if isPeerBlocked, gets 503.
func startFakeSite(t *testing.T, site string, file history.File, isHeldAtStart bool, isPeerBlocked *atomic.Bool) clusterfile.Node {
	var isFetched atomic.Bool
	mux := http.NewServeMux()
	for pattern, body := range map[string]any{
		"/v1/keys":       struct{}{},
		"/v1/status":     client.SiteStatus{Site: site, State: client.StateInSync},
		"PUT /v1/files/": client.FileReceipt{SHA256: file.Hash, Size: int64(file.Size), Durability: client.TwoSite},
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(body) })
	}
	mux.HandleFunc("GET /v1/files/", func(writer http.ResponseWriter, _ *http.Request) {
		if isFetched.CompareAndSwap(false, !isPeerBlocked.Load()); isHeldAtStart || isFetched.Load() {
			_, _ = writer.Write(file.GetContent())
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return clusterfile.Node{Name: site + "1", Site: site, URL: server.URL}
}

func TestAuditFindsAFileThatASiteInSyncLacks(t *testing.T) {
	for _, lackingSite := range []string{"a", "b", "none"} {
		t.Run(lackingSite, func(t *testing.T) {
			t.Parallel()
			var isPeerBlocked atomic.Bool
			file, cluster := history.NewFile(100), &clusterfile.File{Tokens: map[string]string{"tenant": "token"}}
			for _, site := range history.Sites {
				cluster.Nodes = append(cluster.Nodes, startFakeSite(t, site, file, site != lackingSite, &isPeerBlocked))
			}
			recorder, err := history.NewRecorder(t.Context(), cluster, time.Hour)
			require.NoError(t, err)
			defer recorder.Close()
			require.True(t, recorder.UploadFile(t.Context(), recorder.PickTarget("tenant", "a"), file).IsSuccess())
			setBlocked := func(isBlocked bool) func(string) error {
				return func(string) error {
					isPeerBlocked.Store(isBlocked)
					return nil
				}
			}

			isRecovered, err := auditIsolatedAndTogether(t.Context(), recorder, 10*time.Second, setBlocked(true), setBlocked(false))
			require.NoError(t, err)
			require.True(t, isRecovered)
			if failures := recorder.GetHistory().RecoveryErrors; lackingSite == "none" {
				require.Empty(t, failures)
			} else {
				require.Len(t, failures, 1)
				require.Contains(t, failures[0], "site "+lackingSite+" reported in_sync")
			}
		})
	}
}
