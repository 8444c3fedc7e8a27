package inventory

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
)

// trackingFS keeps the inventory current with what Pebble does in its directory.
type trackingFS struct {
	vfs.FS
	inventory *Inventory
	onDamage  func(error)
}

// WrapFS returns the file system on which the DB must be opened. It calls onDamage if the device cannot read a file of the DB.
func (i *Inventory) WrapFS(onDamage func(error)) vfs.FS {
	return &trackingFS{i.options.FS, i, onDamage}
}

func (t *trackingFS) Unwrap() vfs.FS { return t.FS }

func (t *trackingFS) isTracked(path string) bool {
	kind := GetPebbleFileKind(t.PathBase(path))
	return t.PathDir(path) == t.inventory.options.DBDirectory && kind != PebbleOther && kind != PebbleOptions
}

// createFile lists the file at path before it calls create.
func (t *trackingFS) createFile(path string, create func() (vfs.File, error)) (vfs.File, error) {
	i := t.inventory
	added, err := i.addEntry(t.PathBase(path))
	// The last flush must succeed even if the directory was deleted.
	if err = errors.Join(err, atomicfile.CreateDirectory(t.FS, i.options.DBDirectory), t.syncBeforeMarker(path)); err != nil {
		return nil, err
	}
	file, err := create()
	if err != nil {
		return nil, errors.Join(err, i.removeFile(added.name, func() error { return nil }))
	}
	tracked := &trackedFile{File: file, inventory: i, entry: added, path: path, isTable: GetPebbleFileKind(added.name) == PebbleTable}
	return tracked, i.changeEntry(added, func() {
		i.unsyncedCreations = append(i.unsyncedCreations, added)
		if !tracked.isTable {
			added.hasFingerprint, added.watch = true, i.options.Watcher.Watch(path, file)
			added.watch.SetLength(0)
		}
	})
}

func (t *trackingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	create := func() (vfs.File, error) { return t.FS.Create(path, category) }
	if !t.isTracked(path) {
		return create()
	}
	// Pebble creates its first manifest again after a crash that preceded the marker.
	if existing, _ := t.inventory.findEntry(t.PathBase(path)); existing != nil {
		if err := t.Remove(path); err != nil {
			return nil, err
		}
	}
	return t.createFile(path, create)
}

// ReuseForWrite is called only for logs.
func (t *trackingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return t.createFile(path, func() (file vfs.File, err error) {
		err = t.inventory.removeFile(t.PathBase(oldPath), func() (err error) {
			if file, err = t.FS.ReuseForWrite(oldPath, path, category); errors.Is(err, fs.ErrNotExist) {
				file, err = t.FS.Create(path, category)
			}
			return err
		})
		return file, err
	})
}

// Link adds the tables of a snapshot.
func (t *trackingFS) Link(oldPath, path string) error {
	if !t.isTracked(path) {
		return t.FS.Link(oldPath, path)
	}
	file, err := t.createFile(path, func() (vfs.File, error) {
		if err := t.FS.Link(oldPath, path); err != nil {
			return nil, err
		}
		return t.FS.Open(path)
	})
	if err != nil {
		return err
	}
	_, err = io.Copy(&file.(*trackedFile).content, file)
	return errors.Join(err, file.Sync(), file.Close())
}

func (t *trackingFS) Remove(path string) error {
	remove := func() error { return t.FS.Remove(path) }
	if !t.isTracked(path) {
		return remove()
	}
	if err := t.syncBeforeMarker(path); err != nil {
		return err
	}
	return t.inventory.removeFile(t.PathBase(path), remove)
}

// syncBeforeMarker orders the creation of a manifest, that of its marker, and the removal of the previous
// marker. Pebble syncs the directory only after all three, so a power loss could leave a marker of nothing.
func (t *trackingFS) syncBeforeMarker(path string) error {
	if GetPebbleFileKind(t.PathBase(path)) != PebbleMarker {
		return nil
	}
	return atomicfile.SyncPath(t.FS, t.PathDir(path))
}

// Open first restores a table that was deleted, which Pebble would report as corruption.
func (t *trackingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !t.isTracked(path) {
		return t.FS.Open(path, options...)
	}
	_, watch := t.inventory.findEntry(t.PathBase(path))
	if err := watch.Restore(); err != nil {
		return nil, err
	}
	file, err := t.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file, t.onDamage}, nil
}

func (t *trackingFS) OpenDir(path string) (vfs.File, error) {
	file, err := t.FS.OpenDir(path)
	if err != nil || path != t.inventory.options.DBDirectory {
		return file, err
	}
	return trackedDirectory{file, t.inventory}, nil
}

type trackedDirectory struct {
	vfs.File
	inventory *Inventory
}

func (d trackedDirectory) Sync() error { return d.inventory.syncDirectory(d.File.Sync) }

type readOnlyFile struct {
	vfs.File
	onDamage func(error)
}

func (f readOnlyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if atomicfile.IsDamage(err) && !errors.Is(err, io.EOF) {
		f.onDamage(err)
	}
	return count, err
}

// trackedFile is written sequentially, by one goroutine at a time.
type trackedFile struct {
	vfs.File
	inventory *Inventory
	entry     *entry
	path      string
	// A table is listed once it is complete, and any other file after each sync.
	isTable bool
	content fingerprintWriter
	synced  fingerprint
	// hasFailed means that the file may differ from content.
	hasFailed bool
}

func (f *trackedFile) Write(data []byte) (int, error) {
	f.entry.watch.Check() // The write would extend a truncated file again.
	_, _ = f.content.Write(data)
	count, err := f.File.Write(data)
	if err == nil {
		f.entry.watch.SetLength(f.content.length)
	} else {
		f.hasFailed = true
	}
	return count, err
}

func (f *trackedFile) Sync() error     { return f.recordSync(f.File.Sync()) }
func (f *trackedFile) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *trackedFile) recordSync(err error) error {
	if err != nil || f.hasFailed {
		return err
	}
	isFirstSync := f.synced.length == 0
	if f.synced = f.content.getFingerprint(); f.isTable {
		return nil
	}
	if err = f.inventory.changeEntry(f.entry, func() { f.entry.fingerprint = f.synced }); err == nil && isFirstSync {
		err = f.inventory.Sync() // Content.ReleaseUnsyncedLogs relies on this.
	}
	return err
}

func (f *trackedFile) Close() (err error) {
	if f.isTable && f.synced.length == f.content.length {
		err = f.inventory.changeEntry(f.entry, func() {
			f.entry.fingerprint, f.entry.hasFingerprint = f.synced, true
			f.entry.watch = f.inventory.options.Watcher.Watch(f.path, f.File)
		})
	}
	return errors.Join(err, f.File.Close())
}
