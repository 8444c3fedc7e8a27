package pack

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// takeCandidates lists and removes all candidates queued before the given time.
func takeCandidates(t *testing.T, s *Store, queuedBefore time.Time) (keys []ids.FileKey) {
	t.Helper()
	for hasMore := true; hasMore; {
		page, err := s.ListCandidates(queuedBefore, 2)
		require.NoError(t, err)
		require.NoError(t, s.AdvanceCandidates(page.Cursor))
		keys, hasMore = append(keys, page.Keys...), page.HasMore
	}
	return keys
}

func getKeys(files ...testFile) (keys []ids.FileKey) {
	for _, file := range files {
		keys = append(keys, file.key)
	}
	return keys
}

func TestCandidatesFollowTheLog(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	require.Empty(t, takeCandidates(t, s, afterAllUploads))
	files := storeNewFiles(t, s, 0, 100, 70<<10, ChunkSize+1, 70<<10, 100)
	_, err := storeFile(s, files[0], baseTime.Add(time.Hour))
	require.NoError(t, err)
	notHeld := newTestFile(10, 10)
	require.NoError(t, s.AddCandidates(getKeys(notHeld), baseTime.Add(2*time.Hour)))
	requireDelete(t, s, files[4], 1, afterAllUploads, true)

	require.Empty(t, takeCandidates(t, s, baseTime))
	unsettled, err := s.ListCandidates(afterAllUploads, 1)
	require.NoError(t, err)
	require.Equal(t, getKeys(files[0]), unsettled.Keys)
	require.Equal(t, getKeys(files[:4]...), takeCandidates(t, s, baseTime.Add(time.Hour)))
	require.NoError(t, s.AdvanceCandidates(unsettled.Cursor), "a late cursor has no effect")
	s = reopenStore(t, s)
	require.Equal(t, getKeys(files[0], notHeld), takeCandidates(t, s, afterAllUploads))
	require.Empty(t, takeCandidates(t, s, afterAllUploads))
	require.Subset(t, takeCandidates(t, reopenWithoutIndex(t, s), afterAllUploads), getKeys(files[:4]...))
}

func TestCompactionKeepsOnlyUnexaminedCandidates(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, 100, 100, 100)
	require.NoError(t, s.AddCandidates(getKeys(newTestFile(10, 10)), baseTime))
	require.Len(t, takeCandidates(t, s, afterAllUploads), 4)
	_, err := storeFile(s, files[1], baseTime.Add(time.Hour))
	require.NoError(t, err)
	unexamined, notHeld := storeNewFiles(t, s, 11, 100)[0], newTestFile(12, 10)
	require.NoError(t, s.AddCandidates(getKeys(notHeld), baseTime))
	requireDelete(t, s, files[2], 1, afterAllUploads, true)
	require.NoError(t, s.Compact(t.Context()))
	require.Equal(t, getKeys(files[1], unexamined, notHeld), takeCandidates(t, s, afterAllUploads))
}

func TestCandidatesSkipDamage(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, 100, 70<<10, 70<<10, 100)
	path, offset := getRecordPosition(t, s, files[0])
	flipBit(t, s.disk.fs, path, offset)
	path, _ = getRecordPosition(t, s, files[2])
	require.NoError(t, s.disk.fs.Remove(path))
	require.Equal(t, getKeys(files[1], files[3]), takeCandidates(t, s, afterAllUploads))
}

func TestClockIgnoresTheWallClockAfterCreation(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	require.WithinDuration(t, time.Now(), s.GetTime(), time.Minute)
	// This is the state of a store whose wall clock has since been set five hours ahead.
	s.index.progress.startUnixMicro -= (5 * time.Hour).Microseconds()
	uploadTime := s.GetTime()
	_, err := storeFile(s, newTestFile(0, 10), uploadTime)
	require.NoError(t, err)
	for _, reopen := range []func(*testing.T, *Store) *Store{reopenStore, reopenWithoutIndex} {
		s = reopen(t, s)
		require.WithinRange(t, s.GetTime(), uploadTime, uploadTime.Add(time.Minute))
	}
}
