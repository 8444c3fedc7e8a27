package pack

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/wal"
)

// useLoggedStore opens the store in directory with a write-ahead log, and closes both after use.
func useLoggedStore(t *testing.T, directory string, use func(*Store)) {
	log, err := wal.Open(wal.Options{FS: vfs.Default, Path: filepath.Join(directory, logFileName), Streams: []wal.StreamID{wal.StreamPack}})
	require.NoError(t, err)
	s, err := Open(Options{Directory: filepath.Join(directory, "files"), Log: log})
	require.NoError(t, err)
	defer func() { require.NoError(t, errors.Join(s.Close(), log.Close())) }()
	use(s)
}

func truncateInsideRecord(t *testing.T, s *Store, file testFile) (path string) {
	path, offset := getRecordPosition(t, s, file)
	packDamages["truncation"](t, path, offset)
	return path
}

func TestRedoDoesNotHideTruncation(t *testing.T) {
	// The write-ahead log is replayed only by the first start, which may end before its check.
	for uncheckedStartCount := range 2 {
		directory := t.TempDir()
		var files []testFile
		var path string
		useLoggedStore(t, directory, func(s *Store) {
			// The first batch of a pack and a long batch bypass the write-ahead log.
			files = storeNewFiles(t, s, 0, 5000, 5000, maxLoggedBatchLength, 5000)
			path = truncateInsideRecord(t, s, files[0])
		})
		for range uncheckedStartCount {
			useLoggedStore(t, directory, func(*Store) {})
		}
		useLoggedStore(t, directory, func(s *Store) {
			scrub, findings := newTestScrubber(s)
			scrub.checkAllPacks(t.Context())
			require.True(t, s.ArePacksChecked())
			require.ElementsMatch(t, []ids.FileKey{files[0].key, files[2].key}, *findings)
			requireFiles(t, s, files[1], files[3])
			for _, index := range []int{0, 2} {
				storeNewFiles(t, s, index, len(files[index].data))
			}
			require.NoError(t, s.Compact(t.Context()))
			require.NoFileExists(t, path)
		})
		useLoggedStore(t, directory, func(s *Store) {
			requireFiles(t, s, files...)
			require.Empty(t, listPaths(t, s, truncatedDirectory))
		})
	}
}

func TestWriteDoesNotHideTruncationOfActivePack(t *testing.T) {
	for _, size := range []int{100, maxLoggedBatchLength} {
		useLoggedStore(t, t.TempDir(), func(s *Store) {
			files := storeNewFiles(t, s, 0, 5000, 5000)
			truncateInsideRecord(t, s, files[1])
			files = append(files, storeNewFiles(t, s, 2, size)...)
			scrub, findings := newTestScrubber(s)
			require.NoError(t, scrub.checkPacks(t.Context()))
			require.Equal(t, []ids.FileKey{files[1].key}, *findings)
			requireFiles(t, s, files[0], files[2])
		})
	}
}

func TestPacksAreUncheckedUntilTheSweepSucceeds(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	file := storeNewFiles(t, s, 0, 5000)[0]
	truncateInsideRecord(t, s, file)
	scrub := newScrubber(s, func(ids.FileKey, func() error) error { return os.ErrPermission })
	scrub.checkAllPacks(t.Context())
	require.False(t, s.ArePacksChecked())

	scrub.guard = func(_ ids.FileKey, verify func() error) error { return verify() }
	require.NoError(t, scrub.checkPacks(t.Context()))
	require.True(t, s.ArePacksChecked())
	requireAbsent(t, s, file)
}
