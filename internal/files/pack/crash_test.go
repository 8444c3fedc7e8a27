package pack

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/wal"
)

const logFileName = "commit.log"

// acknowledgedState is what a store has promised about one file.
type acknowledgedState struct {
	isPresent, isDeleted bool
	uploadTime           time.Time
}

type crashImage struct {
	fs     *vfs.MemFS
	states map[ids.FileKey]acknowledgedState
}

// crashWorkload runs concurrent changes and compactions, and takes crash images before random file system operations.
type crashWorkload struct {
	usesLog bool
	files   map[ids.FileKey]testFile
	mutex   sync.Mutex
	random  *rand.Rand
	crashImage
	images []crashImage
}

// linkLockingFS keeps Link apart from CrashClone, because MemFS.Link read-locks twice and would deadlock.
type linkLockingFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (l linkLockingFS) Link(oldPath, newPath string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.FS.Link(oldPath, newPath)
}

// takeImage holds the mutex, so that no promise changes during the clone.
func (w *crashWorkload) takeImage(percent int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.random.IntN(100) < percent {
		unsyncedPercent := []int{0, 30, 70, 100}[w.random.IntN(4)]
		clone := w.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: w.random})
		w.images = append(w.images, crashImage{fs: clone, states: maps.Clone(w.states)})
	}
}

func (w *crashWorkload) updateState(key ids.FileKey, update func(*acknowledgedState)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := w.states[key]
	update(&state)
	w.states[key] = state
}

func (w *crashWorkload) changeFiles(t *testing.T, s *Store, random *rand.Rand, files []testFile) {
	for range 3 * len(files) {
		file := files[random.IntN(len(files))]
		if random.IntN(4) == 0 {
			w.updateState(file.key, func(state *acknowledgedState) { state.isPresent, state.uploadTime = false, time.Time{} })
			isDeleted, err := s.Delete(file.key, 1, afterAllUploads)
			assert.NoError(t, err)
			w.updateState(file.key, func(state *acknowledgedState) { state.isDeleted = isDeleted })
			if random.IntN(3) == 0 {
				assert.NoError(t, s.Compact(t.Context()))
			}
			continue
		}
		uploadTime := baseTime.Add(time.Duration(random.IntN(1000)) * time.Second)
		w.updateState(file.key, func(state *acknowledgedState) { state.isDeleted = false })
		_, err := storeFile(s, file, uploadTime)
		assert.NoError(t, err)
		w.updateState(file.key, func(state *acknowledgedState) {
			if state.isPresent = true; uploadTime.After(state.uploadTime) {
				state.uploadTime = uploadTime
			}
		})
	}
}

// findViolation returns the first promise that the recovered store s breaks.
func (w *crashWorkload) findViolation(s *Store, states map[ids.FileKey]acknowledgedState) error {
	for key, file := range w.files {
		state := states[key]
		info, err := s.Stat(key)
		if isPresent := err == nil; isPresent && state.isDeleted || !isPresent && state.isPresent || info.UploadTime.Before(state.uploadTime) {
			return fmt.Errorf("file %s has %+v, present: %t; acknowledged: %+v", key.GetHash(), info, isPresent, state)
		} else if !isPresent {
			continue
		}
		if data, err := readFile(s, key); err != nil || !bytes.Equal(data, file.data) {
			return fmt.Errorf("file %s is visible but not exact: %w", key.GetHash(), err)
		}
	}
	return nil
}

// runCrashRounds crashes a store repeatedly, also during recovery, and returns the first violation.
func runCrashRounds(t *testing.T, seed uint64, usesLog bool, wrapFS func(vfs.FS) vfs.FS) error {
	w := &crashWorkload{usesLog: usesLog, files: map[ids.FileKey]testFile{}, random: rand.New(rand.NewPCG(seed, 0))}
	w.crashImage = crashImage{fs: vfs.NewCrashableMem(), states: map[ids.FileKey]acknowledgedState{}}
	var workerFiles [4][]testFile
	for index := range 32 {
		size := 8 + w.random.IntN(20_000)
		if index == 0 {
			size += ChunkSize
		}
		file := newTestFile(index, size)
		w.files[file.key] = file
		workerFiles[index%len(workerFiles)] = append(workerFiles[index%len(workerFiles)], file)
	}
	for round := range 3 {
		s, closeStore := w.openStore(t, errorfs.Wrap(wrapFS(linkLockingFS{w.fs, &w.mutex}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				w.takeImage(1)
			}
			return nil
		})))
		var workers sync.WaitGroup
		for index, files := range workerFiles {
			workers.Go(func() { w.changeFiles(t, s, rand.New(rand.NewPCG(seed, uint64(10*round+index))), files) })
		}
		workers.Wait()
		w.takeImage(100)
		closeStore()
		for _, image := range w.images {
			if err := w.checkImage(t, image); err != nil {
				return err
			}
		}
		w.crashImage, w.images = w.images[w.random.IntN(len(w.images))], nil
	}
	return nil
}

