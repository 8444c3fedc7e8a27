package pack

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/bits"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
)

// ArePacksChecked is false while the summaries may count the files of a missing or short log pack that
// RunScrub is about to find: after a start, and until it has verified the files of such a pack.
func (s *Store) ArePacksChecked() bool { return s.arePacksChecked.Load() }

// checkAllPacks runs the first cycle through the log packs without pauses, and the first check of streamed packs.
func (s *scrubber) checkAllPacks(ctx context.Context) {
	for isFirst := true; ctx.Err() == nil && (isFirst || len(s.uncheckedPacks) > 0); isFirst = false {
		if err := s.checkPacks(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("check of the packs failed", "directory", s.disk.directory, "error", err)
		}
	}
	if err := s.checkStreamedPacks(ctx); err != nil && ctx.Err() == nil {
		slog.Warn("check of the streamed packs failed", "directory", s.disk.directory, "error", err)
	}
	s.isFirstCycleDone = ctx.Err() == nil
	s.publishCheckState()
}

func (s *scrubber) publishCheckState() {
	s.arePacksChecked.Store(s.isFirstCycleDone && len(s.unsweptLengths) == 0)
}

// checkPacks looks for log packs that are missing, truncated or reported by compaction, and verifies
// their files at once.
func (s *scrubber) checkPacks(ctx context.Context) (err error) {
	packs := s.index.packs
	if err := packs.loadStates(); err != nil {
		return err
	}
	if len(s.uncheckedPacks) == 0 {
		s.uncheckedPacks = packs.listPacks(packID{})
	}
	count := min(len(s.uncheckedPacks), packCheckCount)
	for _, id := range s.uncheckedPacks[:count] {
		if length, needsSweep := s.checkPackLength(id); needsSweep {
			s.unsweptLengths[id] = length
		}
		err = errors.Join(err, s.rescanIfUnread(id))
	}
	s.uncheckedPacks = s.uncheckedPacks[count:]
	if len(s.unsweptLengths) == 0 {
		return err
	}
	s.publishCheckState()
	if err := s.scrubFilesInPacks(ctx, s.unsweptLengths); err != nil {
		return err
	}
	for id, length := range s.unsweptLengths {
		s.sweptLengths[id] = length
		// Once the damaged copies are replaced, compaction saves the intact files and removes the pack.
		packs.updateState(id, func(state *packState) { state.flags = state.flags&^flagIsDamaged | flagHasUntrackedCopy })
	}
	clear(s.unsweptLengths)
	s.publishCheckState()
	return err
}

// checkPackLength asks for one sweep of a short pack, and for another when its length changes.
func (s *scrubber) checkPackLength(id packID) (length int64, needsSweep bool) {
	state, _ := s.index.packs.getState(id)
	status, err := s.disk.statPath(s.disk.getPackPath(id, ids.FileKey{}))
	isShort := isDamage(err) || err == nil && status.size < state.length
	// A pack that compaction has removed meanwhile has no live bytes.
	state, _ = s.index.packs.getState(id)
	hasChanged := isShort
	if sweptLength, isSwept := s.sweptLengths[id]; isSwept {
		hasChanged = sweptLength != status.size
	}
	return status.size, state.flags&flagIsDamaged != 0 || hasChanged && state.liveBytes > 0
}

// scrubFilesInPacks reads the whole index, since the packs themselves no longer tell what they held.
func (s *scrubber) scrubFilesInPacks(ctx context.Context, packs map[packID]int64) error {
	for cursor := (ids.FileKey{}); ; {
		startTime := time.Now()
		files, err := s.index.listFiles(cursor, getLastKey(), sweepPageSize, entry.hasCopy)
		for _, file := range files {
			if _, isInPack := packs[file.pack]; isInPack && err == nil {
				err = s.scrubFile(file.key)
			}
		}
		if err != nil || len(files) < sweepPageSize {
			return err
		}
		cursor = getNextKey(files[len(files)-1].key)
		if err := s.background.ChargeWork(ctx, pacing.WeightMaintenance, time.Since(startTime)); err != nil {
			return err
		}
	}
}

// rescanIfUnread recovers the files that the replay could not read, once the whole pack is readable. The
// interval between its attempts doubles.
func (s *scrubber) rescanIfUnread(id packID) error {
	if state, _ := s.index.packs.getState(id); state.flags&flagHasUnreadRange == 0 {
		return nil
	}
	if s.rescanCounts[id]++; bits.OnesCount(s.rescanCounts[id]) != 1 {
		return nil
	}
	clearFlag := func(state *packState) { state.flags = state.flags&^flagHasUnreadRange | flagHasUntrackedCopy }
	file, err := s.disk.openFile(s.disk.getPackPath(id, ids.FileKey{}))
	if errors.Is(err, fs.ErrNotExist) {
		s.index.packs.updateState(id, clearFlag) // A repair of the file system has removed the pack.
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	for _, visit := range []recordVisitor{func(*header, int64, []byte) error { return nil }, s.storeIfAbsent} {
		if result, err := scanRecords(file, id.marker, preambleLength, visit); err != nil || result.hasUnreadRange {
			return err
		}
	}
	s.index.packs.updateState(id, clearFlag)
	return nil
}

// storeIfAbsent also revives a deleted file, which cleanup then deletes again.
func (s *scrubber) storeIfAbsent(h *header, _ int64, payload []byte) error {
	if h.kind != kindFile && h.kind != kindStreamed {
		return nil
	}
	if _, err := s.Stat(h.key); !errors.Is(err, ErrNotFound) {
		return err
	}
	if h.kind == kindStreamed {
		if _, err := s.disk.statPath(s.disk.getPackPath(packID{marker: h.streamedMarker}, h.key)); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	r := &request{logRecord: logRecord{header: *h, payload: [][]byte{bytes.Clone(payload)}}}
	r.isExamined = false
	return s.commitAndWait(r)
}
