package pack

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/space"
)

func getLogBytes(t *testing.T, s *Store) (byteCount int64) {
	t.Helper()
	for _, path := range listPaths(t, s, logDirectory) {
		if info, err := s.disk.fs.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// requireLiveBytesMatchIndex compares the incrementally maintained accounting with a recount.
func requireLiveBytesMatchIndex(t *testing.T, s *Store) {
	t.Helper()
	files, err := s.index.listFiles(ids.FileKey{}, getLastKey(), 1<<30, entry.hasCopy)
	require.NoError(t, err)
	expected, actual := map[packID]int64{}, map[packID]int64{}
	for _, file := range files {
		if !file.pack.isStreamed() {
			expected[file.pack] += headerLength + file.size
		}
	}
	require.NoError(t, s.index.packs.loadStates())
	for _, id := range s.index.packs.listPacks(packID{}) {
		if state, _ := s.index.packs.getState(id); state.liveBytes != 0 {
			actual[id] = state.liveBytes
		}
	}
	require.Equal(t, expected, actual)
}

func getPackOfFile(t *testing.T, s *Store, file testFile) packID {
	t.Helper()
	e, err := s.getCopyEntry(file.key)
	require.NoError(t, err)
	return e.pack
}

func TestCompactionIsDue(t *testing.T) {
	const full = 256 << 20
	for name, test := range map[string]struct {
		state    packState
		expected bool
	}{
		"all live":                     {packState{length: full, liveBytes: full - preambleLength}, false},
		"a tenth dead":                 {packState{length: full, liveBytes: full * 9 / 10, flags: flagHasDeadFile}, false},
		"a quarter dead":               {packState{length: full, liveBytes: full * 3 / 4, flags: flagHasDeadFile}, true},
		"small pack with a dead file":  {packState{length: 4 << 20, liveBytes: 4<<20 - 200, flags: flagHasDeadFile}, true},
		"a few tombstones":             {packState{length: 4 << 10}, false},
		"many tombstones":              {packState{length: 2 << 20}, true},
		"tombstones that were copied":  {packState{length: 2 << 20, retainedBytes: 2<<20 - preambleLength}, false},
		"all live, but untracked copy": {packState{length: full, liveBytes: full, flags: flagHasUntrackedCopy}, true},
	} {
		require.Equal(t, test.expected, test.state.isCompactionDue(), name)
	}
}

func TestRunCompactionFreesTheActivePack(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), defaultLimits)
	files := storeNewFiles(t, s, 0, ChunkSize, ChunkSize, ChunkSize, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { s.RunCompaction(ctx) })
	for _, file := range files[:3] {
		requireFiles(t, s, file)
		requireDelete(t, s, file, 1, afterAllUploads, true)
	}
	require.Eventually(t, func() bool { return getLogBytes(t, s) < ChunkSize/2 }, time.Minute, 20*time.Millisecond)
	requireFiles(t, s, files[3])
}

func TestCompactionKeepsTombstoneWhileItsCopyIsOnDisk(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, 100, 100, 70<<10)
	deleted, reuploaded, oldPack := files[0], files[1], getPackOfFile(t, s, files[0])
	requireDelete(t, s, deleted, 1, afterAllUploads, true)
	requireDelete(t, s, reuploaded, 1, afterAllUploads, true)
	tombstonePack := getPackOfFile(t, s, storeNewFiles(t, s, 10, 70<<10)[0])
	storeNewFiles(t, s, 1, 100)

	require.NoError(t, s.index.packs.loadStates())
	require.NoError(t, s.compactPack(t.Context(), tombstonePack))
	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, deleted)
	requireFiles(t, s, reuploaded)

	require.NoError(t, s.Compact(t.Context()))
	_, isOnDisk := s.index.packs.getState(oldPack)
	require.False(t, isOnDisk)
	for _, id := range s.index.packs.listPacks(packID{}) {
		require.NoError(t, s.compactPack(t.Context(), id))
	}
	for _, id := range s.index.packs.listPacks(packID{}) {
		state, _ := s.index.packs.getState(id)
		require.Zero(t, state.retainedBytes, "a tombstone has outlived its copy")
	}
	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, deleted)
	requireFiles(t, s, reuploaded)
}

