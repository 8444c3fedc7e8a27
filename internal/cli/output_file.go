package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// writebackSize is the number of bytes after which the disk starts to write them.
const writebackSize = 8 << 20

// createFile writes a new file through a temporary one, so that path never holds partial content. The caller
// must sync the directory before it reports success, because the envelope may be purged next.
func createFile(path string, writeContent func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%q exists; remove it or choose another path", path)
	}
	temporary, err := os.CreateTemp(filepath.Dir(path), ".serafin-*.partial")
	if err != nil {
		return err
	}
	if err = writeContent(&writebackWriter{file: temporary}); err == nil {
		err = temporary.Sync()
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return nil
}

// writebackWriter lets the disk work during a download, which leaves little for the final fsync.
type writebackWriter struct {
	file      *os.File
	dirtySize int
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	byteCount, err := w.file.Write(data)
	if w.dirtySize += byteCount; w.dirtySize >= writebackSize {
		w.dirtySize = 0
		_ = unix.SyncFileRange(int(w.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // The fsync reports any failure.
	}
	return byteCount, err
}
