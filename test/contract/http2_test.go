package contract_test

import (
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// getCertificateSource returns a closed server, which has a certificate for 127.0.0.1.
var getCertificateSource = sync.OnceValue(func() *httptest.Server {
	source := httptest.NewTLSServer(nil)
	source.Close()
	return source
})

// getHTTP2Client returns a client that cannot fall back to HTTP/1.1.
var getHTTP2Client = sync.OnceValue(func() *http.Client {
	transport := getCertificateSource().Client().Transport.(*http.Transport).Clone()
	transport.Protocols, transport.DisableCompression = new(http.Protocols), true
	transport.Protocols.SetHTTP2(true)
	client := *httpClient
	client.Transport = transport
	return &client
})

// enableTLS restarts the nodes with TLS, which HTTP/2 needs.
func (c *cluster) enableTLS(t *testing.T) {
	source := getCertificateSource()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	c.applyFaults(t, "stop a", "stop b")
	for _, node := range c.file.Nodes {
		directory := filepath.Join(c.directory, "config", node.Name)
		content, err := os.ReadFile(filepath.Join(directory, "process.json"))
		require.NoError(t, err)
		var settings map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(content, &settings))
		// A node serves TLS unless its host is "localhost" or a loopback address, so this spelling gives TLS on loopback.
		settings["api_listen_address"] = encodeJSON(`"` + strings.Replace(node.URL, "http://127.0.0.1", "LOCALHOST", 1) + `"`)
		for name, content := range map[string][]byte{
			"process.json": encodeJSON(settings),
			"api.pem":      pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}),
			"api-key.pem":  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
	}
	c.applyFaults(t, "start a", "start b")
	c.file = c.readFile(t)
	for index := range c.file.Nodes {
		c.file.Nodes[index].URL = strings.Replace(c.file.Nodes[index].URL, "http:", "https:", 1)
	}
	c.waitUntilHealthy(t)
	for _, node := range c.getEndpoints() {
		node.send(t, newGet("/readyz")).requireJSON(t, http.StatusOK)
	}
}

func TestAPIOverHTTP2(t *testing.T) {
	c := startCluster(t, t.TempDir(), "--base-port", "0", "--rtt", "4ms")
	c.enableTLS(t)
	answer, err := c.getEndpoint("a1").openResponse(newGet("/healthz"))
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	require.Equal(t, 2, answer.ProtoMajor)
	c.runAPITests(t)
}
