package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"

	"serafin.example/store/internal/base/ids"
)

var errIndexDamaged = errors.New("the pack index is damaged")

// recoverIndex brings the index up to date with the log, and rebuilds it if it is damaged.
func (s *Store) recoverIndex() (*checkpointer, error) {
	if _, err := s.disk.fs.Stat(s.disk.getPath(rebuildFile)); err != nil {
		checkpointer, err := s.loadIndex()
		if !errors.Is(err, errIndexDamaged) {
			return checkpointer, err
		}
		slog.Error("cannot use the pack index", "directory", s.disk.directory, "error", err)
	}
	slog.Warn("rebuilding the pack index from the packs", "directory", s.disk.directory)
	if err := s.removeIndex(); err != nil {
		return nil, err
	}
	return s.loadIndex()
}

// removeIndex keeps the rebuild file until the removal is durable, so a partial index is never opened.
func (s *Store) removeIndex() error {
	d := s.disk
	if err := d.createEmptyFile(d.getPath(rebuildFile)); err != nil {
		return err
	}
	if err := d.fs.RemoveAll(d.getPath(indexDirectory)); err != nil {
		return err
	}
	if err := d.syncDirectory(d.directory); err != nil {
		return err
	}
	if err := d.removeFile(d.getPath(rebuildFile)); err != nil {
		return err
	}
	return d.syncDirectory(d.directory)
}

// loadIndex opens the index and replays the log from its checkpoint. It returns errIndexDamaged if
// a rebuild may help.
func (s *Store) loadIndex() (*checkpointer, error) {
	_, err := s.disk.fs.Stat(s.disk.getPath(indexDirectory))
	isRebuild := errors.Is(err, fs.ErrNotExist)
	var isLoaded, isDamaged atomic.Bool
	db, err := openIndexDB(s.disk, func(err error) {
		if !isDamaged.Swap(true) && isLoaded.Load() {
			s.requestRebuild(err)
		}
	})
	if err != nil {
		return nil, classifyIndexError(err)
	}
	s.index = newIndex(db)
	c := &checkpointer{index: s.index, limits: s.limits}
	if c.logEnd, err = db.loadCheckpoint(s.index); err == nil {
		err = s.checkIndexCoversPacks(c.logEnd.pack)
	}
	if err != nil {
		return nil, errors.Join(classifyIndexError(err), db.close())
	}
	if err = s.replayLog(c, isRebuild); err == nil {
		err = errors.Join(s.resolvePendingPacks(), s.markTruncatedPacks())
	}
	s.index.progress.startClock()
	isLoaded.Store(true)
	if isDamaged.Load() {
		err = errors.Join(errIndexDamaged, err)
	}
	if err != nil {
		return nil, errors.Join(err, c.waitForPending(), db.close())
	}
	return c, nil
}

// checkIndexCoversPacks fails if the index or one of its tables is that of another store, whose replay would skip this store's packs.
// It examines only the directory of lastIndexed.
func (s *Store) checkIndexCoversPacks(lastIndexed packID) error {
	first := packID{number: lastIndexed.number / packsPerDirectory * packsPerDirectory}
	isIndexed := map[packID]bool{}
	err := s.index.db.visitPackStates(encodePackKey(first), []byte{packPrefix + 1}, func(id packID, _ *packState) { isIndexed[id] = true })
	if err != nil {
		return err
	}
	packs, _ := s.disk.listLogPacks(first.number) // The replay reports the error.
	for _, id := range packs {
		if id.number <= lastIndexed.number && !isIndexed[id] {
			return fmt.Errorf("the index ends in pack %d, but has no row for %s", lastIndexed.number, s.disk.getPackPath(id, ids.FileKey{}))
		}
		delete(isIndexed, id)
	}
	for missing := range isIndexed {
		if slices.ContainsFunc(packs, func(id packID) bool { return id.number == missing.number }) {
			return fmt.Errorf("the index names pack %d with marker %x, but that pack has another marker", missing.number, missing.marker)
		}
	}
	return nil
}

// classifyIndexError takes every failure to load the index for damage, except those that a rebuild
// would not repair.
func classifyIndexError(err error) error {
	for _, target := range []error{errUnsupportedVersion, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, fs.ErrPermission} {
		if errors.Is(err, target) {
			return err
		}
	}
	return fmt.Errorf("%w: %w", errIndexDamaged, err)
}

