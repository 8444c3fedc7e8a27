// Package atomicfile replaces small files, so that a reader never observes a partial file. Files have mode 0600.
package atomicfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Durability selects whether a write waits for the disk.
type Durability bool

const (
	// Sync leaves either the old or the new content after a power failure.
	Sync Durability = true
	// NoSync is for files that are rewritten after every restart.
	NoSync Durability = false
)

// Write replaces the file at path with data.
func Write(path string, data []byte, durability Durability) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if _, err = temporary.Write(data); err == nil && durability == Sync {
		err = temporary.Sync()
	}
	if err = errors.Join(err, temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(temporary.Name()))
	}
	return nil
}

// WriteJSON replaces the file at path with the indented JSON encoding of value.
func WriteJSON(path string, value any, durability Durability) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return Write(path, append(data, '\n'), durability)
}
