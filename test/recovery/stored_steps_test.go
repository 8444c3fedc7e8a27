package recovery

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/datadir"
)

// `serafin check --storage` relies on this to excuse no lost step that an intact disk holds.
func TestStepsOfAKilledNodeAreListedByTheirHashes(t *testing.T) {
	f := startFixture(t)
	f.InjectFaults("kill a3")
	id := f.CreateEnvelope("a1")
	stored := f.WaitForSuccess("a1", f.NewAction(id, client.StepView)).Result.StepHash
	f.InjectFaults("kill a1", "start a3")
	later := f.WaitForSuccess("a2", f.NewAction(id, client.StepVoid)).Result.StepHash

	process, err := config.LoadProcess(filepath.Join(f.Directory, "config", "a1"))
	require.NoError(t, err)
	copyDirectory := filepath.Join(t.TempDir(), "a1")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "--archive", filepath.Join(f.Directory, "data", "a1"), copyDirectory).Run())
	sealer, err := envelope.NewSealer(process.SealKey)
	require.NoError(t, err)
	hashes, err := datadir.ListStepHashes(copyDirectory, process.ShardCount, shard.Options{Site: ids.SiteA, ClusterID: process.ID, Sealer: sealer})
	require.NoError(t, err)
	require.Contains(t, hashes, stored[:])
	require.NotContains(t, hashes, later[:])
}
