package pack

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/disk/space"
)

// faultInjector counts, and fails with err, the operations of some kinds under one name.
type faultInjector struct {
	mutex      sync.Mutex
	name       string
	err        error
	kinds      []errorfs.OpKind
	matchCount int
}

func isInSubdirectory(path, name string) bool { return strings.HasPrefix(path, testDirectory+"/"+name) }

func (f *faultInjector) setFault(name string, err error, kinds ...errorfs.OpKind) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.name, f.err, f.kinds = name, err, kinds
}

func (f *faultInjector) clearFault() { f.setFault("", nil) }

func (f *faultInjector) getMatchCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.matchCount
}

func (f *faultInjector) String() string { return "faultInjector" }

func (f *faultInjector) MaybeError(op errorfs.Op) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.kinds, op.Kind) || !isInSubdirectory(op.Path, f.name) {
		return nil
	}
	f.matchCount++
	return f.err
}

func TestFullDiskRefusesWritesAndServesReads(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, 100, ChunkSize+1)
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpCreate, errorfs.OpFileWriteAt} {
		faults.setFault("", syscall.ENOSPC, kind)
		for _, size := range []int{100, 100, ChunkSize + 1} {
			file := newTestFile(10, size)
			_, err := storeFile(s, file, baseTime)
			require.ErrorIs(t, err, ErrDiskFull)
			requireAbsent(t, s, file)
		}
		requireFiles(t, s, files...)
	}
	require.Len(t, listPaths(t, s, logDirectory), 1)
	require.Len(t, listPaths(t, s, streamedDirectory), 1)
	require.Empty(t, listPaths(t, s, pendingDirectory))

	faults.clearFault()
	files = append(files, storeNewFiles(t, s, 10, 100, ChunkSize+1)...)
	requireFiles(t, reopenWithoutIndex(t, s), files...)
}

func TestFailedDeleteNeverRemovesAPinnedFile(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, defaultLimits)
	file := storeNewFiles(t, s, 0, 100)[0]
	faults.setFault(logDirectory, syscall.ENOSPC, errorfs.OpFileWriteAt)
	_, err := s.Delete(file.key, 1, afterAllUploads)
	require.ErrorIs(t, err, ErrDiskFull)
	_, err = s.Pin(file.key, 1)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestFullDiskDuringCheckpointIsRetried(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, smallLimits)
	faults.setFault(checkpointFile, syscall.ENOSPC, errorfs.OpFileWrite)
	files := storeNewFiles(t, s, 0, slices.Repeat([]int{20}, 2*int(smallLimits.checkpointChanges))...)
	_, err := storeFile(s, newTestFile(1000, 20), baseTime)
	require.ErrorIs(t, err, ErrDiskFull)
	requireFiles(t, s, files...)

	faults.clearFault()
	files = append(files, storeNewFiles(t, s, 1000, 20)...)
	requireFiles(t, reopenStore(t, s), files...)
}

type usageFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (u *usageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: u.availableBytes.Load(), TotalBytes: 1 << 40}, nil
}

func TestReserveRefusesUploadsButNotDeletes(t *testing.T) {
	fs := &usageFS{FS: vfs.NewMem()}
	fs.availableBytes.Store(space.MaxReserveBytes)
	s := openTestStore(t, fs, testDirectory, defaultLimits)
	files := storeNewFiles(t, s, 0, 100, ChunkSize+1)
	fs.availableBytes.Store(space.MaxReserveBytes - 1)
	for _, file := range files {
		_, err := storeFile(s, newTestFile(10, len(file.data)), baseTime)
		require.ErrorIs(t, err, ErrDiskFull)
		requireFiles(t, s, file)
		requireDelete(t, s, file, 1, afterAllUploads, true)
	}
}

