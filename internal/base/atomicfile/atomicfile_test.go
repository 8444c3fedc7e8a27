package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWriteSyncsFileBeforeRenameAndDirectoryAfter(t *testing.T) {
	type syncEvent struct {
		isDirectory    bool
		visibleContent string
	}
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	var events []syncEvent
	syncFile = func(file syncer) error {
		content, err := os.ReadFile(path)
		events = append(events, syncEvent{file.(interface{ Name() string }).Name() == directory, string(content)})
		return err
	}
	t.Cleanup(func() { syncFile = syncer.Sync })

	require.NoError(t, Write(path, []byte("old"), NoSync))
	require.NoError(t, Write(path, []byte("new"), Sync))
	require.Equal(t, []syncEvent{{false, "old"}, {true, "new"}}, events)
}

func TestSyncPathDistinguishesFailedSyncFromFailedOpen(t *testing.T) {
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return errorfs.ErrInjected
		}
		return nil
	}))
	require.ErrorIs(t, SyncPath(fileSystem, "/"), ErrSyncFailed)
	err := SyncPath(fileSystem, "/missing")
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NotErrorIs(t, err, ErrSyncFailed)
}
