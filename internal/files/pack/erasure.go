package pack

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
)

// EraseDeletedFiles compacts each log pack that has bytes of a file to which the index does not refer, however few. It goes on after a pack that fails.
func (s *Store) EraseDeletedFiles(ctx context.Context) (firstErr error) {
	if err := s.index.packs.loadStates(); err != nil {
		return err
	}
	// A copy of the directory from between a delete and its compaction has the file's bytes too.
	defer s.saveDeleteCounterOrWarn()
	defer s.deletes.isOutdated.Store(true)
	for _, id := range s.index.packs.listPacks(packID{}) {
		if err := s.erasePack(ctx, id); err != nil && firstErr == nil {
			firstErr = fmt.Errorf("compact %s: %w", s.disk.getPackPath(id, ids.FileKey{}), err)
		}
	}
	return firstErr
}

func (s *Store) erasePack(ctx context.Context, id packID) error {
	if state, _ := s.index.packs.getState(id); state.flags&(flagHasDeadFile|flagHasUntrackedCopy|flagHasUnreadRange) == 0 {
		var hasUnindexedBytes bool
		err := s.background.RunWork(ctx, pacing.WeightMaintenance, func() (err error) {
			hasUnindexedBytes, err = s.hasUnindexedBytes(id)
			return err
		})
		if err != nil || !hasUnindexedBytes {
			return err
		}
	}
	s.index.packs.requestErasure(id)
	err := s.Compact(ctx)
	if _, isOnDisk := s.index.packs.getState(id); !isOnDisk {
		return nil
	} else if err == nil {
		return errors.New("it has a damaged or unreadable file, which may be a last copy")
	}
	return err
}

// hasUnindexedBytes reads the headers of a log pack. It finds what no flag records: an incomplete batch, a range with
// a damaged header, and a copy that a replay has skipped.
func (s *Store) hasUnindexedBytes(id packID) (bool, error) {
	path, activePack := s.disk.getPackPath(id, ids.FileKey{}), s.activePack.Load()
	state, _ := s.index.packs.getState(id)
	offset := int64(preambleLength)
	for offset < state.length {
		recordLocation := location{pack: id, offset: uint32(offset)}
		h, isValid := s.readHeader(recordLocation)
		if !isValid {
			return true, nil
		}
		if h.kind == kindFile {
			if current, err := s.index.getEntry(h.key); err != nil || current.location != recordLocation {
				return err == nil, err
			}
		}
		offset += h.getRecordLength()
	}
	if activePack != nil && activePack.path == path {
		return false, nil // A batch that fails seals the pack, so the bytes after offset are a write in progress.
	}
	status, err := s.disk.statPath(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return status.size > offset, err
}

func (t *packTable) requestErasure(id packID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.states[id]; state != nil {
		state.isErasureRequested = true
		t.trackStateLocked(id, state)
	}
}

// GetDeletedRepairTime returns the latest time at which a repair or a move has made a copy that this run has deleted, other than by an eviction.
func (s *Store) GetDeletedRepairTime() time.Time {
	return time.UnixMicro(s.deletedRepairUnixMicro.Load())
}

// SetDeleteObserver makes each call that may have changed GetDeletedRepairTime call observe, which may block, before it returns.
func (s *Store) SetDeleteObserver(observe func()) { s.deleteObserver.Store(&observe) }

// TakeUnconfirmedKeys returns the files that this node has received with an unconfirmed origin since the last call. With hasOverflowed, some are missing.
func (s *Store) TakeUnconfirmedKeys() (keys []ids.FileKey, hasOverflowed bool) {
	return s.unconfirmedKeys.takeKeys(maxKeySetSize)
}

// recordDeletedCopy precedes the removal of e from the index. The copy of a referenced file belongs to no purge, but
// a delayed request may have found the reference before a purge. So a copy that is not older than UploadedBefore counts.
func (s *Store) recordDeletedCopy(e entry, condition DeleteCondition) {
	isEvicted := condition.IsReferenced && e.uploadUnixMicro < condition.UploadedBefore.UnixMicro()
	if e.hasCopy() && !isEvicted && e.origin != OriginUpload && e.uploadUnixMicro > s.deletedRepairUnixMicro.Load() {
		s.deletedRepairUnixMicro.Store(e.uploadUnixMicro)
	}
}

// StatHeldCopy is Stat that also finds a damaged copy.
func (s *Store) StatHeldCopy(key ids.FileKey) (info Info, isHeld bool, err error) {
	e, err := s.getCopyEntry(key)
	if errors.Is(err, ErrNotFound) {
		return Info{}, false, nil
	}
	return s.describeEntry(e), err == nil, err
}

// RemoveDamagedRanges removes the saved ranges with damaged headers. It fails if checkAge does for the time at which one was saved.
func (s *Store) RemoveDamagedRanges(checkAge func(saveTime time.Time) error) error {
	directory := s.disk.getPath(damagedDirectory)
	names, err := s.disk.fs.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		path := s.disk.getPath(damagedDirectory, name)
		info, err := s.disk.fs.Stat(path)
		if err == nil {
			err = checkAge(info.ModTime())
		}
		if err == nil {
			err = errors.Join(s.disk.removeFile(path), s.disk.syncDirectory(directory))
		}
		if err != nil {
			return fmt.Errorf("remove %s: %w", path, err)
		}
	}
	return err
}
