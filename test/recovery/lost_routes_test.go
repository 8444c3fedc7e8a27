package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/testcluster"
)

// patchedFenceTimeout covers the delay of 4 s of routeCutsProgram, and three checks of the fence monitor.
const patchedFenceTimeout = 12 * time.Second

const routeCheck = `package transport

import "os"

func isRouteCut(node string) bool {
	_, err := os.Stat(os.Args[3] + "/cut-" + node)
	return err == nil
}`

var routeCutsProgram = testcluster.DeclarePatchedProgram("route-cuts", []testcluster.Patch{
	{Path: "internal/net/transport/route_check.go", New: routeCheck},
	{Path: "internal/net/transport/transport.go", Old: "if t.isBlocked(to, method) {", New: "if t.isBlocked(to, method) || isRouteCut(to.String()) {"},
	{Path: "internal/store/coordinator/fence_rules.go", Old: "return quorumFenceDelay", New: "return 4 * time.Second"},
}...)

// startRouteFixture runs five nodes per site, with a program that supports cutRoute.
func startRouteFixture(t *testing.T) *fixture {
	return startFixture(t, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount = 5, 10
		options.Executable = routeCutsProgram.GetExecutable(t)
	})
}

// cutRoute fails all messages between two nodes of one site, which the cluster's proxy does not carry.
func (f *fixture) cutRoute(first, second string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.Directory, "config", first, "cut-"+second), nil, 0o600))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.Directory, "config", second, "cut-"+first), nil, 0o600))
}

func TestNodeThatLacksTwoRoutesNeitherFencesNorMisreportsItsSite(t *testing.T) {
	f := startRouteFixture(t)
	admin, err := clusterclient.NewAdminClient(f.File, f.File.OperatorToken)
	require.NoError(t, err)
	urls := []string{f.GetNode("a1").URL}
	waitForStatus := func(description string, isExpected func(*client.SiteStatus) bool) {
		f.WaitUntil(description, func() error {
			status, err := clusterclient.GetFromAnyNode[client.SiteStatus](t.Context(), admin, urls, "/v1/status")
			if err != nil {
				return err
			}
			if require.Equal(t, client.ModeActive, status.Mode); !isExpected(status) {
				return fmt.Errorf("the status is %+v", status)
			}
			return nil
		})
	}
	f.cutRoute("a1", "a2")
	f.cutRoute("a1", "a3")
	waitForStatus("a1 detects both cuts", func(status *client.SiteStatus) bool { return len(status.DownNodes) == 2 })
	detectionTime := time.Now()
	waitForStatus("the fence delay has passed", func(*client.SiteStatus) bool { return time.Since(detectionTime) > patchedFenceTimeout })
	waitForStatus("a1 reports the whole site", func(status *client.SiteStatus) bool {
		return status.State == client.StateInSync && status.NodesUp == 5 && status.ShardsUnavailable == 0
	})
	f.WaitUntil("the report of a1 has all nodes and shards", func() error {
		report, err := clusterclient.GetFromAnyNode[diagnostics.Report](t.Context(), admin, urls, diagnostics.StatusPath)
		if err != nil {
			return err
		}
		if site := report.Sites[0]; site.State != storeapi.InSync || site.NodesUp != 5 || site.Shards.Led != report.ShardCount {
			return fmt.Errorf("the findings are %+v", report.Findings)
		}
		return nil
	})
}
