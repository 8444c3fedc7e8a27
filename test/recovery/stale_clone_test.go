package recovery

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/test/testcluster"
)

// The clone has other listen addresses, which stand for another machine. At its second start its topology has another address too.
func TestStaleCloneRefusesToStartBesideTheOriginal(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	configDirectory, dataDirectory := t.TempDir(), t.TempDir()
	cluster.ApplyFaults("kill a1")
	require.NoError(t, os.CopyFS(configDirectory, os.DirFS(filepath.Join(cluster.Directory, "config", "a1"))))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(cluster.Directory, "data", "a1"))))
	cluster.ApplyFaults("start a1")
	cluster.WaitUntilHealthy()

	settingsPath, settings := filepath.Join(configDirectory, config.SettingsFileName), config.Settings{}
	require.NoError(t, config.ReadJSON(settingsPath, &settings))
	settings.APIListenAddress, settings.PeerListenAddress = "127.0.0.1:0", "127.0.0.1:0"
	encoded, err := json.Marshal(settings)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(settingsPath, encoded, 0o600))

	requireRefusal := func() {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		output, err := exec.CommandContext(ctx, testcluster.GetExecutable(t), "node", "--config", configDirectory, "--data-dir", dataDirectory).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "node a1 is already running at")
		cluster.WaitUntilHealthy()
	}
	requireRefusal()

	topology, err := config.ReadCluster(configDirectory)
	require.NoError(t, err)
	require.Equal(t, "a1", topology.Nodes[0].ID.String())
	topology.Nodes[0].PeerAddress = "127.0.0.1:1"
	require.NoError(t, config.WriteCluster(configDirectory, topology))
	requireRefusal()
}
