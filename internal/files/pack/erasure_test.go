package pack

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestErasureCompactsAPackThatIsNotDue(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 0, append([]int{1000}, slices.Repeat([]int{ChunkSize}, 10)...)...)
	id := getPackOfFile(t, s, files[0])
	requireDelete(t, s, files[0], 1, afterAllUploads, true)
	require.NoError(t, s.Compact(t.Context()))
	require.FileExists(t, s.disk.getPackPath(id, ids.FileKey{}))

	s.index.packs.updateState(id, func(state *packState) { state.damagedCount++ })
	require.ErrorContains(t, s.EraseDeletedFiles(t.Context()), "may be a last copy")
	require.FileExists(t, s.disk.getPackPath(id, ids.FileKey{}))

	s.index.packs.updateState(id, func(state *packState) { state.damagedCount-- })
	require.NoError(t, s.EraseDeletedFiles(t.Context()))
	require.NoFileExists(t, s.disk.getPackPath(id, ids.FileKey{}))
	requireFiles(t, s, files[1:]...)
	requireLiveBytesMatchIndex(t, s)
}

func TestDamagedRangeStaysUntilItsCheckSucceeds(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	refuse := func(time.Time) error { return errors.New("no audit") }
	require.NoError(t, s.RemoveDamagedRanges(refuse))
	path := s.disk.getPath(damagedDirectory, "range")
	saved, err := s.disk.createFile(path)
	require.NoError(t, err)
	require.NoError(t, saved.Close())
	require.ErrorContains(t, s.RemoveDamagedRanges(refuse), "no audit")
	require.FileExists(t, path)
	require.NoError(t, s.RemoveDamagedRanges(func(time.Time) error { return nil }))
	require.NoFileExists(t, path)
}
