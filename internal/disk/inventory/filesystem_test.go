package inventory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/disk/monitor"
	"serafin.example/store/internal/disk/wal"
)

func TestManifestOfAnInterruptedFirstStartIsNoLoss(t *testing.T) {
	reportError := func(err error) { t.Error(err) }
	options := Options{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "inventory"), DBDirectory: t.TempDir(), Watcher: monitor.NewFileWatcher(reportError)}
	require.NoError(t, os.WriteFile(filepath.Join(options.DBDirectory, "MANIFEST-000001"), nil, 0o600))
	inventory, err := Create(options, nil, wal.Progress{})
	require.NoError(t, err)
	db, err := pebble.Open(options.DBDirectory, &pebble.Options{FS: inventory.WrapFS(reportError)})
	require.NoError(t, err)
	options.Watcher.PollFiles()
	require.NoError(t, db.Close())
}
