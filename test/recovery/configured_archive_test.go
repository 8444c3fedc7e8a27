package recovery

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cluster/config"
)

// Site a stays on release 0.3, so it does not remember how site b has attached its archive.
func TestSiteRebuiltDuringTheUpgradeAttachesOnlyAnUnmovedConfiguredArchive(t *testing.T) {
	f := startRelease(t, clusterversion.ExtendedRules)
	configured, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	for _, node := range []string{"b1", "b2", "b3"} {
		directory := filepath.Join(f.Directory, "config", node)
		cluster, err := config.ReadCluster(directory)
		require.NoError(t, err)
		cluster.Archives = map[string]*config.Archive{"b": {Location: configured, ArchiveAfter: "0s"}}
		require.NoError(t, config.WriteCluster(directory, cluster))
	}
	waitForMarker := func(expected string) {
		f.WaitUntil("the marker follows the attachment", func() error {
			if content, _ := os.ReadFile(filepath.Join(configured, "configured")); string(content) != expected {
				return errors.New("it is outdated")
			}
			return nil
		})
	}
	f.signEnvelopes("a", f.createEnvelopes("a", 4), signerIDs...)
	f.launcher.SetExecutable(f.current, "b1", "b2", "b3", "witness")
	f.InjectFaults("stop witness", "start witness", "stop b", "start b")
	f.waitForArchivedCount("b", 4)
	f.WaitUntilHealthy()
	waitForMarker("attached")

	// Below cluster version 6, a shard remembers the former archive only while it owes files.
	f.InjectFaults("wipe b", "hold bulk", "start b")
	f.waitForArchivedCount("b", 4)
	f.InjectFaults("heal")
	f.WaitUntilHealthy()

	require.NoError(t, os.CopyFS(moved, os.DirFS(configured)))
	f.waitForCommand("archive", "attach", "b", "--location", moved)
	waitForMarker("abandoned")
	f.InjectFaults("wipe b", "start b")
	f.WaitUntil("site b refuses the configured location", func() error {
		for _, node := range []string{"b1", "b2", "b3"} {
			if content, _ := os.ReadFile(filepath.Join(f.Directory, "logs", node+".log")); bytes.Contains(content, []byte("left the configured location")) {
				return nil
			}
		}
		return errors.New("no log has the refusal")
	})
	f.waitForCommand("archive", "attach", "b", "--location", moved, "--archive-after", "0s")
	f.waitForArchivedCount("b", 4)
}
