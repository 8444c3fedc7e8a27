package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReplaceFile is a durable Write on any file system, for a path with a single writer.
func ReplaceFile(fileSystem vfs.FS, path string, data []byte) error {
	return ReplaceFileFunc(fileSystem, path, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// ReplaceFileFunc is ReplaceFile with the content that write produces.
func ReplaceFileFunc(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	temporaryPath := fileSystem.PathJoin(fileSystem.PathDir(path), "."+fileSystem.PathBase(path)+".new")
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), syncFile(file), file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncPath(fileSystem, fileSystem.PathDir(path))
}

// CreateDirectory durably creates a directory and its missing parents, with mode 0700.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	// With a trailing slash, PathDir would return path itself.
	path = filepath.Clean(path)
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	return errors.Join(fileSystem.MkdirAll(path, 0o700), SyncPath(fileSystem, parent))
}

// ReadFile returns the content of a file. With an error it returns the part that it could read.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// IsDamage reports whether an error of reading a file is due to the file. It is false for nil, and for
// errors of the environment, such as a missing permission, a held lock or a full disk.
func IsDamage(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return err != nil && (!isErrno || slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN}, errno))
}
