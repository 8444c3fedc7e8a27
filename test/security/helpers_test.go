// Package security_test checks credentials, tenant isolation and malformed peer messages on clusters of real processes.
package security_test

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/net/tcpsocket"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/test/testcluster"
)

const shardCount = 4

func TestMain(m *testing.M) { testcluster.Main(m) }

func startCluster(t *testing.T) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{ShardCount: shardCount})
}

type request struct{ method, path, key, body string }

type response struct {
	status int
	header http.Header
	body   string
}

// endpoint is a node's API with an Authorization header, which may be empty.
type endpoint struct{ url, authorization string }

func newEndpoint(cluster *testcluster.Cluster, node, token string) endpoint {
	return endpoint{cluster.GetNode(node).URL, "Bearer " + token}
}

// sendRequest repeats r while the answer is 503. The result has no Date header.
func (e endpoint) sendRequest(t *testing.T, r request) response {
	t.Helper()
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(50 * time.Millisecond) {
		sent, err := http.NewRequestWithContext(t.Context(), r.method, e.url+r.path, strings.NewReader(r.body))
		require.NoError(t, err)
		for name, value := range map[string]string{"Authorization": e.authorization, "Idempotency-Key": r.key, "Content-Type": "application/json"} {
			if value != "" {
				sent.Header.Set(name, value)
			}
		}
		received, err := (&http.Client{Timeout: testcluster.Timeout}).Do(sent)
		require.NoError(t, err)
		body, err := io.ReadAll(received.Body)
		require.NoError(t, err)
		require.NoError(t, received.Body.Close())
		if received.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			for _, name := range []string{"Date", "Server-Timing", "X-Request-Id"} { // These differ between any two answers.
				received.Header.Del(name)
			}
			return response{received.StatusCode, received.Header, string(body)}
		}
	}
}

// loadProcess returns the configuration of a process, changed so that the test can run a second transport with it.
func loadProcess(t *testing.T, cluster *testcluster.Cluster, name string) *config.Process {
	process, err := config.LoadProcess(filepath.Join(cluster.Directory, "config", name))
	require.NoError(t, err)
	process.PeerListenAddress = "127.0.0.1:0"
	return process
}

func startTransport(t *testing.T, process *config.Process) *transport.Transport {
	network, err := process.StartTransport(tcpsocket.System, process.FindNode)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return network
}

// checkReachable returns nil if target has read a request, and refused it because no package uses method 0.
func checkReachable(t *testing.T, network *transport.Transport, target ids.NodeID) error {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	_, err := network.Call(ctx, target, transport.ChannelRequest, 0)
	require.Error(t, err)
	if strings.Contains(err.Error(), "no handler") {
		return nil
	}
	return err
}
