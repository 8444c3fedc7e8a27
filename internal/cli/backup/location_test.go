package backup

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/atomicfile"
)

func TestFailedInitCanBeRepeated(t *testing.T) {
	server := objectstoretest.StartS3(t)
	var credentials objectstore.Credentials
	encoded, err := os.ReadFile(server.CredentialsFile)
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &credentials)))
	endpoint, err := url.Parse(credentials.Endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(endpoint)
	var failsUploads, appliesUploads atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut || !failsUploads.Load() {
			forwarder.ServeHTTP(writer, request)
			return
		}
		if appliesUploads.Load() {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
		}
		writer.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	credentials.Endpoint = proxy.URL
	require.NoError(t, atomicfile.WriteJSON(server.CredentialsFile, credentials, atomicfile.NoSync))

	for name, isApplied := range map[string]bool{"applied": true, "dropped": false} {
		location := Location{URL: server.Location + "/" + name, CredentialsPath: server.CredentialsFile, KeyPath: filepath.Join(t.TempDir(), "backup.key")}
		failsUploads.Store(true)
		appliesUploads.Store(isApplied)
		err := location.CreateRepository(t.Context())
		require.True(t, objectstore.IsTransient(err), "the error is %v", err)
		require.NoFileExists(t, location.KeyPath)
		failsUploads.Store(false)
		require.NoError(t, location.CreateRepository(t.Context()), name)
		require.NoFileExists(t, location.KeyPath+".pending")
		_, err = location.OpenRepository(t.Context())
		require.NoError(t, err, name)

		location.KeyPath += ".other"
		require.ErrorContains(t, location.CreateRepository(t.Context()), "is not empty", name)
	}
}
