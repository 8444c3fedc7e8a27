package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errDetached = errors.New("file was deleted, replaced or truncated")

// diskFile is an open file that can tell whether its path still refers to it.
type diskFile struct {
	vfs.File
	disk *disk
	path string
	// inode is 0 on an in-memory file system.
	inode uint64
}

type fileStatus struct {
	inode uint64
	size  int64
}

func getFileStatus(info vfs.FileInfo) fileStatus {
	status := fileStatus{size: info.Size()}
	if system, isNative := info.Sys().(*syscall.Stat_t); isNative {
		status.inode = system.Ino
	}
	return status
}

func (d *disk) statPath(path string) (fileStatus, error) {
	info, err := d.fs.Stat(path)
	if err != nil {
		return fileStatus{}, err
	}
	return getFileStatus(info), nil
}

// wrapFile closes file if it fails.
func (d *disk) wrapFile(path string, file vfs.File) (*diskFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &diskFile{File: file, disk: d, path: path, inode: getFileStatus(info).inode}, nil
}

// checkAttached returns errDetached unless the path refers to this file and the file has at least
// minLength bytes. Reads, writes and syncs all succeed on an unlinked file, but its data is lost on close.
func (f *diskFile) checkAttached(minLength int64) error {
	status, err := f.statOwnPath()
	if errors.Is(err, fs.ErrNotExist) || err == nil && (status.inode != f.inode || status.size < minLength) {
		return fmt.Errorf("%s: %w", f.path, errDetached)
	}
	return err
}

// writeBytes returns errDetached if the file ends before offset. The write would hide that truncation from
// every later check of the length.
func (f *diskFile) writeBytes(data []byte, offset int64) error {
	if err := f.checkAttached(offset); err != nil {
		return err
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return describeWriteError(f.path, err)
	}
	return nil
}

// makeDurable returns nil if the file's first length bytes survive a crash under its path.
func (f *diskFile) makeDurable(length int64) error {
	if err := f.disk.checkSync(f.path, f.SyncData()); err != nil {
		return err
	}
	return f.checkAttached(length)
}

// restoreIfUnlinked copies the first length bytes of the open file back to its path, if the path no
// longer refers to it. The file must not be written afterwards.
func (f *diskFile) restoreIfUnlinked(length int64) error {
	if length == 0 || !errors.Is(f.checkAttached(0), errDetached) {
		return nil
	}
	slog.Error("the active pack was deleted or replaced; restoring it from the open file", "path", f.path, "length", length)
	d, directory := f.disk, f.disk.fs.PathDir(f.path)
	restored, err := d.createFile(d.getPath(restoreFile))
	if err != nil {
		return err
	}
	if _, err = io.Copy(restored, io.NewSectionReader(f, 0, length)); err == nil {
		err = restored.makeDurable(0)
	}
	if err := errors.Join(err, restored.Close(), d.makeDirectory(directory)); err != nil {
		return err
	}
	if err := d.fs.Rename(restored.path, f.path); err != nil {
		return err
	}
	return d.syncDirectory(directory)
}