// TestCompactionAndRebuildMatchModel compacts packs in any order, so tombstones and renewals overtake their files.
func TestCompactionAndRebuildMatchModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
			files, uploadTimes := []testFile{newTestFile(0, ChunkSize+1)}, map[ids.FileKey]time.Time{}
			for index := 1; index < 16; index++ {
				files = append(files, newTestFile(index, 8+random.IntN(20_000)))
			}
			for step := range 300 {
				switch file, choice := files[random.IntN(len(files))], random.IntN(100); {
				case choice < 55:
					uploadTimes[file.key] = baseTime.Add(time.Duration(step) * time.Second)
					_, err := storeFile(s, file, uploadTimes[file.key])
					require.NoError(t, err)
				case choice < 80:
					requireDelete(t, s, file, 1, afterAllUploads, true)
					delete(uploadTimes, file.key)
				case choice < 95:
					compactRandomPack(t, s, random)
				default:
					s = reopenWithoutIndex(t, s)
					for _, file := range files {
						info, _ := s.Verify(file.key)
						require.WithinDuration(t, uploadTimes[file.key], info.UploadTime, 0, "step %d", step)
					}
					requireLiveBytesMatchIndex(t, s)
				}
			}
		})
	}
}

// compactRandomPack keeps only the one rule of order on which correctness depends.
func compactRandomPack(t *testing.T, s *Store, random *rand.Rand) {
	id, err := s.index.packs.selectDuePack(space.MaxReserveBytes, nil)
	require.NoError(t, err)
	packs := s.index.packs.listPacks(packID{})
	if len(packs) == 0 {
		return
	}
	if state, _ := s.index.packs.getState(id); state.flags&flagHasUntrackedCopy == 0 {
		id = packs[random.IntN(len(packs))]
	}
	require.NoError(t, s.compactPack(t.Context(), id))
}

func TestReadersNeverFailDuringCompaction(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir(), smallLimits)
	files := storeNewFiles(t, s, 0, 10, 1000, 5000, 9000)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for _, file := range files {
		readers.Go(func() {
			for ctx.Err() == nil {
				data, err := readFile(s, file.key)
				if !assert.NoError(t, err) || !assert.Equal(t, file.data, data) {
					return
				}
			}
		})
	}
	for seed := range 20 {
		before := getPackOfFile(t, s, files[0])
		requireDelete(t, s, storeNewFiles(t, s, 100+seed, 100)[0], 1, afterAllUploads, true)
		require.NoError(t, s.Compact(ctx))
		require.NotEqual(t, before, getPackOfFile(t, s, files[0]))
	}
}

func TestCompactionKeepsPackWithUnreadableFile(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, 100, 100, 100)
	path, offset := getRecordPosition(t, s, files[0])
	flipBit(t, s.disk.fs, path, offset+headerLength)
	requireDelete(t, s, files[1], 1, afterAllUploads, true)
	require.ErrorContains(t, s.Compact(t.Context()), "unreadable")
	require.Contains(t, listPaths(t, s, logDirectory), path)

	scrub, findings := newTestScrubber(s)
	require.NoError(t, scrub.checkPacks(t.Context()))
	require.Equal(t, []ids.FileKey{files[0].key}, *findings)
	require.NoError(t, s.Compact(t.Context()))
	require.Contains(t, listPaths(t, s, logDirectory), path)

	storeNewFiles(t, s, 0, 100)
	require.NoError(t, s.Compact(t.Context()))
	require.NotContains(t, listPaths(t, s, logDirectory), path)
	requireFiles(t, s, files[2])
}
