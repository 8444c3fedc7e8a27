package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// writebackSize is the number of bytes after which the disk starts to write them.
const writebackSize = 8 << 20

// createFile writes a new file, which gets its name only once it is complete and durable. It never replaces a file. The
// caller must sync the directory before it reports success, because the envelope may be purged next.
func createFile(path string, writeContent func(io.Writer) error) error {
	writeDurably := func(file *os.File) error {
		if err := writeContent(&writebackWriter{file: file}); err != nil {
			return err
		}
		return file.Sync()
	}
	err := fs.ErrExist
	if _, statErr := os.Lstat(path); statErr != nil {
		err = createThroughUnnamedFile(path, writeDurably)
	}
	if errors.Is(err, errNoUnnamedFile) {
		err = createThroughHiddenFile(path, writeDurably)
	}
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%q exists; remove it or choose another path", path)
	}
	return err
}

// errNoUnnamedFile occurs on file systems such as NFS and FAT.
var errNoUnnamedFile = errors.New("open with O_TMPFILE failed")

// createThroughUnnamedFile leaves no partial file, however the process ends.
func createThroughUnnamedFile(path string, writeContent func(*os.File) error) error {
	file, err := os.OpenFile(filepath.Dir(path), os.O_WRONLY|unix.O_TMPFILE, 0o600)
	if err != nil {
		return errNoUnnamedFile
	}
	defer file.Close()
	if err := writeContent(file); err != nil {
		return err
	}
	descriptorPath := fmt.Sprint("/proc/self/fd/", file.Fd())
	if err := unix.Linkat(unix.AT_FDCWD, descriptorPath, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err != nil {
		return &os.LinkError{Op: "link", Old: descriptorPath, New: path, Err: err}
	}
	return nil
}

func createThroughHiddenFile(path string, writeContent func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".serafin-*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(writeContent(file), file.Close()); err != nil {
		return err
	}
	// FAT has no hard links, and NFS has no RENAME_NOREPLACE.
	if err = unix.Renameat2(unix.AT_FDCWD, file.Name(), unix.AT_FDCWD, path, unix.RENAME_NOREPLACE); errors.Is(err, unix.EINVAL) {
		return os.Link(file.Name(), path)
	}
	return os.NewSyscallError("rename to "+path, err)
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
