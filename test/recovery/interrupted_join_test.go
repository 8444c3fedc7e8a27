package recovery

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/testcluster"
)

func TestDecommissionFinishesAfterANewNodeWasKilledAtItsRegistration(t *testing.T) {
	const additionalDowntime = 3 * time.Second
	f := startFixture(t, withShortGracePeriod, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 4, 4, 3*time.Second
	})
	nodeClient, err := admin.NewNodeClient(f.File)
	require.NoError(t, err)
	deadNode := ids.NewNodeID(ids.SiteA, 3)
	f.storeFiles(12)
	f.WaitUntilHealthy()
	setupCtx, cancelSetup := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancelSetup()
	f.InjectFaults("kill a3", "kill a1", "start a1", "kill b")

	// The file service reads lost-files at its start, so a FIFO blocks a5 after its registration.
	dataDirectory := filepath.Join(f.Directory, "data", "a5")
	fifoPath := filepath.Join(dataDirectory, "lost-files")
	require.NoError(t, os.MkdirAll(dataDirectory, 0o700))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	var addition errgroup.Group
	addition.Go(func() error {
		_, err := devcluster.AddNode(setupCtx, f.Directory, "a")
		return err
	})
	for f.checkLogContains("a5", "registered an empty disk") != nil {
		require.True(t, history.Sleep(setupCtx, probeInterval), "setup: a5 has not registered its disk")
	}
	f.ApplyFaults("kill a5")
	require.NoError(t, os.Remove(fifoPath))
	// The file groups switch without a5 once ReplaceAfter has elapsed.
	for {
		site, err := nodeClient.ListNodes(setupCtx, ids.SiteA)
		if err == nil && site.FindNode(deadNode).FileReplicaCount == 0 {
			break
		}
		require.True(t, history.Sleep(setupCtx, probeInterval), "setup: a3 still has file replicas; ListNodes error: %v", err)
	}
	// This is the duration of a fault.
	time.Sleep(additionalDowntime)
	f.ApplyFaults("start a5")
	require.NoError(t, addition.Wait(), "setup: add a5")
	f.InjectFaults("start b")

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	var lastProgress admin.DecommissionProgress
	err = nodeClient.DecommissionNode(ctx, deadNode, false, func(progress admin.DecommissionProgress) { lastProgress = progress })
	require.NoError(t, err, "last progress: %+v", lastProgress)
}
