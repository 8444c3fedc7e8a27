package operator_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

// startHAProxy runs the example configuration on a Unix socket, without TLS, which a local cluster lacks. It returns a client.
func (f *fixture) startHAProxy(program string) *client.Client {
	directory, err := os.MkdirTemp("", "haproxy") // The path of a socket must be short.
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, os.RemoveAll(directory)) })
	socketPath, configurationPath := filepath.Join(directory, "api.sock"), filepath.Join(directory, "haproxy.cfg")
	replacements := []string{":443 ssl crt public.pem", socketPath, " ssl verify required ca-file ca.pem", ""}
	for _, node := range f.File.Nodes {
		replacements = append(replacements, fmt.Sprintf("10.0.%d.%s:7100", node.Name[0]-'a'+1, node.Name[1:]), strings.TrimPrefix(node.URL, "http://"))
	}
	configuration := strings.NewReplacer(replacements...).Replace(readFile(f.t, repositoryRoot, "deploy/haproxy/haproxy.cfg"))
	require.NoError(f.t, os.WriteFile(configurationPath, []byte(configuration), 0o600))
	process := exec.CommandContext(f.t.Context(), program, "-db", "-n", "200", "-f", configurationPath)
	process.Stderr = f.t.Output()
	require.NoError(f.t, process.Start())
	f.t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	balanced, err := client.New(client.Options{
		Token: f.File.Tokens[testcluster.Tenant], Sites: []client.Site{{Name: "a", URLs: []string{"http://haproxy"}}},
		Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketPath)
		}},
	})
	require.NoError(f.t, err)
	return balanced
}

// waitForServingNodes waits until a series of requests reaches all of expected and no other node.
func (f *fixture) waitForServingNodes(api *client.Client, expected ...string) {
	f.t.Helper()
	const requestCount = 20
	f.WaitUntil(fmt.Sprint("requests reach ", expected), func() error {
		var nodes []string
		for range requestCount {
			status, err := api.GetStatus(f.t.Context(), "a")
			if err != nil {
				return err
			}
			if nodes = append(nodes, status.Node); !slices.Contains(expected, status.Node) {
				break
			}
		}
		if nodes = slices.Compact(slices.Sorted(slices.Values(nodes))); !slices.Equal(nodes, expected) {
			return fmt.Errorf("they reach %v", nodes)
		}
		return nil
	})
}

// waitForText repeats getText until its result contains expected.
func (f *fixture) waitForText(expected string, getText func() string) {
	f.t.Helper()
	f.WaitUntil("the output contains "+expected, func() error {
		if text := getText(); !strings.Contains(text, expected) {
			return fmt.Errorf("it is %.2000s", text)
		}
		return nil
	})
}

func TestHAProxyAndClientAvoidDegradedNode(t *testing.T) {
	t.Parallel()
	program := requireTool(t, "haproxy", "/usr/sbin/haproxy")
	f := startFixture(t, testcluster.Options{})
	balanced := f.startHAProxy(program)
	clients := []*client.Client{balanced, f.NewClient()}
	requireServingNodes := func(expected ...string) {
		for _, api := range clients {
			f.waitForServingNodes(api, expected...)
		}
	}
	requireServingNodes("a1", "a2", "a3")

	f.ApplyFaults("cut a1 b")
	f.WaitForStatus("a", "a1 is degraded", func(status client.SiteStatus) bool {
		return status.NodesDegraded == 1 && slices.Equal(status.DegradedNodes, []string{"a1"})
	})
	requireServingNodes("a2", "a3")
	f.waitForText("peer_unreachable", func() string {
		return f.sendRequest("a1", http.MethodGet, "/healthz", "", "").header.Get(client.DegradedHeaderName)
	})
	f.waitForText(`serafin_degraded{node="a1",site="a"} 1`, func() string {
		return f.sendRequest("a1", http.MethodGet, "/metrics", f.File.OperatorToken, "").body
	})
	f.waitForText("node_degraded: Degraded at site a: a1 (peer_unreachable)", func() string {
		return f.runSerafin("status", "--url", f.GetNode("b1").URL, "--token", f.File.OperatorToken)
	})

	f.ApplyFaults("heal")
	requireServingNodes("a1", "a2", "a3")
	f.ApplyFaults("kill a")
	f.waitForServingNodes(balanced, "b1", "b2", "b3")
}
