package clusterclient

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// silentTransport answers only the requests to respondingHost.
type silentTransport struct {
	respondingHost string
	writeCount     atomic.Int32
}

func (s *silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost {
		s.writeCount.Add(1)
	}
	if request.URL.Host == s.respondingHost {
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestCallAnyNodeWaitsForSilentNodesConcurrently(t *testing.T) {
	var baseURLs []string
	for index := range 40 {
		baseURLs = append(baseURLs, fmt.Sprintf("http://a%d", index+1))
	}
	for name, testCase := range map[string]struct {
		body               any
		respondingHost     string
		expectedWriteCount int32
	}{
		"read, silent site": {nil, "", 0}, "read, last node responds": {nil, "a40", 0},
		"write, silent site": {struct{}{}, "", 1}, "write, last node responds": {struct{}{}, "a40", 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport, startTime := &silentTransport{respondingHost: testCase.respondingHost}, time.Now()
				client := &AdminClient{http: &http.Client{Transport: transport, Timeout: requestTimeout}}
				_, err := CallAnyNode[struct{}](t.Context(), client, baseURLs, "/", testCase.body)
				require.Equal(t, testCase.respondingHost != "", err == nil, "error: %v", err)
				require.LessOrEqual(t, time.Since(startTime), hedgeDelay+requestTimeout)
				require.Equal(t, testCase.expectedWriteCount, transport.writeCount.Load())
			})
		})
	}
}
