package operator_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestCommandsUseHTTPProxy(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(writer, `{"detail":"proxied: %t"}`, request.URL.IsAbs())
	}))
	defer proxy.Close()
	// Go never proxies "localhost" or a loopback address, but does proxy this spelling. Without the proxy, it names the same server.
	nodeURL := strings.Replace(proxy.URL, "127.0.0.1", "LOCALHOST", 1)
	proxied := command{environment: []string{"HTTP_PROXY=" + proxy.URL, "NO_PROXY=", "no_proxy=", "SERAFIN_TOKEN=t", "SERAFIN_OPERATOR_TOKEN=t"}}
	for _, name := range []string{"status", "list"} {
		_, err := proxied.tryProgram(t, testcluster.GetExecutable(t), name, "--url", nodeURL)
		require.ErrorContains(t, err, "proxied: true")
	}
}
