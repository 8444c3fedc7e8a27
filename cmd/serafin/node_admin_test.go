package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
)

func runRootCommand(t *testing.T, arguments ...string) string {
	var output strings.Builder
	command := newRootCommand()
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs(arguments)
	require.NoError(t, command.ExecuteContext(t.Context()), &output)
	return output.String()
}

// createOperatorDirectory returns an operator directory in which every node has nodeURL.
func createOperatorDirectory(t *testing.T, nodeURL string) string {
	machinesPath, directory := filepath.Join(t.TempDir(), "machines"), filepath.Join(t.TempDir(), "cluster")
	machines := "a 127.0.0.1\na 127.0.0.2\na 127.0.0.3\na 127.0.0.4\nb 127.0.0.5\nb 127.0.0.6\nb 127.0.0.7\nwitness 127.0.0.8\n"
	require.NoError(t, os.WriteFile(machinesPath, []byte(machines), 0o600))
	runRootCommand(t, "init", "--machines", machinesPath, "--dir", directory)
	clusterPath := filepath.Join(directory, "operator", clusterfile.Name)
	cluster, err := clusterfile.Read(clusterPath)
	require.NoError(t, err)
	for index := range cluster.Nodes {
		cluster.Nodes[index].URL = nodeURL
	}
	require.NoError(t, cluster.Write(clusterPath))
	return filepath.Dir(clusterPath)
}

func TestDecommissionReportsGivenUpFilesHoweverSoonTheNodeIsRemoved(t *testing.T) {
	node := ids.NewNodeID(ids.SiteA, 4)
	describeSite := func(state sitemap.MemberState, isUp, areFilesGivenUp bool) nodeapi.SiteNodes {
		member := sitemap.Member{Node: config.Node{ID: node}, State: state, AreFilesGivenUp: areFilesGivenUp}
		return nodeapi.SiteNodes{Nodes: []nodeapi.NodeStatus{{Member: member, IsUp: isUp}}}
	}
	removed := nodeapi.SiteNodes{Removed: []ids.NodeID{node}}
	for name, testCase := range map[string]struct {
		beforeConfirmation, confirmationResponse nodeapi.SiteNodes
		expectedWarningCount                     int
	}{
		"removed after the response":  {describeSite(sitemap.StateActive, false, false), describeSite(sitemap.StateDecommissioning, false, true), 1},
		"removed before the response": {describeSite(sitemap.StateActive, false, false), removed, 1},
		"removed before the command":  {removed, removed, 0},
		"up":                          {describeSite(sitemap.StateActive, true, false), describeSite(sitemap.StateDecommissioning, true, false), 0},
	} {
		t.Run(name, func(t *testing.T) {
			var isConfirmed atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				response := testCase.beforeConfirmation
				if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), "confirm_data_loss") {
					response = testCase.confirmationResponse
					isConfirmed.Store(true)
				} else if isConfirmed.Load() {
					response = removed
				}
				_ = json.NewEncoder(writer).Encode(response)
			}))
			defer server.Close()
			output := runRootCommand(t, "node", "decommission", "--dir", createOperatorDirectory(t, server.URL), "--confirm-data-loss", "a4")
			require.Equal(t, testCase.expectedWarningCount, strings.Count(output, "Giving up the files that only node a4 holds"), output)
			require.Equal(t, 1, strings.Count(output, "Node a4 is removed."), output)
		})
	}
}
