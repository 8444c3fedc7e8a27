// Package pebblefile classifies the files in the directory of a Pebble DB, for which Pebble exports no function.
package pebblefile

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Kind is the role of a file.
type Kind uint8

// The kinds of files. Other includes the lock and temporary files.
const (
	Other Kind = iota
	Table
	Log
	Manifest
	// Marker is an empty file whose name selects the manifest or states the format version.
	Marker
	Options
)

// GetKind returns the kind of the file with a base name.
func GetKind(name string) Kind {
	if strings.HasPrefix(name, "marker.") {
		return Marker
	}
	withoutNumber := strings.Trim(name, "0123456789")
	switch withoutNumber {
	case name:
	case ".sst":
		return Table
	case ".log":
		return Log
	case "MANIFEST-":
		return Manifest
	case "OPTIONS-":
		return Options
	}
	return Other
}

// CompareNames orders the files of one kind by their numbers, which rise with their creation.
func CompareNames(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// List returns the files whose kind is not Other, sorted by CompareNames. A missing directory has none.
func List(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.SortFunc(names, CompareNames)
	return slices.DeleteFunc(names, func(name string) bool { return GetKind(name) == Other }), err
}