// requestRebuild stops a running store whose index is damaged, and makes the next start rebuild it.
func (s *Store) requestRebuild(cause error) {
	err := s.disk.createEmptyFile(s.disk.getPath(rebuildFile))
	_ = s.disk.reportFatal(errors.Join(fmt.Errorf("%w and will be rebuilt at the next start: %w", errIndexDamaged, cause), err))
}

func (s *Store) replayLog(c *checkpointer, isRebuild bool) error {
	indexedEnd := c.logEnd
	packs, err := s.disk.listLogPacks(indexedEnd.pack.number)
	if err != nil {
		return fmt.Errorf("list packs: %w", err)
	}
	for _, id := range packs {
		startOffset := int64(preambleLength)
		if id == indexedEnd.pack {
			startOffset = int64(indexedEnd.offset)
		}
		path := s.disk.getPackPath(id, ids.FileKey{})
		if err := s.replayPack(c, path, id, startOffset, isRebuild); err != nil {
			return fmt.Errorf("replay %s: %w", path, err)
		}
	}
	return nil
}

func (s *Store) replayPack(c *checkpointer, path string, id packID, startOffset int64, isRebuild bool) (err error) {
	file, err := s.disk.openFile(path)
	if isDamage(err) && !errors.Is(err, fs.ErrPermission) {
		slog.Error("skipped a pack that cannot be opened", "path", path, "error", err)
		c.advanceLog(location{pack: id, offset: uint32(startOffset)}, 0)
		s.index.packs.updateState(id, func(state *packState) { state.flags |= flagHasUnreadRange })
		return nil
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// After a crash of the process alone, the last batch may be in the page cache only.
	if err := errors.Join(file.makeDurable(0), file.evictCachedPages(startOffset, 0)); err != nil {
		return err
	}
	var preamble [preambleLength]byte
	if _, err := (&sectorReader{file: file}).Read(preamble[:]); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if err := checkPreamble(preamble); err != nil {
		return err
	}

	c.advanceLog(location{pack: id, offset: uint32(startOffset)}, 0)
	replay := &packReplay{Store: s, checkpointer: c, file: file, id: id, isRebuild: isRebuild}
	result, err := scanPack(file, id.marker, startOffset, replay.visitRecord, func(skipped skippedRange) { replay.skipped = append(replay.skipped, skipped) })
	if err == nil {
		err = replay.keepSkippedRanges(0)
	}
	if result.hasUnreadRange {
		s.index.packs.updateState(id, func(state *packState) { state.flags |= flagHasUnreadRange })
	}
	if result.corruptRangeCount > 0 {
		slog.Error("skipped corrupt records in a pack", "path", path, "range_count", result.corruptRangeCount)
	}
	if result.hasTornTail {
		slog.Info("skipped an incomplete batch at the end of a pack", "path", path)
	}
	return err
}

func (s *Store) replayRecord(h *header, recordLocation location) error {
	s.index.progress.raiseClock(h.uploadUnixMicro)
	if h.kind == kindStreamed {
		// The pack is gone if the commit failed or the file was later deleted or replaced.
		status, err := s.disk.statPath(s.disk.getPackPath(packID{marker: h.streamedMarker}, h.key))
		if errors.Is(err, fs.ErrNotExist) || err == nil && status.size < getStreamedLength(h.size) {
			h = &header{kind: kindRenewal, key: h.key, uploadUnixMicro: h.uploadUnixMicro, origin: h.origin}
		} else if err != nil && !isDamage(err) {
			return err
		}
	}
	previous, err := s.index.getEntry(h.key)
	if err != nil {
		return err
	}
	s.removeStreamedPack(h.key, s.index.applyRecord(h, recordLocation, previous))
	return nil
}

// resolvePendingPacks removes the streamed packs that a crash left uncommitted.
func (s *Store) resolvePendingPacks() error {
	names, err := s.disk.fs.List(s.disk.getPath(pendingDirectory))
	if err != nil {
		return fmt.Errorf("list pending files: %w", err)
	}
	for _, name := range names {
		if key, marker, isValid := parseStreamedName(name); isValid {
			e, err := s.index.getEntry(key)
			if err != nil {
				return err
			}
			id := packID{marker: marker}
			s.resolvePendingPack(key, id, e.pack == id)
		}
	}
	return nil
}