func (w *crashWorkload) openStore(t *testing.T, fs vfs.FS) (s *Store, closeStore func()) {
	options := Options{FS: fs, Directory: testDirectory, OnFatal: func(err error) { t.Errorf("fatal error: %v", err) }}
	var err error
	if w.usesLog {
		options.Log, err = wal.Open(wal.Options{FS: fs, Path: "/" + logFileName, Streams: []wal.StreamID{wal.StreamPack}})
		require.NoError(t, err)
	}
	s, err = openStore(options, smallLimits)
	require.NoError(t, err)
	s.SetEpochFloor(1)
	return s, func() {
		require.NoError(t, s.Close())
		if w.usesLog {
			require.NoError(t, options.Log.Close())
		}
	}
}

func (w *crashWorkload) checkImage(t *testing.T, image crashImage) error {
	s, closeStore := w.openStore(t, image.fs.CrashClone(vfs.CrashCloneCfg{}))
	defer closeStore()
	if err := w.findViolation(s, image.states); err != nil {
		return err
	}
	requireSummariesMatchList(t, s)
	requireLiveBytesMatchIndex(t, s)
	require.Empty(t, listPaths(t, s, pendingDirectory))
	require.NoError(t, s.Compact(t.Context()))
	s = reopenWithoutIndex(t, s)
	return w.findViolation(s, image.states)
}

func TestCrashKeepsAcknowledgedChanges(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runCrashRounds(t, seed, false, func(fs vfs.FS) vfs.FS { return fs }))
		})
		t.Run(fmt.Sprint("write-ahead log, seed ", seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runCrashRounds(t, seed, true, func(fs vfs.FS) vfs.FS { return fs }))
		})
	}
}

// unsyncedFS ignores the data syncs of the packs in one subdirectory, or of the file with that name.
type unsyncedFS struct {
	vfs.FS
	subdirectory string
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) SyncData() error { return nil }

func (u unsyncedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := u.FS.Create(path, category)
	if err == nil && (isInSubdirectory(path, u.subdirectory) || u.PathBase(path) == u.subdirectory) {
		file = unsyncedFile{file}
	}
	return file, err
}

func TestCrashTestDetectsMissingSync(t *testing.T) {
	for _, subdirectory := range []string{logDirectory, streamedDirectory} {
		require.Error(t, runCrashRounds(t, 0, false, func(fs vfs.FS) vfs.FS { return unsyncedFS{fs, subdirectory} }), subdirectory)
	}
	for _, name := range []string{logDirectory, logFileName} {
		require.Error(t, runCrashRounds(t, 0, true, func(fs vfs.FS) vfs.FS { return unsyncedFS{fs, name} }), name)
	}
}

func TestCrashRemovesUncommittedStreamedPack(t *testing.T) {
	fs := vfs.NewCrashableMem()
	file := newTestFile(0, ChunkSize)
	writer := openTestStore(t, fs, testDirectory, smallLimits).NewWriter(file.key)
	require.NoError(t, writer.Write(file.data))
	defer writer.Abort()
	for _, percent := range []int{0, 50, 100} {
		clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))})
		s := openTestStore(t, clone, testDirectory, smallLimits)
		requireAbsent(t, s, file)
		require.Empty(t, listPaths(t, s, streamedDirectory))
	}
}

func TestStartReplaysOnlyTheTail(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var linkMutex sync.Mutex
	s := openTestStore(t, linkLockingFS{fs, &linkMutex}, testDirectory, smallLimits)
	var files []testFile
	for seed := range 200 {
		files = append(files, storeNewFiles(t, s, seed, 16<<10)...)
	}
	require.Len(t, listPaths(t, s, logDirectory), 50)

	var counter faultInjector
	counter.setFault(logDirectory, nil, errorfs.OpOpen)
	linkMutex.Lock()
	clone := fs.CrashClone(vfs.CrashCloneCfg{})
	linkMutex.Unlock()
	s = openTestStore(t, errorfs.Wrap(clone, &counter), testDirectory, smallLimits)
	require.LessOrEqual(t, counter.getMatchCount(), 5)
	requireFiles(t, s, files...)
}
