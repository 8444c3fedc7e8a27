package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
)

const (
	// compactionDelay lets the deletes of one cleanup round accumulate.
	compactionDelay = time.Second
	// compactionRetryDelay follows a failure.
	compactionRetryDelay = 5 * time.Second
	// progressCheckpointInterval bounds the progress that an idle store loses in a crash.
	progressCheckpointInterval = 10 * time.Minute
	// A batch of copies occupies the committer for about as long as one batch of live writes.
	compactionBatchBytes       = 1 << 20
	compactionBatchRecordCount = 256
)

// RunCompaction compacts packs as they become due, until ctx ends. It also saves the store's clock and
// cursors periodically. It must return before Close is called.
func (s *Store) RunCompaction(ctx context.Context) {
	ticker := time.NewTicker(progressCheckpointInterval)
	defer ticker.Stop()
	for delay := compactionDelay; clock.Sleep(ctx, delay) == nil; {
		delay = compactionDelay
		err := s.Compact(ctx)
		if err == nil {
			select {
			case <-s.index.packs.dueAdded:
			case <-ticker.C:
				err = s.checkpointIndex()
			case <-ctx.Done():
			}
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("pack compaction failed", "directory", s.disk.directory, "error", err)
			delay = compactionRetryDelay
		}
	}
}

// Compact rewrites and removes log packs, the active one included, until none is due. It tries a pack that fails only once, and returns the first error.
func (s *Store) Compact(ctx context.Context) (firstErr error) {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	for failedPacks := map[packID]bool{}; ctx.Err() == nil; {
		id, err := s.index.packs.selectDuePack(s.disk.readSpace().getCompactionBudget(), failedPacks)
		if err != nil || id == (packID{}) {
			return cmp.Or(firstErr, err)
		}
		if err := s.compactPack(ctx, id); err != nil {
			failedPacks[id], firstErr = true, cmp.Or(firstErr, fmt.Errorf("compact %s: %w", s.disk.getPackPath(id, ids.FileKey{}), err))
			if errors.Is(err, ErrDiskFull) || s.checkWritable() != nil {
				return firstErr // Each further pack would fail too, and a failed write makes another pack due.
			}
		}
	}
	return ctx.Err()
}

