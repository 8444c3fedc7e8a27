package multiraft

import "github.com/cockroachdb/pebble/v2/vfs"

// nonPreallocatingFS ignores Pebble's preallocation, which has no option. Pebble reserves 110% of the largest
// memtable for each log, also for the small first ones, and keeps eight logs for reuse: 560 MB for 30 MB of writes.
type nonPreallocatingFS struct{ vfs.FS }

type nonPreallocatingFile struct{ vfs.File }

func (nonPreallocatingFile) Preallocate(_, _ int64) error { return nil }

func disablePreallocation(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return nonPreallocatingFile{file}, nil
}

func (fs nonPreallocatingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return disablePreallocation(fs.FS.Create(name, category))
}

func (fs nonPreallocatingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return disablePreallocation(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs nonPreallocatingFS) Unwrap() vfs.FS { return fs.FS }
