package operator_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

// The states of the fake nodes behind HAProxy.
const (
	nodeReady int32 = iota
	nodeUnready
	nodePaused
)

// startHAProxyWithFakeNodes returns a client once HAProxy forwards requests. All nodes have the given state, and pass creates to handleCreate.
func startHAProxyWithFakeNodes(t *testing.T, state *atomic.Int32, handleCreate http.HandlerFunc) *client.Client {
	t.Parallel()
	program := prerequisite.FindTool(t, "haproxy", "/usr/sbin/haproxy")
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch _, _ = io.Copy(io.Discard, request.Body); {
		case request.Method == http.MethodPost:
			handleCreate(writer, request)
		case state.Load() == nodePaused:
			<-request.Context().Done()
		case state.Load() == nodeUnready && request.URL.Path == "/readyz":
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			fmt.Fprint(writer, "{}")
		}
	}))
	t.Cleanup(server.Close)
	urlsByName := map[string]string{}
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3"} {
		urlsByName[name] = server.URL
	}
	balanced := startHAProxyForURLs(t, program, urlsByName, "")
	_, err := balanced.GetStatus(t.Context(), "a")
	require.NoError(t, err)
	return balanced
}

const (
	fakeReceipt = `{"envelope_id":"e1","version":1}`
	// checkPeriod exceeds the interval and the timeout of HAProxy's checks.
	checkPeriod = 2 * time.Second
)

func TestHAProxyClosesTheRequestOfAPausedNodeAndMarksItsRepeat(t *testing.T) {
	var state, attemptCount atomic.Int32
	var repeatHeader atomic.Pointer[http.Header]
	balanced := startHAProxyWithFakeNodes(t, &state, func(writer http.ResponseWriter, request *http.Request) {
		if attemptCount.Add(1) > 1 {
			repeatHeader.Store(&request.Header)
			fmt.Fprint(writer, fakeReceipt)
			return
		}
		state.Store(nodePaused)
		<-request.Context().Done()
		state.Store(nodeReady)
	})
	// The client's own timeout for this body is longer than that of the test.
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout/4)
	defer cancel()
	_, err := balanced.CreateEnvelope(ctx, client.CreateRequest{Documents: []client.File{client.NewFile("scan.pdf", make([]byte, 4<<20))}})
	require.NoError(t, err)
	require.Equal(t, "a,b;true", repeatHeader.Load().Get("Serafin-Tried-Site"))
	require.NotEmpty(t, repeatHeader.Load().Get("Forwarded"))
}

func TestHAProxyServesThroughUnreadyNodes(t *testing.T) {
	var state, attemptCount atomic.Int32
	balanced := startHAProxyWithFakeNodes(t, &state, func(writer http.ResponseWriter, _ *http.Request) {
		if attemptCount.Add(1); state.CompareAndSwap(nodeReady, nodeUnready) {
			time.Sleep(checkPeriod)
		}
		fmt.Fprint(writer, fakeReceipt)
	})
	for expectedCount := int32(1); expectedCount <= 2; expectedCount++ {
		_, err := balanced.CreateEnvelope(t.Context(), client.CreateRequest{})
		require.NoError(t, err)
		require.Equal(t, expectedCount, attemptCount.Load(), "a node that fails /readyz must finish its requests")
	}
}

func TestHAProxyPassesTheLongestCursorOfTheDefaultShardCount(t *testing.T) {
	t.Parallel()
	const defaultShardCount = 256
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(server.Close)
	urlsByName := map[string]string{}
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3"} {
		urlsByName[name] = server.URL
	}
	transport := startHAProxyProcess(t, prerequisite.FindTool(t, "haproxy", "/usr/sbin/haproxy"), urlsByName)
	url := "http://haproxy/v1/events?cursor=" + strings.Repeat("A", defaultShardCount*storeapi.MaxFeedCursorLengthPerShard)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	var status int
	require.Eventually(t, func() bool {
		if response, err := transport.RoundTrip(request); err == nil {
			status, _ = response.StatusCode, response.Body.Close()
		}
		return status != 0 && status != http.StatusServiceUnavailable
	}, testcluster.Timeout, 20*time.Millisecond)
	require.Equal(t, http.StatusOK, status)
}
