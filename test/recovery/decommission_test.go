package recovery

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/test/testcluster"
)

// replaceFirstNode adds a node to site a, and returns once a1 is removed.
func (f *fixture) replaceFirstNode(onProgress func(admin.DecommissionProgress)) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	_, err := devcluster.AddNode(ctx, f.Directory, "a")
	require.NoError(f.t, err)
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(f.t, err)
	leavingNode := ids.NewNodeID(ids.SiteA, 1)
	require.NoError(f.t, nodeClient.DecommissionNode(ctx, leavingNode, false, onProgress))
	require.NoError(f.t, devcluster.RemoveNode(ctx, f.Directory, leavingNode))
}

// The quarantine of a1 has the only copy of the steps. It cannot be merged until site b returns, but the empty replicas can move.
func TestDecommissionWaitsForMergeOfQuarantine(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 20)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", append(envelopeIDs, f.createEnvelopes("a", 20)...), signerIDs...)
	f.WaitUntilRepaired("a")
	f.InjectFaults("stop a", "wipe a2", "wipe a3", "start a")
	var recovery errgroup.Group
	recovery.Go(func() error {
		_, err := f.runCommand("site", "recover", "a", "--confirm-data-loss")
		return err
	})
	isPeerStarted := false
	f.replaceFirstNode(func(progress admin.DecommissionProgress) {
		if !isPeerStarted && progress.ShardCount+progress.FileGroupCount == 0 {
			isPeerStarted = true
			f.InjectFaults("start b")
		}
	})

	require.NoError(t, recovery.Wait())
	cluster, err := clusterfile.Read(filepath.Join(f.Directory, clusterfile.Name))
	require.NoError(t, err)
	require.NoError(t, f.Recorder.SetCluster(cluster))
	f.requireRecovery()
}

// The disk of a1 returns to shards that are not held. Its merge needs site b, which is the home of a drained site's envelopes.
func TestRemovalOfADeadMergingNodeReportsLoss(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ReplaceAfter = time.Second })
	f.createInIsolation()
	f.InjectFaults("unmount a", "start a")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.WaitForRecovery()
	f.requireCommand("site", "drain", "a")
	f.InjectFaults("cut a b", "remount a1", "start a1")
	f.waitForProcessLog("a1", "has steps that the live shard lacks")
	f.WaitUntil("the stop of a1 is refused for its quarantine", func() error {
		nodeClient, err := admin.NewNodeClient(f.File)
		require.NoError(t, err)
		verdict, err := nodeClient.CheckStop(t.Context(), ids.NewNodeID(ids.SiteA, 1))
		if err == nil && !strings.Contains(strings.Join(verdict.Reasons, "\n"), "quarantined replicas") {
			return fmt.Errorf("the verdict is %+v", verdict)
		}
		return err
	})
	f.InjectFaults("kill a1", "heal")
	isConfirmed := false
	f.replaceFirstNode(func(progress admin.DecommissionProgress) {
		if progress.ShardCount == 0 && !isConfirmed {
			require.False(t, progress.IsRemoved, "a1 was removed without a confirmation, although a loss is unacknowledged")
			isConfirmed = true
			f.giveUpFiles(progress.Node)
		}
	})
	f.waitForStatusText("node a1 was decommissioned before its quarantined replica was merged")
}
