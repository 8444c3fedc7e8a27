package clusterclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNetworkErrorDoesNotHideResponseOfStartingNode(t *testing.T) {
	starting := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(writer, `{"detail":"node a1 is starting","retryable":true}`)
	}))
	defer starting.Close()
	failing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failing.Close()
	_, err := GetFromAnyNode[struct{}](t.Context(), &AdminClient{http: starting.Client()}, []string{failing.URL, starting.URL, failing.URL}, "/")
	require.ErrorContains(t, err, "node a1 is starting")
	require.NotContains(t, err.Error(), "nodes answered")
}
