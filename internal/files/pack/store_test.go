package pack

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestFilesSurviveRestartAndRebuild(t *testing.T) {
	s := openTestStore(t, vfs.Default, t.TempDir()+"/a/b", defaultLimits)
	files := storeNewFiles(t, s, 0, 0, 1, 4096, 400_000, ChunkSize, ChunkSize+1, 3*ChunkSize)
	requireFiles(t, s, files...)
	_, _, err := s.ReadChunk(files[2].key, 1)
	require.ErrorContains(t, err, "out of range")
	_, err = Open(Options{Directory: s.disk.directory})
	require.ErrorContains(t, err, "lock")

	for _, reopen := range []func(*testing.T, *Store) *Store{reopenStore, reopenWithoutIndex} {
		s = reopen(t, s)
		requireFiles(t, s, files...)
		requireAbsent(t, s, newTestFile(100, 10))
		requireSummariesMatchList(t, s)
	}
	require.NoError(t, s.Close())
	_, err = storeFile(s, files[0], baseTime)
	require.ErrorIs(t, err, ErrClosed)
	_, err = s.Verify(files[0].key)
	require.ErrorIs(t, err, ErrClosed)
}

func TestRepeatedUploadRenewsUploadTime(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, 5000, ChunkSize+5000)
	_, originalOffset := getRecordPosition(t, s, files[0])
	latestTime := baseTime.Add(time.Hour)
	for _, file := range files {
		for _, uploadTime := range []time.Time{latestTime, baseTime} {
			isNew, err := storeFile(s, file, uploadTime)
			require.NoError(t, err)
			require.False(t, isNew)
		}
	}
	require.Len(t, listPaths(t, s, streamedDirectory), 1)

	s = reopenWithoutIndex(t, s)
	_, offset := getRecordPosition(t, s, files[0])
	require.Equal(t, originalOffset, offset)
	requireFiles(t, s, files...)
	for _, file := range files {
		info, err := s.Stat(file.key)
		require.NoError(t, err)
		require.Equal(t, latestTime, info.UploadTime)
	}
}

func TestConcurrentUploadsOfOneFileReportOneAsNew(t *testing.T) {
	for _, size := range []int{100, ChunkSize + 1} {
		s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
		file := newTestFile(0, size)
		var newCount atomic.Int32
		var uploads sync.WaitGroup
		for range 8 {
			uploads.Go(func() {
				isNew, err := storeFile(s, file, baseTime)
				assert.NoError(t, err)
				if isNew {
					newCount.Add(1)
				}
				_, err = s.Verify(file.key)
				assert.NoError(t, err)
			})
		}
		uploads.Wait()
		require.EqualValues(t, 1, newCount.Load())
		require.Len(t, listPaths(t, s, streamedDirectory), size/ChunkSize)
		summary := s.GetGroupSummary(file.key.GetGroup())
		require.Equal(t, Summary{FileCount: 1, ByteCount: int64(size), Digest: summary.Digest}, summary)
	}
}

func TestWriterRules(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	file := newTestFile(0, ChunkSize+1)
	_, err := storeFile(s, testFile{}, baseTime)
	require.NoError(t, err)
	s.Put(file.key, file.data, baseTime, OriginUpload, func(_ bool, putErr error) { err = putErr })
	require.ErrorContains(t, err, "at most")
	require.ErrorContains(t, s.NewWriter(file.key).Write(file.data), "every chunk")

	var writers []*Writer
	for range smallLimits.writerCount - 1 {
		writers = append(writers, s.NewWriter(file.key))
		require.NoError(t, writers[len(writers)-1].Write(file.data[:10]))
	}
	require.ErrorIs(t, s.NewWriter(file.key).Write(file.data[:10]), ErrBusy)
	otherKey := ids.NewFileKey(ids.Tenant{0xff}, file.key.GetHash())
	writers = append(writers, s.NewWriter(otherKey))
	require.NoError(t, writers[len(writers)-1].Write(file.data[:10]), "the last slot is left for another tenant")
	require.ErrorIs(t, s.NewWriter(otherKey).Write(file.data[:10]), ErrBusy)
	require.ErrorContains(t, writers[0].Write(file.data[:10]), "every chunk")
	for _, writer := range writers {
		writer.Abort()
		_, err := writer.Commit(baseTime, OriginUpload)
		require.Error(t, err)
	}
	requireAbsent(t, s, file)
	require.Empty(t, listPaths(t, s, streamedDirectory))
	require.Empty(t, listPaths(t, s, pendingDirectory))

	emptyFile := newTestFile(0, 0)
	writer := s.NewWriter(emptyFile.key)
	_, err = writer.Commit(baseTime, OriginUpload)
	require.NoError(t, err)
	writer.Abort()
	requireFiles(t, s, emptyFile)
}

