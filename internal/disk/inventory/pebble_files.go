package inventory

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file classifies the files in the directory of a Pebble DB, for which Pebble exports no function.

// PebbleFileKind is the role of a file.
type PebbleFileKind uint8

// The kinds of files. Other includes the lock and temporary files.
const (
	PebbleOther PebbleFileKind = iota
	PebbleTable
	PebbleLog
	PebbleManifest
	// Marker is an empty file whose name selects the manifest or states the format version.
	PebbleMarker
	PebbleOptions
)

// GetPebbleFileKind returns the kind of the file with a base name.
func GetPebbleFileKind(name string) PebbleFileKind {
	if strings.HasPrefix(name, "marker.") {
		return PebbleMarker
	}
	withoutNumber := strings.Trim(name, "0123456789")
	switch withoutNumber {
	case name:
	case ".sst":
		return PebbleTable
	case ".log":
		return PebbleLog
	case "MANIFEST-":
		return PebbleManifest
	case "OPTIONS-":
		return PebbleOptions
	}
	return PebbleOther
}

// ComparePebbleFileNames orders the files of one kind by their numbers, which rise with their creation.
func ComparePebbleFileNames(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// ListPebbleFiles returns the files whose kind is not Other, sorted by CompareNames. A missing directory has none.
func ListPebbleFiles(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.SortFunc(names, ComparePebbleFileNames)
	return slices.DeleteFunc(names, func(name string) bool { return GetPebbleFileKind(name) == PebbleOther }), err
}
