package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func TestUploadAfterAVersionConflictNamesItsEnvelope(t *testing.T) {
	const envelopeID = "abace51034b7b02bec02ce5b30000f859"
	hints := make(chan string, 1)
	routes := http.NewServeMux()
	routes.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("PUT /v1/files/", func(response http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		hints <- request.URL.Query().Get("envelope")
		fmt.Fprintf(response, `{"sha256": "%x", "size": %d, "durability": "single_site"}`, sha256.Sum256(content), len(content))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	api, err := client.New(client.Options{Token: "token", Sites: []client.Site{{Name: "a", URLs: []string{server.URL}}}})
	require.NoError(t, err)
	session := Session{NewPrinter(io.Discard, io.Discard, false), api}
	files := []client.File{client.NewFile("lease.pdf", []byte("signed"))}
	require.NoError(t, session.uploadInlineFiles(t.Context(), envelopeID, files))
	require.Equal(t, envelopeID, <-hints)
	require.Nil(t, files[0].Content, "an inline file would lie between the next read and its action")
}
