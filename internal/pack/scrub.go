package pack

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
)

// See journal/scrub.md.
const (
	// A pass takes scrubPassDuration, or less at minScrubBytesPerSecond, but at least minScrubPassDuration.
	scrubPassDuration      = 30 * 24 * time.Hour
	minScrubPassDuration   = 20 * time.Second
	minScrubBytesPerSecond = 512 << 10
	// scrubBytesPerFile is charged for the index lookup and the system calls of each file.
	scrubBytesPerFile = 8 << 10
	// scrubStepBytes are verified between two pauses.
	scrubStepBytes = 2 << 20
	// The lengths of packCheckCount log packs are checked every packCheckInterval.
	packCheckInterval = 5 * time.Second
	packCheckCount    = 1024
	// sweepPageSize entries are listed between two pauses of the search for the files of a damaged pack.
	sweepPageSize = 16384
)

// ScrubGuard calls verify, which returns ErrCorrupt after it has removed a damaged copy of key from the
// index, and returns its error. The guard lets the caller prepare for that removal and repair it.
type ScrubGuard func(key ids.FileKey, verify func() error) error

type scrubber struct {
	*Store
	guard          ScrubGuard
	bytesPerSecond float64
	passStartTime  time.Time
	// uncheckedPacks is the rest of the current cycle through the log packs.
	uncheckedPacks []packID
}

// RunScrub verifies the SHA-256 of every file in repeated passes, until ctx ends. It resumes from the
// last index checkpoint, and must return before Close is called.
func (s *Store) RunScrub(ctx context.Context, guard ScrubGuard) {
	scrub := &scrubber{Store: s, guard: guard, passStartTime: time.Now()}
	checkTime := time.Now().Add(packCheckInterval)
	for stepTime := checkTime; ctxtime.Sleep(ctx, min(time.Until(checkTime), time.Until(stepTime))) == nil; {
		var checkErr, stepErr error
		if !time.Now().Before(checkTime) {
			checkErr = scrub.checkPacks(ctx)
			checkTime = time.Now().Add(packCheckInterval)
		}
		if !time.Now().Before(stepTime) {
			var delay time.Duration
			delay, stepErr = scrub.verifyNextFiles()
			stepTime = time.Now().Add(delay)
		}
		if err := errors.Join(checkErr, stepErr); err != nil && ctx.Err() == nil {
			slog.Warn("scrub failed", "directory", s.disk.directory, "error", err)
		}
	}
}

// getScrubRate returns the bytes per second at which a store with the given files is verified.
func getScrubRate(total Summary) float64 {
	return max(minScrubBytesPerSecond, float64(total.ByteCount+total.FileCount*scrubBytesPerFile)/scrubPassDuration.Seconds())
}

// verifyNextFiles advances the cursor by about scrubStepBytes, and returns the pause before the next call.
func (s *scrubber) verifyNextFiles() (delay time.Duration, err error) {
	const pageSize = scrubStepBytes / scrubBytesPerFile
	startTime, cursor := time.Now(), s.index.progress.getScrubCursor()
	if cursor == (ids.FileKey{}) || s.bytesPerSecond == 0 {
		var total Summary
		for group := range ids.FileGroup(ids.FileGroupCount) {
			total.addSummary(s.GetGroupSummary(group))
		}
		s.passStartTime, s.bytesPerSecond = startTime, getScrubRate(total)
	}
	files, err := s.index.listFiles(cursor, getLastKey(), pageSize)
	if err != nil {
		return packCheckInterval, err
	}
	isLastPage, byteCount := len(files) < pageSize, int64(0)
	for ; len(files) > 0 && byteCount < scrubStepBytes; files = files[1:] {
		err = errors.Join(err, s.scrubFile(files[0].key))
		byteCount, cursor = byteCount+files[0].size+scrubBytesPerFile, getNextKey(files[0].key)
	}
	workDuration := time.Since(startTime)
	delay = max(time.Duration(float64(byteCount)/s.bytesPerSecond*float64(time.Second))-workDuration, idleFactor*workDuration)
	if isLastPage && len(files) == 0 {
		cursor, delay = ids.FileKey{}, max(delay, minScrubPassDuration-time.Since(s.passStartTime))
	}
	s.index.progress.setScrubCursor(cursor)
	return delay, err
}

// scrubFile returns an error only if the state of the copy remains unknown.
func (s *scrubber) scrubFile(key ids.FileKey) error {
	err := s.guard(key, func() error {
		_, err := s.readCopy(key, func(e entry) error { return s.verifyHash(key, e) })
		return err
	})
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (s *Store) verifyHash(key ids.FileKey, e entry) error {
	hasher := sha256.New()
	for chunkIndex := range GetChunkCount(e.size) {
		if err := s.readChunkRecord(key, e, chunkIndex, func(chunk []byte) { hasher.Write(chunk) }); err != nil {
			return err
		}
	}
	if actual := ids.Hash(hasher.Sum(nil)); actual != key.GetHash() {
		// The record's own checksums are valid, so a rebuild would index it again.
		s.index.packs.markUntrackedCopy(e.pack)
		return fmt.Errorf("content has SHA-256 %s: %w", actual, errChecksum)
	}
	return nil
}

// checkPacks looks for log packs that are missing, truncated or reported by compaction, and verifies
// their files at once.
func (s *scrubber) checkPacks(ctx context.Context) error {
	packs := s.index.packs
	if err := packs.loadStates(); err != nil {
		return err
	}
	if len(s.uncheckedPacks) == 0 {
		s.uncheckedPacks = packs.listPacks(packID{})
	}
	count := min(len(s.uncheckedPacks), packCheckCount)
	damaged := map[packID]bool{}
	for _, id := range s.uncheckedPacks[:count] {
		state, _ := packs.getState(id)
		status, err := s.disk.statPath(s.disk.getPackPath(id, ids.FileKey{}))
		isShort := isDamage(err) || err == nil && status.size < state.length
		// A pack that compaction has removed meanwhile has no live bytes.
		if state, _ = packs.getState(id); state.flags&flagIsDamaged != 0 || isShort && state.liveBytes > 0 {
			damaged[id] = true
		}
	}
	s.uncheckedPacks = s.uncheckedPacks[count:]
	if len(damaged) == 0 {
		return nil
	}
	if err := s.scrubFilesInPacks(ctx, damaged); err != nil {
		return err
	}
	for id := range damaged {
		// Compaction saves the intact files and removes the pack.
		packs.updateState(id, func(state *packState) { state.flags = state.flags&^flagIsDamaged | flagHasUntrackedCopy })
	}
	return nil
}

// scrubFilesInPacks reads the whole index, since the packs themselves no longer tell what they held.
func (s *scrubber) scrubFilesInPacks(ctx context.Context, packs map[packID]bool) error {
	for cursor := (ids.FileKey{}); ; {
		startTime := time.Now()
		files, err := s.index.listFiles(cursor, getLastKey(), sweepPageSize)
		for _, file := range files {
			if packs[file.pack] && err == nil {
				err = s.scrubFile(file.key)
			}
		}
		if err != nil || len(files) < sweepPageSize {
			return err
		}
		cursor = getNextKey(files[len(files)-1].key)
		if err := ctxtime.Sleep(ctx, idleFactor*time.Since(startTime)); err != nil {
			return err
		}
	}
}

func getLastKey() ids.FileKey {
	_, last := GetBucketRange(ids.FileGroupCount-1, BucketCount-1)
	return last
}

func getNextKey(key ids.FileKey) ids.FileKey {
	for index := len(key) - 1; index >= 0; index-- {
		if key[index]++; key[index] != 0 {
			break
		}
	}
	return key
}
