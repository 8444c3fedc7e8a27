package recovery

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/test/testcluster"
)

func TestDeadNodeIsRemovedBesideANodeOfRelease03(t *testing.T) {
	f := startRelease(t, clusterversion.ExtendedRules, func(options *testcluster.Options) {
		options.NodesPerSite, options.ReplaceAfter, options.FileGracePeriod, options.GCInterval = 4, 3*time.Second, 3*time.Second, time.Second
	})
	f.createEnvelopes("a", 20)
	f.launcher.SetExecutable(f.current, "witness", "a1", "a2", "a4")
	// The last restart leaves the site map to a leader of this release.
	for _, name := range []string{"witness", "a1", "a2", "a4", "a3"} {
		f.InjectFaults("stop "+name, "start "+name)
		f.WaitUntilHealthy()
	}
	f.InjectFaults("kill a4")
	f.decommissionConcurrently(ids.NewNodeID(ids.SiteA, 4))
	f.requireRecovery()
}

func TestMixedSiteThatIsRebuiltAttachesItsConfiguredArchive(t *testing.T) {
	f, configured := startRelease(t, clusterversion.ExtendedRules), t.TempDir()
	for _, node := range []string{"b1", "b2", "b3"} {
		directory := filepath.Join(f.Directory, "config", node)
		cluster, err := config.ReadCluster(directory)
		require.NoError(t, err)
		cluster.Archives = map[string]*config.Archive{"b": {Location: configured, ArchiveAfter: "0s"}}
		require.NoError(t, config.WriteCluster(directory, cluster))
	}
	f.signEnvelopes("a", f.createEnvelopes("a", 4), signerIDs...)
	f.InjectFaults("stop b", "start b")
	f.waitForArchivedCount("b", 4)
	f.launcher.SetExecutable(f.current, "b1", "b2", "witness")
	f.InjectFaults("stop witness", "start witness", "stop b", "start b")
	f.WaitUntil("an upgraded node has written the marker", func() error {
		_, err := os.Stat(filepath.Join(configured, "configured"))
		return err
	})
	// Each rebuild elects another leader of the site map. One of release 0.3 attaches any configured location.
	for range 3 {
		f.WaitUntilHealthy()
		f.InjectFaults("wipe b", "start b")
		f.waitForArchivedCount("b", 4)
	}
}

func TestNodeOfRelease03ConfirmsTheDiskOfAnUpgradedWitness(t *testing.T) {
	f := startRelease(t, clusterversion.ExtendedRules)
	envelopeIDs := f.createEnvelopes("a", 4)
	f.WaitUntilHealthy()
	f.launcher.SetExecutable(f.current, "witness")
	f.InjectFaults("stop witness", "kill a", "start witness")
	f.waitForCommand("witness", "confirm-disk", "--confirm-newest-disks")
	f.signEnvelopes("b", envelopeIDs, signerIDs[0])
}
