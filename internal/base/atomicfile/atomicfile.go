// Package atomicfile replaces small files, so that a reader never observes a partial file. Files have mode 0600.
package atomicfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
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

// Write is WriteTo on the file system of the operating system.
func Write(path string, data []byte, durability Durability) error {
	return WriteTo(vfs.Default, path, data, durability)
}

// WriteTo replaces the file at path with data.
func WriteTo(fileSystem vfs.FS, path string, data []byte, durability Durability) error {
	temporaryPath := filepath.Join(filepath.Dir(path), fmt.Sprint(".", filepath.Base(path), ".", rand.Uint64()))
	temporary, err := OpenPrivate(fileSystem, temporaryPath)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if _, err = temporary.WriteAt(data, 0); err == nil && durability == Sync {
		err = syncFile(temporary)
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), fileSystem.Remove(temporaryPath))
	}
	if durability == Sync {
		return SyncPath(fileSystem, filepath.Dir(path)) // A rename is durable only once its directory is.
	}
	return nil
}

// OpenPrivate opens the file at path for reading and writing. It creates a missing one with mode 0600.
func OpenPrivate(fileSystem vfs.FS, path string) (vfs.File, error) {
	if vfs.Root(fileSystem) == vfs.Default { // vfs.FS has no parameter for the mode, and vfs.Default uses 0666.
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		defer file.Close()
	}
	return fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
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

// WriteJSON is WriteJSONTo on the file system of the operating system.
func WriteJSON(path string, value any, durability Durability) error {
	return WriteJSONTo(vfs.Default, path, value, durability)
}

// WriteJSONTo replaces the file at path with the indented JSON encoding of value.
func WriteJSONTo(fileSystem vfs.FS, path string, value any, durability Durability) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteTo(fileSystem, path, append(data, '\n'), durability)
}
