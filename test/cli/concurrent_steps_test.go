package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

// withProxy returns a workspace whose requests reach a node after onRequest has returned.
func (w *workspace) withProxy(onRequest func(*http.Request)) *workspace {
	target, err := url.Parse(w.cluster.File.Nodes[0].URL)
	require.NoError(w.t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		onRequest(request.In)
		request.SetURL(target)
	}})
	w.t.Cleanup(proxy.Close)
	return w.withEnvironment("SERAFIN_URL="+proxy.URL, "SERAFIN_TOKEN="+w.cluster.File.Tokens[testcluster.Tenant])
}

// withConcurrentCommand returns a workspace whose first POST waits for the command with arguments.
func (w *workspace) withConcurrentCommand(arguments ...string) *workspace {
	runOnce := sync.OnceValue(w.newCommand(arguments...).Run)
	return w.withProxy(func(request *http.Request) {
		if request.Method == http.MethodPost {
			assert.NoError(w.t, runOnce())
		}
	})
}

func checkActionByAddress(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster)
	id := w.sendEnvelope()
	w.withConcurrentCommand("reassign", id, "p1", "bob@example.com").requireFailure("no party has the address", "sign", id, "ada@example.com")
	require.Equal(t, "pending", w.getParty(id, 0)["status"])
	for _, party := range []string{"p1", "bob@example.com"} { // The repeated action had no expected_version.
		require.EqualValues(t, 3, w.runJSON("view", id, party, "--idempotency-key", "view")["version"])
	}

	w.writeFile("signature.png", "Bob")
	for _, runner := range []*workspace{w.withConcurrentCommand("view", id, "p1"), w} {
		require.EqualValues(t, 5, runner.runJSON("sign", id, "bob@example.com", "--file", "signature.png", "--idempotency-key", "sign")["version"])
	}
	w.requireFailure("idempotency_key_reused", "sign", id, "bob@example.com", "--idempotency-key", "sign")
}

func checkPurgeOfOpenEnvelope(t *testing.T, cluster *testcluster.Cluster) {
	w := newWorkspace(t, cluster)
	proxied := w.withProxy(func(request *http.Request) { assert.NotEqual(t, http.MethodDelete, request.Method) })
	proxied.requireFailure("invalid_transition", "purge", w.sendEnvelope(), "--confirm-data-loss")
}