func TestDeleteRules(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: testDirectory})
	require.NoError(t, err)
	files := storeNewFiles(t, s, 0, 100, ChunkSize+1)
	requireDelete(t, s, files[0], 9, afterAllUploads, false) // no floor yet
	s.SetEpochFloor(5)
	s.SetEpochFloor(3)
	for _, file := range files {
		requireDelete(t, s, file, 4, afterAllUploads, false) // below the floor
		requireDelete(t, s, file, 5, baseTime, false)        // in the grace period
		_, err := s.Pin(file.key, 6)
		require.NoError(t, err)
		requireDelete(t, s, file, 5, afterAllUploads, false)
		requireDelete(t, s, file, 6, afterAllUploads, false)
		requireFiles(t, s, file)
		requireDelete(t, s, file, 7, baseTime.Add(time.Microsecond), true)
		requireDelete(t, s, file, 7, afterAllUploads, true)
	}
	requireAbsent(t, s, files...)
	require.Empty(t, listPaths(t, s, streamedDirectory))

	lateFile := newTestFile(2, 100)
	_, err = s.Pin(lateFile.key, 8)
	require.ErrorIs(t, err, ErrNotFound)
	storeNewFiles(t, s, 2, 100)
	requireDelete(t, s, lateFile, 8, afterAllUploads, false)

	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, files...)
	storeNewFiles(t, s, 0, 100, ChunkSize+1)
	requireFiles(t, reopenWithoutIndex(t, s), files...)
}

func TestPinAndDeleteNeverBothSucceed(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	for index, file := range storeNewFiles(t, s, 0, slices.Repeat([]int{20}, 300)...) {
		var pinErr error
		var pin sync.WaitGroup
		pin.Go(func() {
			for range index {
				_, _ = s.Stat(file.key) // varies the interleaving
			}
			_, pinErr = s.Pin(file.key, 2)
		})
		isDeleted, err := s.Delete(file.key, 2, afterAllUploads)
		require.NoError(t, err)
		pin.Wait()
		require.Equal(t, isDeleted, pinErr != nil)
	}
}

func TestPinSetNeverForgetsAPin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var pins pinSet
	highestEpochs := map[ids.FileKey]uint64{}
	for step := range uint64(3000) {
		key, epoch := ids.FileKey{byte(random.IntN(100))}, step/100+random.Uint64N(3)
		pins.addPin(key, epoch)
		highestEpochs[key] = max(highestEpochs[key], epoch)
		for key, epoch := range highestEpochs {
			if !pins.mayBePinned(key, epoch) || !pins.mayBePinned(key, epoch/2) {
				t.Fatalf("step %d: the pin of key %d at epoch %d is lost", step, key[0], epoch)
			}
		}
	}
	require.False(t, pins.mayBePinned(ids.FileKey{200}, pins.latestEpoch))
}

func TestListMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
	// Few distinct prefixes put many keys in each group.
	newKey := func() ids.FileKey {
		return ids.FileKey{byte(255 * random.IntN(2)), byte(random.IntN(16) * 17), byte(random.IntN(6))}
	}
	sizes := map[ids.FileKey]int64{}
	for range 600 {
		file := testFile{key: newKey()}
		file.data = make([]byte, file.key[2])
		if random.IntN(3) == 0 {
			requireDelete(t, s, file, 1, afterAllUploads, true)
			delete(sizes, file.key)
		} else {
			_, err := storeFile(s, file, baseTime)
			require.NoError(t, err)
			sizes[file.key] = int64(len(file.data))
		}
		start, end, limit := newKey(), newKey(), random.IntN(40)
		var expected []ids.FileInfo
		for _, key := range slices.SortedFunc(maps.Keys(sizes), ids.CompareFileKeys) {
			if ids.CompareFileKeys(start, key) <= 0 && ids.CompareFileKeys(key, end) <= 0 && len(expected) < limit {
				expected = append(expected, ids.FileInfo{Key: key, Size: sizes[key]})
			}
		}
		actual, err := s.List(start, end, limit)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireSummariesMatchList(t, s)
	for bucketIndex, summary := range s.GetBucketSummaries(1) {
		start, end := GetBucketRange(1, bucketIndex)
		files, err := s.List(start, end, 100)
		require.NoError(t, err)
		require.Len(t, files, int(summary.FileCount))
	}
}

func TestDigestDistinguishesFilesSharedByTenants(t *testing.T) {
	getDigest := func(hash ids.Hash) [16]byte {
		s := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits)
		for _, tenant := range []ids.Tenant{{1}, {2}} {
			_, err := storeFile(s, testFile{key: ids.NewFileKey(tenant, hash)}, baseTime)
			require.NoError(t, err)
		}
		return s.GetGroupSummary(0).Digest
	}
	require.Equal(t, getDigest(ids.Hash{5: 1}), getDigest(ids.Hash{5: 1}))
	require.NotEqual(t, getDigest(ids.Hash{5: 1}), getDigest(ids.Hash{5: 2}))
}
