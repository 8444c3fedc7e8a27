package monitor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/atomicfile"
)

// This file notices that a file of a running process was unlinked, replaced or truncated. Writes
// and syncs to such a file succeed, so nothing else would. It keeps a descriptor of each file, from which
// an unlinked or replaced one can be restored.
//
// All methods are safe for concurrent use, and do nothing on a nil receiver.

const (
	// maxImmutableChecks bounds the cost of a poll. The immutable files take turns.
	maxImmutableChecks = 16
	// copyBufferSize makes the buffer page-aligned, as a descriptor with direct I/O requires.
	copyBufferSize = 1 << 20
)

// FileWatcher holds the watches of one process.
type FileWatcher struct {
	onLoss     func(error)
	reportOnce sync.Once

	mutex     sync.Mutex
	watches   []*FileWatch
	nextIndex int
}

// NewFileWatcher returns a Watcher that calls onLoss once, with the first loss that a check finds. onLoss must not block.
func NewFileWatcher(onLoss func(error)) *FileWatcher { return &FileWatcher{onLoss: onLoss} }

// FileWatch expects path to name file, at no less than its present length. The caller may close file. The
// result is nil if file has no descriptor.
func (w *FileWatcher) Watch(path string, file vfs.File) *FileWatch {
	if w == nil || file.Fd() == vfs.InvalidFd {
		return nil
	}
	watch := &FileWatch{watcher: w, path: path}
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		watch.source = os.NewFile(uintptr(descriptor), path)
		if watch.identity, err = watch.source.Stat(); err != nil {
			_ = watch.source.Close()
		}
	}
	if err != nil {
		slog.Warn("cannot watch a file", "path", path, "error", err)
		return nil
	}
	watch.minLength.Store(watch.identity.Size())
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watches = append(w.watches, watch)
	return watch
}

// PollFiles checks every mutable file and the next few immutable ones.
func (w *FileWatcher) PollFiles() {
	if w == nil {
		return
	}
	var due []*FileWatch
	w.mutex.Lock()
	for index, watch := range w.watches {
		if watch.isMutable.Load() || index >= w.nextIndex && index < w.nextIndex+maxImmutableChecks {
			due = append(due, watch)
		}
	}
	if w.nextIndex += maxImmutableChecks; w.nextIndex >= len(w.watches) {
		w.nextIndex = 0
	}
	w.mutex.Unlock()
	for _, watch := range due {
		watch.Check()
	}
}

// RestoreFiles calls Restore on every watch.
func (w *FileWatcher) RestoreFiles() (err error) {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	watches := slices.Clone(w.watches)
	w.mutex.Unlock()
	for _, watch := range watches {
		err = errors.Join(err, watch.Restore())
	}
	return err
}

// FileWatch observes one file.
type FileWatch struct {
	watcher                *FileWatcher
	path                   string
	identity               os.FileInfo
	minLength              atomic.Int64
	isMutable, isCheckOnly atomic.Bool

	mutex sync.Mutex
	// source is nil after Stop.
	source *os.File
	// restored identifies the last copy that Restore has made.
	restored os.FileInfo
}

// SetLength sets the least length of the file, and marks it as mutable. It does not block.
func (w *FileWatch) SetLength(minLength int64) {
	if w != nil {
		w.minLength.Store(minLength)
		w.isMutable.Store(true)
	}
}

// DisableRestore is for a file whose outdated copy would be worse than none.
func (w *FileWatch) DisableRestore() {
	if w != nil {
		w.isCheckOnly.Store(true)
	}
}

// Stop must precede the removal or renaming of the file. It may be repeated.
func (w *FileWatch) Stop() {
	if w == nil {
		return
	}
	w.watcher.mutex.Lock()
	w.watcher.watches = slices.DeleteFunc(w.watcher.watches, func(other *FileWatch) bool { return other == w })
	w.watcher.mutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.source != nil {
		_ = w.source.Close() // Nothing was written through this descriptor.
		w.source = nil
	}
}

// Check reports a loss of the file to the Watcher.
func (w *FileWatch) Check() {
	if w != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.checkPath()
	}
}

// checkPath requires the mutex. It returns whether the path no longer names the file, and what it names instead.
func (w *FileWatch) checkPath() (isUnlinked bool, replacement os.FileInfo) {
	if w.source == nil {
		return false, nil
	}
	var loss error
	minLength := w.minLength.Load()
	switch info, err := os.Stat(w.path); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR):
		isUnlinked, loss = true, fmt.Errorf("%s was deleted", w.path)
	case err != nil:
		return false, nil
	case !os.SameFile(info, w.identity):
		isUnlinked, replacement, loss = true, info, fmt.Errorf("%s was replaced", w.path)
	case info.Size() < minLength:
		loss = fmt.Errorf("%s was truncated from %d to %d bytes", w.path, minLength, info.Size())
	default:
		return false, nil
	}
	w.watcher.reportOnce.Do(func() { w.watcher.onLoss(loss) })
	return isUnlinked, replacement
}

// Restore is Check, and durably copies an unlinked or replaced file back to its path. Later writes do not
// reach the copy, so a mutable file needs another call after the last one.
func (w *FileWatch) Restore() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isUnlinked, replacement := w.checkPath()
	hasCopy := os.SameFile(replacement, w.restored)
	if !isUnlinked || w.isCheckOnly.Load() || hasCopy && !w.isMutable.Load() {
		return nil
	}
	var err error
	if replacement != nil && !hasCopy {
		err = RenameAside(vfs.Default, w.path)
	}
	if err == nil {
		err = w.copyToPath()
	}
	if err != nil {
		return fmt.Errorf("restore %s: %w", w.path, err)
	}
	return nil
}

// ReplacedPrefix starts the name that RenameAside gives a file.
const ReplacedPrefix = "replaced-"

// RenameAside keeps a file that this process has not written under a name that it does not use.
func RenameAside(fileSystem vfs.FS, path string) error {
	return fileSystem.Rename(path, fileSystem.PathJoin(fileSystem.PathDir(path), ReplacedPrefix+fileSystem.PathBase(path)))
}

func (w *FileWatch) copyToPath() error {
	info, err := w.source.Stat()
	if err = errors.Join(err, atomicfile.CreateDirectory(vfs.Default, filepath.Dir(w.path))); err != nil {
		return err
	}
	err = atomicfile.ReplaceFileFunc(vfs.Default, w.path, func(copied io.Writer) error {
		_, err := io.CopyBuffer(struct{ io.Writer }{copied}, io.NewSectionReader(w.source, 0, info.Size()), make([]byte, copyBufferSize))
		return err
	})
	if err == nil {
		w.restored, err = os.Stat(w.path)
	}
	return err
}
