package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func listSiteANodes(numbers ...uint16) (nodes []ids.NodeID) {
	for _, number := range numbers {
		nodes = append(nodes, ids.NewNodeID(ids.SiteA, number))
	}
	return nodes
}

// removeNodes decommissions each node in turn, and returns once all are removed.
func (f *fixture) removeNodes(nodes ...ids.NodeID) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(f.t, err)
	for _, node := range nodes {
		require.NoError(f.t, nodeClient.DecommissionNode(ctx, node, true, func(admin.DecommissionProgress) {}))
		require.NoError(f.t, devcluster.RemoveNode(ctx, f.Directory, node))
	}
	f.reloadClusterFile()
}

func TestRestoredSiteKeepsLaterMemberChanges(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]struct {
		nodeCount                 int
		removedNodes              []ids.NodeID
		restoredNodes, addedNodes []string
		isRosterFileRestored      bool
	}{
		"one replaced":       {3, listSiteANodes(3), []string{"a1", "a2"}, []string{"a4"}, true},
		"two replaced":       {3, listSiteANodes(2, 3), []string{"a1"}, []string{"a4", "a5"}, false},
		"map group replaced": {4, listSiteANodes(1, 2, 3), []string{"a4"}, []string{"a5", "a6"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = change.nodeCount })
			envelopeIDs := f.createEnvelopes("a", 12)
			f.injectFaultOnEach("snapshot", change.restoredNodes)
			for range change.addedNodes {
				_, err := devcluster.AddNode(t.Context(), f.Directory, "a")
				require.NoError(t, err)
			}
			f.removeNodes(change.removedNodes...)
			f.signEnvelopes("a", envelopeIDs, signerIDs[0])

			f.InjectFaults("kill a")
			f.injectFaultOnEach("rollback", change.restoredNodes)
			f.injectFaultOnEach("wipe", change.addedNodes)
			members := slices.Concat(change.restoredNodes, change.addedNodes)
			for _, node := range members {
				if change.isRosterFileRestored {
					require.NoError(t, os.Remove(filepath.Join(f.Directory, "config", node, membership.FileName)))
				}
			}
			f.InjectFaults("start a")
			f.requireCommand("site", "recover", "a")

			nodeClient, err := admin.NewNodeClient(f.File)
			require.NoError(t, err)
			f.WaitUntil("site a has its latest members", func() error {
				site, err := nodeClient.ListNodes(t.Context(), ids.SiteA)
				if err != nil || len(site.Nodes) != len(members) || !slices.Equal(slices.Sorted(slices.Values(site.Removed)), change.removedNodes) {
					return errors.Join(err, fmt.Errorf("the site is %+v", site))
				}
				return nil
			})
			f.signEnvelopes(change.addedNodes[0], envelopeIDs, signerIDs[1])
			f.requireRecovery()
		})
	}
}

func TestLastSiteRestoredFromBeforeTwoReplacementsAcceptsUploads(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ShardCount = 4 })
	envelopeIDs := f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	f.InjectFaults("stop a1", "snapshot a1", "start a1")
	f.addNodes("r2", "r3")
	f.removeNodes(listSiteANodes(2, 3)...)

	f.InjectFaults("kill a", "wipe b", "rollback a1", "wipe a4", "wipe a5", "start a")
	declaration := []string{"site", "declare-destroyed", "b", "--confirm-data-loss", "--accept-old-disks"}
	// A node that is starting or stalled misses the declaration, and the recovery then asks for it again.
	f.WaitUntil("site a has recovered without site b", func() error {
		for _, arguments := range [][]string{declaration, {"site", "recover", "a", "--confirm-data-loss"}} {
			if output, err := f.runCommand(arguments...); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
		}
		return nil
	})
	f.createEnvelopes("a", 12)
	f.requireCommand(declaration...)
	f.InjectFaults("start b")
	f.signEnvelopes("b", envelopeIDs, signerIDs...)
	f.requireRecovery()
}

