package pack

// A restore of the store's directory alone brings back deleted copies, and nothing else on the node shows it. So a counter that rises
// after deletes is kept both in the directory and outside it. The store counts as restored if its own is behind.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/syncutil"
)

const deleteCounterFile = "delete-counter"

// deleteCounter is unused if outerPath is empty.
type deleteCounter struct {
	outerPath string
	// mutex guards value and the files.
	mutex syncutil.ChannelMutex
	value uint64
	// isOutdated is set by a delete, and by EraseDeletedFiles.
	isOutdated atomic.Bool
}

// readDeleteCounter returns 0 for a file that is missing or damaged.
func (s *Store) readDeleteCounter(path string) uint64 {
	data, err := atomicfile.ReadFile(s.disk.fs, path)
	if err == nil && len(data) == 16 && binary.LittleEndian.Uint64(data) == ^binary.LittleEndian.Uint64(data[8:]) {
		return binary.LittleEndian.Uint64(data)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read a counter of deletes", "path", path, "length", len(data), "error", err)
	}
	return 0
}

// loadDeleteCounter must follow loadWatermark.
func (s *Store) loadDeleteCounter(outerPath string, onRestore func() error) {
	if s.deletes.outerPath = outerPath; outerPath == "" {
		return
	}
	inner, outer := s.readDeleteCounter(s.disk.getPath(deleteCounterFile)), s.readDeleteCounter(outerPath)
	if inner < outer {
		slog.Warn("the files are older than the rest of the data directory; all copies count as restored", "directory", s.disk.directory)
		err := s.MarkRestored()
		if onRestore != nil {
			err = errors.Join(err, onRestore())
		}
		if err != nil {
			// A full disk must not stop the start. The counters stay as they are, so the next start finds the restore again.
			slog.Warn("the restore of the files is marked only in memory", "error", err)
			s.restore.saved.Store(&watermark{unixMicro: s.restore.openUnixMicro})
			s.deletes.outerPath = ""
		}
	}
	// The last deletes of the previous run may not have been counted.
	s.deletes.value = max(inner, outer)
	s.deletes.isOutdated.Store(true)
}

// saveDeleteCounter raises both counters if there was a delete since its last success.
func (s *Store) saveDeleteCounter() error {
	s.deletes.mutex.Lock()
	defer s.deletes.mutex.Unlock()
	if s.deletes.outerPath == "" || !s.deletes.isOutdated.Swap(false) {
		return nil
	}
	s.deletes.value++
	value := s.deletes.value
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, value), ^value)
	// In this order, a crash does not look like a restore.
	for _, path := range []string{s.disk.getPath(deleteCounterFile), s.deletes.outerPath} {
		if err := atomicfile.WriteTo(s.disk.fs, path, data, atomicfile.Sync); err != nil {
			s.deletes.isOutdated.Store(true)
			return fmt.Errorf("save the counter of deletes: %w", err)
		}
	}
	return nil
}

// saveDeleteCounterOrWarn lets deletes free a disk that is too full for the counter.
func (s *Store) saveDeleteCounterOrWarn() {
	if err := s.saveDeleteCounter(); err != nil {
		slog.Warn("a restore of the files alone would not be detected", "error", err)
	}
}
