package virtualcluster

import (
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
)

// createPartlySyncedFile returns a disk whose file at path has the content "synced", followed by an unsynced "+".
func createPartlySyncedFile(t *testing.T, path string) *disk {
	d := &disk{MemFS: vfs.NewCrashableMem()}
	require.NoError(t, atomicfile.CreateDirectory(d, DataDirectory))
	file, err := d.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("synced"), 0)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	require.NoError(t, atomicfile.SyncPath(d, DataDirectory))
	_, err = file.WriteAt([]byte("+"), int64(len("synced")))
	require.NoError(t, err)
	return d
}

func readContent(t *testing.T, d *disk, path string) string {
	content, err := atomicfile.ReadFile(d, path)
	require.NoError(t, err)
	return string(content)
}

func TestPowerLossDropsOnlyUnsyncedData(t *testing.T) {
	for _, path := range []string{commitLogPath, DataDirectory + "/file"} {
		d := createPartlySyncedFile(t, path)
		var contents []string
		for range 100 {
			cloned, err := d.cloneAfterPowerLoss()
			require.NoError(t, err)
			contents = append(contents, readContent(t, cloned, path))
		}
		require.Contains(t, contents, "synced", path)
		require.Subset(t, []string{"synced", "synced+"}, contents, path)
	}
}

func TestKillKeepsUnsyncedWritesAndRenames(t *testing.T) {
	const oldPath, newPath = DataDirectory + "/old", DataDirectory + "/new"
	d := createPartlySyncedFile(t, oldPath)
	require.NoError(t, d.Rename(oldPath, newPath))
	cloned, err := d.cloneAfterWriteback()
	require.NoError(t, err)
	require.Equal(t, "synced+", readContent(t, cloned, newPath))
	_, err = cloned.Stat(oldPath)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
