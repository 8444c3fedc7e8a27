package salvage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/disk/inventory"
)

// Layout names the files from which a DB is read.
type Layout struct {
	Tables []Table  `json:"tables"`
	Logs   []string `json:"logs"`
}

// Table is the part of a table file that belongs to the DB.
type Table struct {
	File string `json:"file"`
	// Length is 0 if the file was missing.
	Length int64 `json:"length"`
	Span
	// MinSequence replaces lower sequences. The rows of an ingested table have none of their own.
	MinSequence uint64 `json:"min_sequence"`
}

// unknownSpan is that of a table without a manifest. No key of a records DB starts with 0xff.
var unknownSpan = Span{End: []byte{0xff}}

// ReadLayout describes the files in directory, except unusableFiles. It takes what it can from the
// manifest, for which it calls openReadOnly.
func ReadLayout(fileSystem vfs.FS, directory string, unusableFiles []string, openReadOnly func(vfs.FS, string) (*pebble.DB, error)) (layout Layout, err error) {
	names, err := inventory.ListPebbleFiles(fileSystem, directory)
	if err != nil {
		return layout, err
	}
	db, err := openReadOnly(manifestFS{fileSystem, names, unusableFiles}, directory)
	if err == nil {
		layout.Tables, err = listTables(db)
		err = errors.Join(err, db.Close())
	}
	if err != nil && !atomicfile.IsDamage(err) {
		return layout, err
	}
	isHandled := map[string]bool{}
	for _, name := range unusableFiles {
		isHandled[name] = true
	}
	layout.Tables = slices.DeleteFunc(layout.Tables, func(table Table) bool { return isHandled[table.File] })
	for _, table := range layout.Tables {
		isHandled[table.File] = true
	}
	for _, name := range slices.Backward(names) {
		if kind := inventory.GetPebbleFileKind(name); kind == inventory.PebbleLog && !isHandled[name] {
			layout.Logs = append(layout.Logs, name)
		} else if kind == inventory.PebbleTable && !isHandled[name] && isTableReadable(fileSystem, fileSystem.PathJoin(directory, name)) {
			layout.Tables = append(layout.Tables, Table{File: name, Span: unknownSpan})
		}
	}
	for index, table := range layout.Tables {
		if info, err := fileSystem.Stat(fileSystem.PathJoin(directory, table.File)); err == nil {
			layout.Tables[index].Length = info.Size()
		}
	}
	return layout, nil
}

// isTableReadable is false for the output of an interrupted compaction.
func isTableReadable(fileSystem vfs.FS, path string) bool {
	opened := table{fs: fileSystem, path: path}
	err := errors.Join(opened.open(), opened.close())
	return opened.reader != nil || !atomicfile.IsDamage(err)
}

func listTables(db *pebble.DB) (tables []Table, err error) {
	levels, err := db.SSTables()
	for _, info := range slices.Concat(levels...) {
		span := Span{bytes.Clone(info.Smallest.UserKey), bytes.Clone(info.Largest.UserKey)}
		if !info.Largest.IsExclusiveSentinel() {
			span.End = append(span.End, 0)
		}
		tables = append(tables, Table{File: info.BackingSSTNum.String() + ".sst", Span: span, MinSequence: uint64(info.SmallestSeqNum)})
	}
	return tables, err
}

// manifestFS lets Pebble load the manifest of a DB whose other files are damaged or missing.
type manifestFS struct {
	vfs.FS
	names, unusableFiles []string
}

func (m manifestFS) List(string) (names []string, _ error) {
	for _, name := range slices.Concat(m.names, m.unusableFiles) {
		kind := inventory.GetPebbleFileKind(name)
		if kind == inventory.PebbleTable || kind == inventory.PebbleMarker && (!slices.Contains(m.unusableFiles, name) || !slices.Contains(m.names, name)) {
			names = append(names, name)
		}
	}
	return names, nil
}

func (m manifestFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(m.unusableFiles, m.PathBase(path)) {
		return nil, fs.ErrNotExist
	}
	return m.FS.Open(path, options...)
}

func (manifestFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
