package multiraft

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// walCategory is the category under which Pebble creates its write-ahead logs.
	walCategory vfs.DiskWriteCategory = "pebble-wal"
	// walPaddingLength zeros follow a write that extends a log. Pebble reads zeros as the log's end.
	walPaddingLength = 256 << 10
)

var walPadding [walPaddingLength]byte

// paddingFS makes most syncs of a new write-ahead log overwrites, which need no commit of the file
// system's journal. Pebble gets the same from recycling logs, but only after two memtable flushes.
// See journal/wal-padding.md.
type paddingFS struct{ vfs.FS }

func (f paddingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return &paddedFile{File: file}, nil
}

func (f paddingFS) Unwrap() vfs.FS { return f.FS }

type paddedFile struct {
	vfs.File
	writtenLength, paddedLength int64
}

func (f *paddedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	if f.writtenLength += int64(count); err == nil && f.writtenLength > f.paddedLength {
		f.paddedLength = f.writtenLength + walPaddingLength
		_, err = f.WriteAt(walPadding[:], f.writtenLength)
	}
	return count, err
}
