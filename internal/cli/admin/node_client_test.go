package admin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/membership/nodeapi"
)

func TestLaterFailureDoesNotHideUnknownOutcome(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(writer, `{"retryable":true,"reason":%q}`, request.URL.Path[1:])
	}))
	defer node.Close()
	client, err := NewNodeClient(&clusterfile.File{})
	require.NoError(t, err)
	var reportedErr error
	for _, path := range []string{"/timeout", "/outcome_unknown", "/no_quorum"} {
		_, err := clusterclient.CallNode[nodeapi.SiteNodes](t.Context(), client.admin, node.URL, path, struct{}{})
		reportedErr = chooseReportedError(reportedErr, err)
	}
	require.ErrorIs(t, reportedErr, clusterclient.ErrOutcomeUnknown)
}

func TestNodeCommandWaitsForOnlyOneOfManySilentNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 15
		cluster := &clusterfile.File{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			clientConnection, serverConnection := net.Pipe()
			go func() {
				defer serverConnection.Close()
				const response = "HTTP/1.1 %d Status\r\nContent-Length: 2\r\n\r\n{}"
				// Node a1 is starting, and answers sooner than the last node.
				switch request, err := http.ReadRequest(bufio.NewReader(serverConnection)); {
				case err != nil:
				case address == "a1:80" && request.URL.Path == "/healthz":
					fmt.Fprintf(serverConnection, response, http.StatusOK)
				case address == "a1:80":
					fmt.Fprintf(serverConnection, response, http.StatusServiceUnavailable)
				case address == fmt.Sprintf("a%d:80", nodeCount):
					time.Sleep(20 * time.Millisecond)
					fmt.Fprintf(serverConnection, response, http.StatusOK)
				}
				_, _ = io.Copy(io.Discard, serverConnection) // It ends when the client closes the connection.
			}()
			return clientConnection, nil
		}}
		for index := range nodeCount {
			cluster.Nodes = append(cluster.Nodes, clusterfile.Node{Site: "a", URL: fmt.Sprintf("http://a%d", index+1)})
		}
		client, err := NewNodeClient(cluster)
		require.NoError(t, err)
		startTime := time.Now()
		_, err = client.ListNodes(t.Context(), ids.SiteA)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}
