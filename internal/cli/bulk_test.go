package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

// sendOneRow runs a bulk send against a server that lists no envelope, and returns its notes.
func sendOneRow(t *testing.T, isListComplete bool, handleBulkSend http.HandlerFunc) (string, error) {
	routes := http.NewServeMux()
	routes.HandleFunc("POST /v1/bulk-sends", handleBulkSend)
	routes.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /v1/envelopes", func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `{"envelopes": [], "complete": %t}`, isListComplete)
	})
	routes.HandleFunc("/v1/files/", func(response http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		fmt.Fprintf(response, `{"sha256": "%x", "size": %d, "durability": "two_site"}`, sha256.Sum256(content), len(content))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	api, err := client.New(client.Options{Token: "token", Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
	require.NoError(t, err)
	// The default title has two Unicode forms, and so two candidate keys.
	path := filepath.Join(t.TempDir(), "résumé.txt")
	require.NoError(t, os.WriteFile(path, []byte("lease"), 0o600))
	options := BulkOptions{CSVPath: "-", Input: strings.NewReader("Email\nada@example.com\n")}
	options.DocumentPaths = []string{path}
	var notes strings.Builder
	err = Session{NewPrinter(io.Discard, &notes, false), api}.SendBulk(t.Context(), options)
	return notes.String(), err
}

func TestBulkSendSaysIfItCannotRuleOutAnEarlierRun(t *testing.T) {
	notes, err := sendOneRow(t, false, func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(response, `{"row": 0, "envelope_id": "e1", "version": 1, "status": "sent", "step_hash": "%064d", "durability": "single_site"}`+"\n", 0)
	})
	require.NoError(t, err)
	require.Contains(t, notes, "If these rows were sent before")
	require.Contains(t, notes, "two envelopes")
	require.Contains(t, notes, "sent before with the same arguments")
	require.Contains(t, notes, "its rows are sent again")
}

func TestBulkSendThatIsRefusedAfterAnUnansweredAttemptMayHaveBeenSent(t *testing.T) {
	var hasAttempt atomic.Bool
	_, err := sendOneRow(t, true, func(response http.ResponseWriter, _ *http.Request) {
		if !hasAttempt.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		response.WriteHeader(http.StatusUnprocessableEntity)
		fmt.Fprint(response, `{"status": 422, "code": "idempotency_key_reused"}`)
	})
	require.ErrorContains(t, err, "may have been sent")
	require.NotContains(t, err.Error(), "nothing was sent")
}
