package virtualcluster

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
)

// The directories on each machine's disk.
const (
	ConfigDirectory    = "/virtual/config"
	DataDirectory      = "/virtual/data"
	unmountedDirectory = "/virtual/unmounted"
)

const (
	commitLogPath = DataDirectory + "/commit.log"
	diskSize      = 1 << 30
	// A sync of the commit log takes between one and two minSyncDuration.
	minSyncDuration = 300 * time.Microsecond
)

// disk is the file system of one run of a process. Only syncs of the commit log, probes and reads of packs take time: other
// I/O runs under a sync.Mutex, where a sleep would stop the virtual clock.
type disk struct {
	*vfs.MemFS
	// extraSyncDuration and packReadDuration are of type time.Duration.
	extraSyncDuration, packReadDuration atomic.Int64
	// usedBytes is set by a fault. Writes do not change it.
	usedBytes atomic.Uint64
	// cloneMutex excludes CrashClone from Link and ReuseForWrite, which take its read lock twice and so would deadlock.
	cloneMutex sync.Mutex
}

func (d *disk) Link(oldPath, newPath string) error {
	d.cloneMutex.Lock()
	defer d.cloneMutex.Unlock()
	return d.MemFS.Link(oldPath, newPath)
}

func (d *disk) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.cloneMutex.Lock()
	defer d.cloneMutex.Unlock()
	return d.MemFS.ReuseForWrite(oldPath, newPath, category)
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usedBytes := d.usedBytes.Load()
	return vfs.DiskUsage{AvailBytes: diskSize - usedBytes, UsedBytes: usedBytes, TotalBytes: diskSize}, nil
}

func (d *disk) Create(filePath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(filePath, category)
	if err == nil && filePath == commitLogPath {
		file = &commitLog{File: file, disk: d}
	}
	return file, err
}

func (d *disk) Open(filePath string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.Open(filePath, options...)
	if err == nil && path.Ext(filePath) == ".pack" {
		file = packFile{file, d}
	}
	return file, err
}

type packFile struct {
	vfs.File
	disk *disk
}

func (f packFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if duration := time.Duration(f.disk.packReadDuration.Load()); duration > 0 {
		time.Sleep(duration)
	}
	return f.File.ReadAt(buffer, offset)
}

func (d *disk) waitForSync() {
	time.Sleep(minSyncDuration + rand.N(minSyncDuration) + time.Duration(d.extraSyncDuration.Load()))
}

// cloneAfterPowerLoss returns the synced data, and either none or a random half of the other blocks and directory entries.
func (d *disk) cloneAfterPowerLoss() (*disk, error) {
	if err := atomicfile.SyncPath(d.MemFS, commitLogPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return d.cloneBlocks(50 * rand.IntN(2)), nil
}

// cloneAfterWriteback returns all data, synced.
func (d *disk) cloneAfterWriteback() (*disk, error) {
	// CrashClone would revive the entries whose removal is not synced.
	err := syncDirectories(d.MemFS, "/")
	return d.cloneBlocks(100), err
}

func (d *disk) cloneBlocks(unsyncedPercent int) *disk {
	d.cloneMutex.Lock()
	defer d.cloneMutex.Unlock()
	return &disk{MemFS: d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})}
}

// syncDirectories skips a path that the process removes meanwhile.
func syncDirectories(fileSystem vfs.FS, root string) error {
	info, err := fileSystem.Stat(root)
	var names []string
	if err == nil && info.IsDir() {
		if names, err = fileSystem.List(root); err == nil {
			err = atomicfile.SyncPath(fileSystem, root)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		err = errors.Join(err, syncDirectories(fileSystem, path.Join(root, name)))
	}
	return err
}

// commitLog passes writes to the MemFS only when they are synced, and leaves the sync of the MemFS to
// cloneAfterPowerLoss. That sync copies the whole file, which is too slow for every commit.
type commitLog struct {
	vfs.File
	disk           *disk
	unsyncedWrites []fileWrite
}

type fileWrite struct {
	data   []byte
	offset int64
}

func (l *commitLog) WriteAt(data []byte, offset int64) (int, error) {
	l.unsyncedWrites = append(l.unsyncedWrites, fileWrite{bytes.Clone(data), offset})
	return len(data), nil
}

func (l *commitLog) Sync() error { return l.SyncData() }

func (l *commitLog) SyncData() error {
	l.disk.waitForSync()
	for _, write := range l.unsyncedWrites {
		if _, err := l.File.WriteAt(write.data, write.offset); err != nil {
			return err
		}
	}
	l.unsyncedWrites = nil
	return nil
}
