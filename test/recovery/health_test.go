package recovery

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthAnswersWhileTheStartIsBlocked(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("kill a1")
	// Opening a FIFO blocks, as a read of a slow disk does.
	path := filepath.Join(f.GetNode("a1").DataDirectory, "inventory")
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	f.InjectFaults("start a1")
	defer f.InjectFaults("kill a1")
	for path, expectedStatus := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable, "/v1/envelopes": http.StatusServiceUnavailable} {
		f.WaitUntil("a1 answers "+path, func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetNode("a1").URL+path, nil)
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return err
			}
			require.Equal(t, expectedStatus, response.StatusCode, path)
			return response.Body.Close()
		})
	}
}
