package pack

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenReportsARestoreFromBeforeAnErasureUntilOnRestoreSucceeds(t *testing.T) {
	fs, callCount, onRestoreErr := vfs.NewMem(), 0, errors.New("the disk fails")
	runStore := func(use func(*Store)) {
		s, err := Open(Options{FS: fs, Directory: "/files", DeleteCounterPath: "/counter", OnRestore: func() error {
			callCount++
			return onRestoreErr
		}})
		require.NoError(t, err)
		use(s)
		require.NoError(t, s.Close())
	}
	runStore(func(s *Store) {
		require.NoError(t, s.saveDeleteCounter())
		require.NoError(t, vfs.Copy(fs, "/files/"+deleteCounterFile, "/snapshot"))
		require.NoError(t, s.EraseDeletedFiles(t.Context()))
	})
	require.Zero(t, callCount)
	require.NoError(t, fs.Rename("/snapshot", "/files/"+deleteCounterFile))
	runStore(func(*Store) {})
	require.Equal(t, 1, callCount)
	onRestoreErr = nil
	for range 2 {
		runStore(func(*Store) {})
		require.Equal(t, 2, callCount)
	}
}
