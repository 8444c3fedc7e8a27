// Package atomicfile replaces small files, so that a reader never observes a partial file. Files have mode 0600.
package atomicfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Durability selects whether a write waits for the disk.
type Durability bool

const (
	// Sync leaves the new content after a power failure, or either version if Write had not returned.
	Sync Durability = true
	// NoSync is for files that are rewritten after every restart.
	NoSync Durability = false
)

// ErrSyncFailed is wrapped by the error of SyncPath if the path could be opened. The kernel may have
// dropped the changes, so a repeated sync would prove nothing.
var ErrSyncFailed = errors.New("fsync failed")

type syncer interface{ Sync() error }

// syncFile is replaced by tests, which cannot observe an fsync otherwise.
var syncFile = syncer.Sync

// Write replaces the file at path with data.
func Write(path string, data []byte, durability Durability) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if _, err = temporary.Write(data); err == nil && durability == Sync {
		err = syncFile(temporary)
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(temporary.Name()))
	}
	if durability == Sync {
		return SyncPath(vfs.Default, filepath.Dir(path)) // A rename is durable only once its directory is.
	}
	return nil
}

// SyncPath makes the entries of a directory, or the content of a file, durable.
func SyncPath(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	if err = syncFile(file); err != nil {
		err = fmt.Errorf("%w: %w", ErrSyncFailed, err)
	}
	return errors.Join(err, file.Close())
}

// WriteJSON replaces the file at path with the indented JSON encoding of value.
func WriteJSON(path string, value any, durability Durability) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, append(data, '\n'), durability)
}
