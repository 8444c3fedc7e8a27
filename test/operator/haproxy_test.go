package operator_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

// startHAProxy runs the example configuration on a Unix socket, without TLS, which a local cluster lacks. It returns a client.
func (f *fixture) startHAProxy(program string) *client.Client {
	urlsByName := map[string]string{}
	for _, node := range f.File.Nodes {
		urlsByName[node.Name] = node.URL
	}
	return startHAProxyForURLs(f.t, program, urlsByName, f.File.Tokens[testcluster.Tenant])
}

func startHAProxyForURLs(t *testing.T, program string, urlsByName map[string]string, token string) *client.Client {
	balanced, err := client.New(client.Options{
		Token: token, Sites: []client.Site{{Name: "a", URLs: []string{"http://haproxy"}}}, Transport: startHAProxyProcess(t, program, urlsByName),
	})
	require.NoError(t, err)
	return balanced
}

// startHAProxyProcess returns a transport that sends every request to the process.
func startHAProxyProcess(t *testing.T, program string, urlsByName map[string]string) *http.Transport {
	directory, err := os.MkdirTemp("", "haproxy") // The path of a socket must be short.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	socketPath, configurationPath := filepath.Join(directory, "api.sock"), filepath.Join(directory, "haproxy.cfg")
	replacements := []string{":443 ssl crt public.pem", socketPath, " ssl verify required ca-file ca.pem", ""}
	for name, url := range urlsByName {
		replacements = append(replacements, fmt.Sprintf("10.0.%d.%s:7100", name[0]-'a'+1, name[1:]), strings.TrimPrefix(url, "http://"))
	}
	configuration := strings.NewReplacer(replacements...).Replace(readFile(t, repositoryRoot, "deploy/haproxy/haproxy.cfg"))
	require.NotContains(t, configuration, " 10.0.", "an address of the example was not replaced")
	require.NoError(t, os.WriteFile(configurationPath, []byte(configuration), 0o600))
	process := exec.CommandContext(t.Context(), program, "-db", "-n", "200", "-f", configurationPath)
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}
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

func TestHAProxyAvoidsDegradedNodeAndFailsOverToTheOtherSite(t *testing.T) {
	t.Parallel()
	program := prerequisite.FindTool(t, "haproxy", "/usr/sbin/haproxy")
	f := startFixture(t, testcluster.Options{})
	balanced := f.startHAProxy(program)
	f.waitForServingNodes(balanced, "a1", "a2", "a3")
	require.Equal(t, client.StatusCompleted, completeEnvelope(t, balanced).Status)
	f.ApplyFaults("cut a1 b")
	f.waitForServingNodes(balanced, "a2", "a3")
	f.ApplyFaults("heal")
	f.waitForServingNodes(balanced, "a1", "a2", "a3")
	f.WaitUntilHealthy()
	f.ApplyFaults("kill a")
	f.waitForServingNodes(balanced, "b1", "b2", "b3")
	require.Equal(t, client.StatusCompleted, completeEnvelope(t, balanced).Status)
}

func TestHAProxyAcceptsTheTLSSettings(t *testing.T) {
	program, directory, server := prerequisite.FindTool(t, "haproxy", "/usr/sbin/haproxy"), t.TempDir(), httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	for name, content := range map[string]string{
		"ca.pem":      certificate,
		"public.pem":  certificate + string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
		"haproxy.cfg": strings.ReplaceAll(readFile(t, repositoryRoot, "deploy/haproxy/haproxy.cfg"), "/etc/haproxy", directory),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	// With -c, HAProxy loads the files and exits. It neither listens nor connects.
	command{}.runProgram(t, program, "-c", "-f", filepath.Join(directory, "haproxy.cfg"))
}
