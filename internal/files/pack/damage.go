package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"serafin.example/store/internal/base/ids"
)

// A copy whose read fails leaves the summaries and lists, so that repair replaces it. The failure may be
// transient and the copy the last one, so its entry and its pack stay until a new copy or a delete
// supersedes it, and every later read tries it again.

// readCopy calls read with the file's entry, and marks the copy if read finds it damaged.
func (s *Store) readCopy(key ids.FileKey, read func(entry) error) (entry, error) {
	for {
		e, err := s.getCopyEntry(key)
		if err != nil {
			return entry{}, err
		}
		if e.isDamaged {
			if err := s.retryDamagedCopy(key, e); err != nil {
				return entry{}, err
			}
			continue
		}
		readErr := read(e)
		if isDamage(readErr) {
			s.reopenPack(e.pack)
			readErr = read(e)
		}
		if !isDamage(readErr) {
			return e, readErr
		}
		isMarked, err := s.index.setDamaged(key, e.location, true)
		if err != nil {
			return entry{}, err
		}
		if isMarked {
			s.queue.wakeConsumer() // a checkpoint may be due
			slog.Error("found a damaged copy of a file", "path", s.disk.getPackPath(e.pack, key), "offset", e.offset, "error", readErr)
			return entry{}, fmt.Errorf("%w: file %s: %s", ErrCorrupt, key.GetHash(), readErr.Error())
		}
		// The copy was replaced, deleted or marked during the read.
	}
}

// HasDamagedCopy reports whether the last read of the file's copy has failed.
func (s *Store) HasDamagedCopy(key ids.FileKey) bool {
	_, isDamaged := s.StatDamagedCopy(key)
	return isDamaged
}

// StatDamagedCopy is Stat for a file for which HasDamagedCopy is true.
func (s *Store) StatDamagedCopy(key ids.FileKey) (info Info, isDamaged bool) {
	e, err := s.getCopyEntry(key)
	return s.describeEntry(e), err == nil && e.isDamaged
}

// retryDamagedCopy returns nil if the copy is intact again.
func (s *Store) retryDamagedCopy(key ids.FileKey, e entry) error {
	if err := s.verifyHash(key, e); isDamage(err) {
		return ErrStillCorrupt
	} else if err != nil {
		return err
	}
	isChanged, err := s.index.setDamaged(key, e.location, false)
	if isChanged {
		slog.Warn("a damaged copy of a file is readable again", "path", s.disk.getPackPath(e.pack, key), "offset", e.offset)
	}
	return err
}

// reopenPack prepares the second attempt of a failed read.
func (s *Store) reopenPack(id packID) {
	s.RestoreActivePack()
	s.files.evictFile(id)
}

// RestoreActivePack saves the acknowledged records of the active pack if it was deleted or replaced.
// Otherwise it makes one system call.
func (s *Store) RestoreActivePack() {
	if file := s.activePack.Load(); file != nil && errors.Is(file.checkAttached(0), errDetached) {
		// The task fails only in a store that is stopping, and Close seals the pack too.
		_ = s.runTask(func(c *committer) error {
			if c.log.file == file {
				c.log.sealPack()
			}
			return nil
		})
	}
}

// processErrnos describe the process or the kernel, and say nothing about the file that was read.
var processErrnos = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EINTR}

// isDamage reports whether err makes a stored copy unusable, for now or for good. Such a copy is replaced, but never deleted for that reason alone.
func isDamage(err error) bool {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return !slices.Contains(processErrnos, errno)
	}
	return slices.ContainsFunc([]error{errChecksum, errDetached, fs.ErrNotExist, io.EOF}, func(target error) bool { return errors.Is(err, target) })
}
