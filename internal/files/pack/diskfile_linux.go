package pack

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// statOwnPath does not request timestamps. Since Linux 6.13, reading them makes the next write
// update the inode, which the next sync may have to write too.
func (f *diskFile) statOwnPath() (fileStatus, error) {
	var status unix.Statx_t
	if f.inode != 0 && unix.Statx(unix.AT_FDCWD, f.path, 0, unix.STATX_INO|unix.STATX_SIZE, &status) == nil {
		return fileStatus{inode: status.Ino, size: int64(status.Size)}, nil
	}
	return f.disk.statPath(f.path)
}

// evictCachedPages makes later reads come from the disk. After a failed sync, Linux keeps pages that
// never reached the disk in the cache and marks them clean. A length of 0 extends to the end of the file.
func (f *diskFile) evictCachedPages(offset, length int64) error {
	if f.inode == 0 {
		return nil
	}
	start := offset &^ (maxFolioSize - 1)
	if length > 0 {
		length = (offset+length+maxFolioSize-1)&^(maxFolioSize-1) - start
	}
	return unix.Fadvise(int(f.Fd()), start, length, unix.FADV_DONTNEED)
}

// startWriteback waits for earlier writeback and starts that of the first length bytes. It makes nothing durable.
func (f *diskFile) startWriteback(length int64) error {
	return f.syncRange(length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}

// completeWriteback is startWriteback, and waits for it.
func (f *diskFile) completeWriteback(length int64) error {
	return f.syncRange(length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// syncRange replaces vfs.File.SyncTo, which is a full sync on every file system but ext4.
func (f *diskFile) syncRange(length int64, flags int) error {
	if f.Fd() == vfs.InvalidFd {
		return nil // A file in memory has no page cache.
	}
	return f.disk.checkSync(f.path, unix.SyncFileRange(int(f.Fd()), 0, length, flags))
}
