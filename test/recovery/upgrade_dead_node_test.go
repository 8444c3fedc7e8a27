package recovery

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

// The restarts leave only the other site as proof that a dead node has no only copy, and cluster version 1 lacks that proof.
func TestUpgradeFinishesWithADeadNodeAtEachSite(t *testing.T) {
	f := startRelease(t, clusterversion.Initial, func(options *testcluster.Options) { options.ReplaceAfter = 3 * time.Second })
	f.createEnvelopesAtBothSites()
	f.WaitForRecovery()
	survivors := []string{"witness", "a1", "a2", "b1", "b2"}
	f.launcher.SetExecutable(f.current, append(survivors, "a4", "b4")...)
	f.InjectFaults("kill a3", "kill b3")
	f.injectFaultOnEach("stop", survivors)
	f.injectFaultOnEach("start", survivors)
	// The survivors have no anchor files yet, so their disks may be copies from before the upgrade.
	f.waitForStatusText("cannot verify without the nodes")
	f.WaitUntil("recovery requests have admitted both sites", func() (err error) {
		for _, site := range history.Sites {
			waits, requestErr := f.GetOperator().RequestRecovery(t.Context(), site)
			if text := strings.Join(waits, "\n"); requestErr != nil || strings.Contains(text, "not admitted") || strings.Contains(text, "nodes run") {
				err = errors.Join(err, requestErr, fmt.Errorf("site %s waits for %q", site, waits))
			}
		}
		return err
	})
	for _, site := range []string{"a", "b"} {
		f.CreateEnvelope(site)
		_, err := devcluster.AddNode(t.Context(), f.Directory, site)
		require.NoError(t, err)
	}
	var removals errgroup.Group
	startRemoval := func(node ids.NodeID) {
		nodeClient, err := admin.NewNodeClient(f.File)
		require.NoError(t, err)
		removals.Go(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			return errors.Join(nodeClient.DecommissionNode(ctx, node, true, func(admin.DecommissionProgress) {}), devcluster.RemoveNode(ctx, f.Directory, node))
		})
		f.WaitUntil(node.String()+" has no shard replica", func() error {
			if site, err := nodeClient.ListNodes(t.Context(), node.GetSite()); err != nil || site.FindNode(node) != nil && site.FindNode(node).ShardCount > 0 {
				return errors.Join(err, errors.New("it may have some"))
			}
			return nil
		})
	}
	startRemoval(ids.NewNodeID(ids.SiteA, 3))
	f.waitForStatusText("Cluster version 1; the next awaits b3")
	startRemoval(ids.NewNodeID(ids.SiteB, 3))
	require.NoError(t, removals.Wait())
	f.reloadClusterFile()
	f.requireCompleteUpgrade()
}
