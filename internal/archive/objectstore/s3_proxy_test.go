package objectstore_test

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/atomicfile"
)

// openThroughProxy returns a store behind a proxy that ends TLS. intercept returns true if it has answered the request.
func openThroughProxy(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) objectstore.Store {
	server := objectstoretest.StartS3(t)
	var credentials objectstore.Credentials
	encoded, err := os.ReadFile(server.CredentialsFile)
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &credentials)))
	endpoint, err := url.Parse(credentials.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(endpoint)
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	credentials.Endpoint, credentials.CAFile = proxy.URL, filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(credentials.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	require.NoError(t, atomicfile.WriteJSON(server.CredentialsFile, credentials, atomicfile.NoSync))
	return openStore(t, server.Location, server.CredentialsFile)
}

func TestS3RefusesUploadThatChangesInTransit(t *testing.T) {
	var changesUploads atomic.Bool
	store := openThroughProxy(t, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodPut && changesUploads.Load() {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(bytes.ToUpper(body)))
		}
		return false
	})
	require.NoError(t, putText(t.Context(), store, "bundle", "first"))
	changesUploads.Store(true)
	require.ErrorContains(t, putText(t.Context(), store, "bundle", "second"), "Content-Md5")
	require.ErrorContains(t, store.Put(t.Context(), "bundle", 5, io.MultiReader(strings.NewReader("third"))), "Content-Md5")
	content, err := objectstore.ReadAll(t.Context(), store, "bundle", 100)
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
}

func TestErrorPageOfProxyProvesNoAbsence(t *testing.T) {
	pages := map[string]string{"empty": "", "text": "no route\n", "html": "<html><body>404 Not Found</body></html>"}
	store := openThroughProxy(t, func(writer http.ResponseWriter, request *http.Request) bool {
		page, isFound := pages[filepath.Base(request.URL.Path)]
		if isFound {
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, page)
		}
		return isFound
	})
	for key := range pages {
		_, err := store.Get(t.Context(), key, 0, objectstore.ToEnd)
		require.NotErrorIs(t, err, objectstore.ErrNotFound, key)
		require.ErrorContains(t, err, "404", key)
	}
	_, err := store.Get(t.Context(), "missing", 0, objectstore.ToEnd)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}
