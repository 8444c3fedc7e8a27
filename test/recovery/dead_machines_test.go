package recovery

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestRebuildFinishesWithADeadAndARestartedSourceNode(t *testing.T) {
	f := startFixture(t)
	f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	f.InjectFaults("kill a3", "kill a2", "start a2")
	f.requireServed("a")
	f.requireEveryShardConfirms("a")
	f.InjectFaults("wipe b")
	f.declareDestroyed("b")
	f.InjectFaults("start b")
	f.WaitForState("b", client.StateInSync)
	f.InjectFaults("start a3")
	f.requireRecovery()
}

func TestDeclarationFinishesWithoutOneNodeOfTheSurvivor(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	f.InjectFaults("kill b")
	f.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver == status.ShardsTotal })
	f.SendConcurrently("a", len(envelopeIDs), func(index int) scenario.AttemptFunc {
		return f.NewAction(envelopeIDs[index], client.StepSign, history.NewFile(scenario.SmallFileSize))
	})
	f.InjectFaults("hold bulk", "start b1", "start b2")
	f.WaitForStatus("b", "owes only files", func(status client.SiteStatus) bool {
		return status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && int(status.FilesOwed) >= len(envelopeIDs)
	})
	f.InjectFaults("wipe a")
	f.declareDestroyed("a")
	report := f.requireCommand("site", "declare-destroyed", "a", "--confirm-data-loss")
	for _, id := range envelopeIDs {
		require.Contains(t, report, id)
		f.WaitForSuccess("b", f.NewRead(id))
	}
}

// decommissionConcurrently returns once nodes are removed. It confirms no data loss.
func (f *fixture) decommissionConcurrently(nodes ...ids.NodeID) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	var decommissions errgroup.Group
	for _, node := range nodes {
		nodeClient, err := admin.NewNodeClient(f.File)
		require.NoError(f.t, err)
		decommissions.Go(func() error {
			return nodeClient.DecommissionNode(ctx, node, false, func(admin.DecommissionProgress) {})
		})
	}
	require.NoError(f.t, decommissions.Wait())
	for _, node := range nodes {
		require.NoError(f.t, devcluster.RemoveNode(ctx, f.Directory, node))
	}
	f.reloadClusterFile()
}

func TestTwoLostMachinesOfOneShardAreDecommissioned(t *testing.T) {
	f := startFixture(t, withShortGracePeriod, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 5, 2*time.Second })
	envelopeIDs := f.createEnvelopes("a", 40)
	f.WaitForRecovery()
	f.InjectFaults("wipe a4", "wipe a5")
	var decommissions sync.WaitGroup
	decommissions.Go(func() { f.decommissionConcurrently(listSiteANodes(4, 5)...) })
	f.waitForStatusText("waits for the newest disks of the nodes [a4 a5]")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	for _, site := range []string{"a", "b"} {
		f.requireCommand("site", "acknowledge-loss", site)
	}
	decommissions.Wait()
	f.requireRecovery()
}

func TestRebuiltSiteDoesNotWaitForRemovedNodesThatHeldNoFiles(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 5, 2*time.Second })
	f.storeFiles(12)
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	deadNodes := listSiteANodes(4, 5)
	for _, node := range deadNodes {
		f.InjectFaults("kill " + node.String())
		f.WaitUntil(node.String()+" is replaced", func() error {
			site, err := nodeClient.ListNodes(t.Context(), ids.SiteA)
			if err == nil && site.FindNode(node).ShardCount+site.FindNode(node).FileGroupCount > 0 {
				return errors.New("it still has a role")
			}
			return err
		})
	}
	f.InjectFaults("wipe b")
	f.declareDestroyed("b")
	f.injectFaultOnEach("start", []string{"b1", "b2", "b3", "b4"})
	f.createEnvelopes("b", 12)
	f.removeNodes(deadNodes...)
	require.Eventually(t, func() bool {
		status, err := f.GetOperator().GetStatus(t.Context(), "b")
		return err == nil && status.State == client.StateInSync
	}, 25*time.Second, probeInterval)
}
