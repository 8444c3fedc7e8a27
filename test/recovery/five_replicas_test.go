package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

// Site a grows to five replicas, and site b keeps three.
func TestUpgradedLargeSiteSignsWithoutOneRack(t *testing.T) {
	const groupCount = 13
	f := startRelease(t, clusterversion.FinalRules, func(options *testcluster.Options) { options.NodesPerSite = 7 })
	waitForGroupSize := func(expected int) {
		f.WaitUntil(fmt.Sprintf("the groups of site a have %d replicas", expected), func() error {
			output, err := exec.CommandContext(t.Context(), f.current, "node", "list", "a", "--json", "--dir", filepath.Join(f.Directory, "config", "operator")).Output()
			var site nodeapi.SiteNodes
			if err = errors.Join(err, json.Unmarshal(output, &site)); err != nil {
				return err
			}
			replicaCount := 0
			for _, node := range site.Nodes {
				replicaCount += node.ShardCount
			}
			// The site map has five replicas from the start. The count includes both ends of a move.
			if replicaCount != 5+(groupCount-1)*expected || site.MovingShards > 0 {
				return fmt.Errorf("the site has %d replicas and %d moving shards", replicaCount, site.MovingShards)
			}
			return nil
		})
	}
	f.createEnvelopes("a", 24)
	f.launcher.SetExecutable(f.current, "default")
	f.launcher.SetExecutable(f.previous, "witness")
	f.InjectFaults("stop a", "stop b", "start a", "start b")
	f.WaitUntilHealthy()
	f.StartLoad()
	f.WaitForActions(client.TwoSite, "a", "b")
	waitForGroupSize(3)

	startTime, stopSigner := f.Recorder.GetTime(), f.StartSigner()
	f.upgradeInTurn("witness")
	waitForGroupSize(5)
	f.WaitUntilHealthy()
	f.InjectFaults("kill a1", "kill a4", "kill a7")
	f.WaitForActions(client.TwoSite, "a", "b")
	f.signEnvelopes("a", f.createEnvelopes("b", 24), signerIDs...)
	f.ReportTiming("longest wait", stopSigner(), time.Second)
	f.AuditSite("a")
	require.Empty(t, f.ListOperations(startTime, func(operation *history.Operation) bool { return operation.Durability == client.SingleSite }))
	f.InjectFaults("start a")
	f.requireCompleteUpgrade()
}
