package recovery

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// restartSiteBInTurn holds the comparisons between the sites meanwhile.
func (f *fixture) restartSiteBInTurn() {
	f.InjectFaults("hold bulk")
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(f.t, err)
	for index := range uint16(3) {
		node := ids.NewNodeID(ids.SiteB, index+1)
		f.WaitUntil(node.String()+" is safe to stop", func() error {
			verdict, err := nodeClient.CheckStop(f.t.Context(), node)
			if err == nil && !verdict.IsSafe {
				return fmt.Errorf("the reasons are %q", verdict.Reasons)
			}
			return err
		})
		f.InjectFaults("stop "+node.String(), "start "+node.String())
	}
	f.InjectFaults("heal")
}

func (f *fixture) addNodesToSiteB(nodeCount int) {
	for range nodeCount {
		_, err := devcluster.AddNode(f.t.Context(), f.Directory, "b")
		require.NoError(f.t, err)
	}
	f.reloadClusterFile()
	f.WaitForStatus("b", "has the added nodes", func(status client.SiteStatus) bool { return status.NodesUp == 3+nodeCount })
}

func (f *fixture) replaceNodesOfSiteB() {
	f.addNodesToSiteB(3)
	// The commands need the addresses of the nodes that remain.
	cluster, err := clusterfile.Read(filepath.Join(f.Directory, clusterfile.Name))
	require.NoError(f.t, err)
	f.File = cluster
	f.decommissionConcurrently(ids.NewNodeID(ids.SiteB, 1), ids.NewNodeID(ids.SiteB, 2), ids.NewNodeID(ids.SiteB, 3))
}

func TestDeadNodesAreDecommissionedAfterPlannedChangesAtThePeerSite(t *testing.T) {
	t.Parallel()
	for name, changeSiteB := range map[string]func(*fixture){
		"rolling_restart": (*fixture).restartSiteBInTurn,
		"added_nodes":     func(f *fixture) { f.addNodesToSiteB(2) },
		"replaced_nodes":  (*fixture).replaceNodesOfSiteB,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, withShortGracePeriod, func(options *testcluster.Options) { options.ShardCount, options.ReplaceAfter = 1, 2*time.Second })
			f.addNodes("r4", "r5")
			files := f.storeFiles(12)
			f.WaitUntilHealthy()
			f.InjectFaults("kill a4", "kill a5")
			changeSiteB(f)
			f.decommissionConcurrently(listSiteANodes(4, 5)...)
			f.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return f.NewDownload(files[index]) })
			f.requireRecovery()
		})
	}
}