func TestFailedSyncIsFatal(t *testing.T) {
	for _, name := range []string{logDirectory, streamedDirectory, checkpointFile} {
		t.Run(name, func(t *testing.T) {
			var faults faultInjector
			var fatalCount atomic.Int32
			fs := vfs.NewCrashableMem()
			s, err := openStore(Options{FS: errorfs.Wrap(fs, &faults), Directory: testDirectory, OnFatal: func(error) { fatalCount.Add(1) }}, smallLimits)
			require.NoError(t, err)
			s.SetEpochFloor(1)
			files := storeNewFiles(t, s, 0, 100)

			faults.setFault(name, syscall.EIO, errorfs.OpFileSync, errorfs.OpFileSyncData)
			for seed := 1; err == nil && seed < 100; seed++ {
				file := newTestFile(seed, ChunkSize+seed%2)
				if _, err = storeFile(s, file, baseTime); err == nil {
					files = append(files, file)
				}
			}
			require.ErrorIs(t, err, syscall.EIO)
			faults.clearFault()
			for _, file := range []testFile{files[0], newTestFile(200, 100), newTestFile(200, ChunkSize+1)} {
				_, err = storeFile(s, file, baseTime)
				require.ErrorIs(t, err, syscall.EIO)
			}
			_, err = s.Delete(files[0].key, 1, afterAllUploads)
			require.ErrorIs(t, err, syscall.EIO)
			require.ErrorIs(t, s.Close(), syscall.EIO)
			require.EqualValues(t, 1, fatalCount.Load())
			requireFiles(t, openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), testDirectory, smallLimits), files...)
		})
	}
}

func TestQueueIsBoundedAndSharesOneSync(t *testing.T) {
	var syncCount atomic.Int32
	syncStarted, syncResumed := make(chan struct{}), make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && isInSubdirectory(op.Path, logDirectory) && syncCount.Add(1) == 1 {
			close(syncStarted)
			<-syncResumed
		}
		return nil
	}))
	const fileCount, fileSize = 50, 1000
	limits := defaultLimits
	limits.queueBytes = fileCount * (fileSize + requestOverheadBytes)
	s := openTestStore(t, fs, testDirectory, limits)
	var files []testFile
	var completedCount atomic.Int32
	for seed := range fileCount {
		files = append(files, newTestFile(seed, fileSize))
		s.Put(files[seed].key, files[seed].data, baseTime, OriginUpload, func(_ bool, err error) {
			assert.NoError(t, err)
			completedCount.Add(1)
		})
		<-syncStarted
	}
	_, err := storeFile(s, newTestFile(fileCount, fileSize), baseTime)
	assert.ErrorIs(t, err, ErrBusy)
	_, err = s.Stat(files[0].key)
	assert.ErrorIs(t, err, ErrNotFound)
	assert.Zero(t, completedCount.Load())

	close(syncResumed)
	require.NoError(t, s.Close())
	require.EqualValues(t, fileCount, completedCount.Load())
	require.EqualValues(t, 2, syncCount.Load())
	requireFiles(t, reopenStore(t, s), files...)
}

func TestOpenFilesAreBounded(t *testing.T) {
	var openCount atomic.Int32
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && isInSubdirectory(op.Path, logDirectory) {
			openCount.Add(1)
		}
		return nil
	}))
	s := openTestStore(t, fs, testDirectory, smallLimits)
	files := storeNewFiles(t, s, 0, slices.Repeat([]int{int(smallLimits.packBytes)}, 10)...)
	requireFiles(t, s, files...)
	require.EqualValues(t, len(files), openCount.Load())
	require.Equal(t, smallLimits.cachedFileCount, s.files.files.Len())
}

func TestProcessErrorDoesNotDiscardACopy(t *testing.T) {
	var faults faultInjector
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), &faults), testDirectory, defaultLimits)
	file := storeNewFiles(t, s, 0, 100)[0]
	faults.setFault(logDirectory, syscall.EMFILE, errorfs.OpOpen)
	_, err := s.Verify(file.key)
	require.True(t, errors.Is(err, syscall.EMFILE) && !errors.Is(err, ErrCorrupt), err)
	_, err = storeFile(s, file, baseTime)
	require.ErrorIs(t, err, syscall.EMFILE)
	faults.clearFault()
	requireFiles(t, s, file)

	faults.setFault(logDirectory, syscall.EIO, errorfs.OpFileReadAt)
	_, err = s.Verify(file.key)
	require.ErrorIs(t, err, ErrCorrupt)
}
