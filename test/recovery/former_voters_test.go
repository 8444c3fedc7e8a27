package recovery

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/test/testcluster"
)

// waitUntilNoShardIsInDoubt also requires that no loss was reported.
func (f *fixture) waitUntilNoShardIsInDoubt() {
	f.WaitUntil("the list of site b is complete", func() error {
		page, err := f.NewUnrecordedClient("b").ListEnvelopes(f.t.Context(), client.ListQuery{})
		if err == nil && !page.IsComplete {
			return fmt.Errorf("it is incomplete, with the findings %q", f.Recorder.FetchFindings(f.t.Context()))
		}
		return err
	})
	require.NotContains(f.t, f.requireCommand("status"), "steps_lost")
}

func TestRunningNodesOfRelease03AreNoMissingDisks(t *testing.T) {
	f := startRelease(t, clusterversion.ExtendedRules)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.launcher.SetExecutable(f.current, "a1")
	f.InjectFaults("pause a", "cut a b", "cut a witness")
	f.WaitForState("b", client.StateAlone)
	f.InjectFaults("kill a")
	f.damageAnchors("a", func(path string) error { return os.Chmod(path, 0o600) })
	f.InjectFaults("heal", "start a1", "start a2")
	f.waitForStatusText("waits for the newest disks")
	// Meanwhile a1 becomes the leader of the shards that prefer it.
	f.probeEnvelopes(4*time.Second, envelopeIDs, "a1")
	f.InjectFaults("start a3")
	f.waitUntilNoShardIsInDoubt()
}

func TestAddedNodeIsNoLostDisk(t *testing.T) {
	f := startFixture(t, func(options *testcluster.Options) { options.ReplaceAfter, options.ShardCount = time.Second, 2 })
	f.createEnvelopes("a", 4)
	f.InjectFaults("snapshot a2", "kill a3", "cut a witness", "cut a b")
	f.createEnvelopes("a1", 8) // These wait until site a has detached, so only the later ones are private.
	envelopeIDs := f.createEnvelopes("a1", 8)
	f.InjectFaults("kill a1", "rollback a2", "heal", "start a2", "start a3")
	_, err := devcluster.AddNode(t.Context(), f.Directory, "a")
	require.NoError(t, err)
	f.reloadClusterFile()
	f.waitForStatusText("waits for the newest disks")
	f.InjectFaults("start a1")
	f.waitUntilNoShardIsInDoubt()
	for _, id := range envelopeIDs {
		require.Equal(t, http.StatusOK, f.WaitForAnswer("b", f.NewRead(id)).Status)
	}
}
