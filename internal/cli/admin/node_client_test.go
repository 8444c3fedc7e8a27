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
		const silentCount = 13
		cluster := &clusterfile.File{DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			clientConnection, serverConnection := net.Pipe()
			go func() {
				defer serverConnection.Close()
				if _, err := http.ReadRequest(bufio.NewReader(serverConnection)); err == nil && address == fmt.Sprintf("a%d:80", silentCount+1) {
					fmt.Fprint(serverConnection, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
				}
				_, _ = io.Copy(io.Discard, serverConnection) // It ends when the client closes the connection.
			}()
			return clientConnection, nil
		}}
		for index := range silentCount + 1 {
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