func TestRestoreRevivesNoCanceledDecommission(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 4, 2, time.Hour
	})
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	node := ids.NewNodeID(ids.SiteA, 4)
	f.InjectFaults("kill a4")
	f.WaitUntil("the files of a4 are given up", func() error {
		result := errors.New("a4 is up")
		err := nodeClient.GiveUpFiles(t.Context(), node, true, func(admin.DecommissionProgress) { result = nil })
		return errors.Join(err, result)
	})
	f.injectFaultOnEach("snapshot", initialNodes)
	require.NoError(t, nodeClient.CancelDecommission(t.Context(), node))
	f.createEnvelopes("a", 4)
	for _, action := range []string{"stop", "rollback", "start"} {
		f.injectFaultOnEach(action, initialNodes)
	}
	f.WaitUntil("a4 is an active member", func() error {
		site, err := nodeClient.ListNodes(t.Context(), ids.SiteA)
		if err == nil && site.FindNode(node).State != sitemap.StateActive {
			return fmt.Errorf("a4 is %+v", site.FindNode(node))
		}
		return err
	})
}

// Only a4 and a5 keep the writes that site a has accepted alone, and the restored map lists neither.
func TestRestoredSiteMergesTheDisksOfNodesAddedLater(t *testing.T) {
	const shardCount = 12
	f := startFixture(t, func(options *testcluster.Options) { options.ShardCount = shardCount })
	f.createEnvelopes("a", 12)
	f.injectFaultOnEach("snapshot", initialNodes)
	f.addNodes("r1", "r2")
	f.InjectFaults("kill b")
	files := make([]history.File, 40)
	for index := range files {
		files[index] = history.NewFile(scenario.SmallFileSize)
	}
	creates := f.SendConcurrently("a", len(files), func(index int) scenario.AttemptFunc { return f.NewCreate(files[index]) })
	f.WaitUntilRepaired("a")
	f.InjectFaults("stop a")

	var logs strings.Builder
	for _, node := range []string{"a4", "a5"} {
		log, err := os.ReadFile(filepath.Join(f.Directory, "logs", node+".log"))
		require.NoError(t, err)
		logs.Write(log)
	}
	var downloads, reads []scenario.AttemptFunc
	storedFiles := f.SelectStoredFiles(files, "a4", "a5")
	for index, file := range files {
		if !slices.Contains(storedFiles, file) {
			continue
		}
		downloads = append(downloads, f.NewDownload(file))
		id, err := ids.ParseEnvelopeID(creates[index].EnvelopeID)
		require.NoError(t, err)
		if strings.Contains(logs.String(), fmt.Sprintf(`"installed snapshot" group=%d `, id.GetShard(shardCount))) {
			reads = append(reads, f.NewRead(creates[index].EnvelopeID))
		}
	}
	t.Logf("a4 and a5 hold %d of %d files, and the records of %d of those", len(downloads), len(files), len(reads))
	require.NotEmpty(t, reads)

	f.injectFaultOnEach("rollback", initialNodes)
	f.InjectFaults("start b")
	f.injectFaultOnEach("start", initialNodes)
	f.waitForStatusText("shard_in_doubt")
	f.InjectFaults("start a4", "start a5")
	f.WaitForStatus("a", "has the added nodes", func(status client.SiteStatus) bool { return status.NodesUp == 5 })
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	attempts := slices.Concat(downloads, reads)
	for _, site := range []string{"a", "b"} {
		f.SendConcurrently(site, len(attempts), func(index int) scenario.AttemptFunc { return attempts[index] })
	}
}

func TestDestroyedSiteIsRebuiltWithThreeOfFiveMachines(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.NodesPerSite = 5 })
	envelopeIDs := f.createEnvelopes("a", 24)
	f.WaitForRecovery()
	f.InjectFaults("wipe a")
	f.declareDestroyed("a")
	f.injectFaultOnEach("start", initialNodes)
	f.WaitForState("a", client.StateInSync)
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("start a4", "start a5")
	f.requireRecovery()
}