func (s *Store) compactPack(ctx context.Context, id packID) error {
	if state, _ := s.index.packs.getState(id); state.flags&flagIsDamaged != 0 {
		return errors.New("the pack is damaged, and the scrub has not verified its files yet")
	}
	err := s.runTask(func(c *committer) error {
		if c.log.id == id {
			c.log.sealPack()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.copyNeededRecords(ctx, id); err != nil {
		return err
	}
	if state, _ := s.index.packs.getState(id); state.liveBytes != 0 {
		s.index.packs.markDamaged(id)
		return fmt.Errorf("%d bytes of indexed files are unreadable", state.liveBytes)
	}
	// The previous checkpoint may list files of this pack whose tombstones are in it too.
	if err := s.checkpointIndex(); err != nil {
		return err
	}
	path := s.disk.getPackPath(id, ids.FileKey{})
	if err := s.disk.removeFile(path); err != nil {
		return err
	}
	s.files.evictFile(id)
	if err := s.disk.syncDirectory(s.disk.fs.PathDir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.index.packs.removePack(id)
	return nil
}

// copyNeededRecords appends the records of a sealed pack that a rebuild or cleanup still needs to the log.
func (s *Store) copyNeededRecords(ctx context.Context, id packID) error {
	file, err := s.disk.openFile(s.disk.getPackPath(id, ids.FileKey{}))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	state, _ := s.index.packs.getState(id)
	// Uploads leave only the reserve free, so a longer copy must keep them from taking the rest of its space.
	excessBytes := max(state.liveBytes+state.retainedBytes-s.disk.readSpace().reserveBytes/2, 0)
	s.disk.compactionBytes.Store(excessBytes)
	defer s.disk.compactionBytes.Store(0)
	copier := &packCopier{store: s, ctx: ctx, id: id, startTime: time.Now()}
	offset, err := copier.copyByHeaders(state.length)
	if err == nil {
		_, err = scanRecords(file, id.marker, offset, func(h *header, offset int64, payload []byte) error {
			return copier.visitRecord(h, offset, func() (iobuffer.Shared, error) { return iobuffer.CopyShared(payload), nil })
		})
	}
	if err != nil {
		return err
	}
	return copier.flushBatch()
}

// isRecordNeeded decides whether a record must outlive its pack. current is the entry of its key.
func (s *Store) isRecordNeeded(record *logRecord, current entry) bool {
	switch record.kind {
	case kindFile:
		return current.location == record.location
	case kindStreamed:
		return current.pack == packID{marker: record.streamedMarker}
	case kindRenewal:
		return current.hasCopy() && record.uploadUnixMicro >= current.uploadUnixMicro
	case kindDelete, kindObsolete:
		target := record.getDeletedCopy().pack
		_, isOnDisk := s.index.packs.getState(target)
		return isOnDisk && target != record.location.pack || s.mayHideUntrackedCopy(record, current)
	default:
		return !record.location.isBefore(s.index.progress.getCleanupCursor())
	}
}

// mayHideUntrackedCopy reports whether record is a tombstone without which a rebuild could index an untracked copy of its file.
func (s *Store) mayHideUntrackedCopy(record *logRecord, current entry) bool {
	return record.kind == kindDelete && !current.hasCopy() && s.index.packs.hasUntrackedCopyOutside(record.location.pack)
}

// copyRecords appends the records that are still needed. A file that was deleted since the scan stays
// deleted, because the committer makes both decisions.
func (c *committer) copyRecords(records []*logRecord) error {
	s := c.store
	var copies []*logRecord
	for _, record := range records {
		current, err := s.index.getEntry(record.key)
		if err != nil {
			return err
		}
		if !s.isRecordNeeded(record, current) {
			continue
		}
		record.isExamined = record.isExamined || record.location.isBefore(s.index.progress.getCleanupCursor())
		if record.kind == kindDelete && !s.mayHideUntrackedCopy(record, current) {
			// The file may have been uploaded again.
			record.kind = kindObsolete
		}
		if record.kind == kindFile || record.kind == kindStreamed || record.kind == kindRenewal {
			// A replay may meet the file's last renewal before this copy.
			record.uploadUnixMicro, record.origin = current.uploadUnixMicro, current.origin
		}
		copies = append(copies, record)
	}
	return c.appendRecords(copies, func(record *logRecord) error {
		if record.kind != kindFile {
			s.index.packs.updateState(record.location.pack, func(state *packState) { state.retainedBytes += headerLength })
			return nil
		}
		return s.applyAppendedRecord(record)
	})
}

func (s *Store) applyAppendedRecord(record *logRecord) error {
	previous, err := s.index.getEntry(record.key)
	if err == nil {
		s.index.applyRecord(&record.header, record.location, previous)
	}
	return err
}

// appendRecords is for tasks. It makes records durable, and then calls apply for each.
func (c *committer) appendRecords(records []*logRecord, apply func(*logRecord) error) error {
	if err := c.store.disk.getFatalError(); err != nil || len(records) == 0 {
		return err
	}
	logEnd, byteCount, err := c.log.appendBatch(records)
	if err != nil {
		return err
	}
	for _, record := range records {
		if err = errors.Join(err, apply(record)); err != nil {
			c.store.index.packs.markUntrackedCopy(logEnd.pack)
		}
	}
	c.checkpointer.advanceLog(logEnd, byteCount)
	return err
}

// checkpointIndex returns once all changes made before the call are in the durable index.
func (s *Store) checkpointIndex() error {
	var started *checkpoint
	err := s.runTask(func(c *committer) error {
		err := c.checkpointer.startCheckpoint()
		started = c.checkpointer.pending
		return err
	})
	if err != nil {
		return err
	}
	<-started.finished
	return started.err
}
