package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const testDirectory = "/data/files"

var (
	baseTime = time.Unix(1_800_000_000, 0)
	// afterAllUploads is an uploadedBefore that excludes no file.
	afterAllUploads = baseTime.Add(1000 * time.Hour)
	// smallLimits make packs and checkpoints frequent.
	smallLimits = limits{
		packBytes: 64 << 10, checkpointBytes: 96 << 10, checkpointChanges: 40,
		queueBytes: 64 << 20, writerCount: 8, cachedFileCount: 4,
	}
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

type testFile struct {
	key  ids.FileKey
	data []byte
}

func newFileFromData(data []byte) testFile {
	return testFile{key: ids.NewFileKey(ids.NewTenant("test"), sha256.Sum256(data)), data: data}
}

func newTestFile(seed, size int) testFile {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return newFileFromData(data)
}

// openTestStore opens a store that is closed with the test and must report no fatal error.
func openTestStore(t *testing.T, fs vfs.FS, directory string, limits limits) *Store {
	t.Helper()
	s, err := openStore(Options{FS: fs, Directory: directory, OnFatal: func(err error) { t.Errorf("fatal error: %v", err) }}, limits)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	s.SetEpochFloor(1)
	return s
}

func reopenStore(t *testing.T, s *Store) *Store {
	t.Helper()
	require.NoError(t, s.Close())
	return openTestStore(t, s.disk.fs, s.disk.directory, s.limits)
}

func reopenWithoutIndex(t *testing.T, s *Store) *Store {
	t.Helper()
	require.NoError(t, s.Close())
	require.NoError(t, s.disk.fs.RemoveAll(s.disk.getPath(indexDirectory)))
	return reopenStore(t, s)
}

func storeFile(s *Store, file testFile, uploadTime time.Time) (isNew bool, err error) {
	return storeCopy(s, file, uploadTime, OriginUpload)
}

// storeCopy uses Put or a Writer, depending on the size, and waits for the result.
func storeCopy(s *Store, file testFile, uploadTime time.Time, origin Origin) (isNew bool, err error) {
	if len(file.data) > ChunkSize {
		writer := s.NewWriter(file.key)
		for chunk := range slices.Chunk(file.data, ChunkSize) {
			if err := writer.Write(chunk); err != nil {
				return false, err
			}
		}
		return writer.Commit(uploadTime, origin)
	}
	completion := make(chan error, 1)
	s.Put(file.key, file.data, uploadTime, origin, func(result bool, err error) {
		isNew = result
		completion <- err
	})
	err = <-completion
	return isNew, err
}

// storeNewFiles stores one file per size, each in its own batch.
func storeNewFiles(t *testing.T, s *Store, firstSeed int, sizes ...int) (files []testFile) {
	t.Helper()
	for index, size := range sizes {
		files = append(files, newTestFile(firstSeed+index, size))
		isNew, err := storeFile(s, files[index], baseTime)
		require.NoError(t, err)
		require.True(t, isNew)
	}
	return files
}

func readFile(s *Store, key ids.FileKey) (data []byte, err error) {
	for chunkIndex := 0; ; chunkIndex++ {
		chunk, info, err := s.ReadChunk(key, chunkIndex)
		if data = append(data, chunk.Data...); err != nil || int64(len(data)) >= info.Size {
			return data, err
		}
	}
}

func requireFiles(t *testing.T, s *Store, files ...testFile) {
	t.Helper()
	for _, file := range files {
		info, err := s.Verify(file.key)
		require.NoError(t, err)
		require.Equal(t, int64(len(file.data)), info.Size)
		data, err := readFile(s, file.key)
		require.NoError(t, err)
		require.Equal(t, file.key, newFileFromData(data).key)
	}
}

func requireAbsent(t *testing.T, s *Store, files ...testFile) {
	t.Helper()
	for _, file := range files {
		_, err := s.Stat(file.key)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func requireDelete(t *testing.T, s *Store, file testFile, epoch uint64, uploadedBefore time.Time, expected bool) {
	t.Helper()
	isDeleted, err := s.Delete(file.key, epoch, uploadedBefore)
	require.NoError(t, err)
	require.Equal(t, expected, isDeleted)
}

func listAllFiles(t *testing.T, s *Store) []ids.FileInfo {
	t.Helper()
	files, err := s.List(ids.FileKey{}, getLastKey(), 1<<30)
	require.NoError(t, err)
	return files
}

// requireSummariesMatchList compares the incrementally maintained summaries with a recount.
func requireSummariesMatchList(t *testing.T, s *Store) {
	t.Helper()
	expected := make([]bucketSummaries, ids.FileGroupCount)
	for _, file := range listAllFiles(t, s) {
		expected[file.Key.GetGroup()].replaceEntry(file.Key, entry{}, entry{location: location{pack: packID{marker: 1}}, size: file.Size})
	}
	for group := range expected {
		if actual := s.index.getBucketSummaries(ids.FileGroup(group)); actual != expected[group] {
			require.Equal(t, expected[group], actual, "group %d", group)
		}
	}
}

// getRecordPosition returns the pack path and the offset of the file's first record.
func getRecordPosition(t *testing.T, s *Store, file testFile) (path string, offset int64) {
	t.Helper()
	e, err := s.getCopyEntry(file.key)
	require.NoError(t, err)
	return s.disk.getPackPath(e.pack, file.key), max(preambleLength, int64(e.offset))
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var data [1]byte
	_, err = file.ReadAt(data[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[0] ^ 4}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// listPaths returns the regular files under the store's subdirectory name.
func listPaths(t *testing.T, s *Store, name string) (paths []string) {
	t.Helper()
	children, err := s.disk.fs.List(s.disk.getPath(name))
	require.NoError(t, err)
	for _, child := range children {
		path := s.disk.getPath(name, child)
		if info, err := s.disk.fs.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listPaths(t, s, name+"/"+child)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}
