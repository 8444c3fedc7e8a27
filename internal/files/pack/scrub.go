package pack

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/flow/pacing"
)

// See journal/scrub.md.
const (
	// A pass takes scrubPassDuration, or less at minScrubBytesPerSecond, but at least minScrubPassDuration.
	scrubPassDuration      = 30 * 24 * time.Hour
	minScrubPassDuration   = 20 * time.Second
	minScrubBytesPerSecond = 512 << 10
	// The rate follows the size of the store every scrubRateInterval.
	scrubRateInterval = time.Minute
	// scrubBytesPerFile is charged for the index lookup and the system calls of each file.
	scrubBytesPerFile = 8 << 10
	// scrubStepBytes are verified between two pauses.
	scrubStepBytes = 2 << 20
	// The lengths of packCheckCount log packs are checked every packCheckInterval.
	packCheckInterval = 5 * time.Second
	packCheckCount    = 1024
	// activePackCheckInterval bounds the time in which a crash loses an active pack that was unlinked.
	activePackCheckInterval = 500 * time.Millisecond
	// sweepPageSize entries are listed between two pauses of the search for the files of a damaged pack.
	sweepPageSize = 16384
)

// ScrubGuard calls verify, which returns ErrCorrupt after it has marked the copy of key as
// damaged, and returns its error. The guard lets the caller prepare for that loss and repair it.
type ScrubGuard func(key ids.FileKey, verify func() error) error

type scrubber struct {
	*Store
	guard          ScrubGuard
	bytesPerSecond float64
	// rateTime is when bytesPerSecond was computed.
	rateTime      time.Time
	passStartTime time.Time
	// uncheckedPacks is the rest of the current cycle through the log packs.
	uncheckedPacks []packID
	// streamedCursor is the first key of the next call of checkStreamedPage.
	streamedCursor ids.FileKey
	// isFirstCycleDone is set by checkAllPacks.
	isFirstCycleDone bool
	// unsweptLengths maps the packs whose files remain to be verified to their lengths.
	unsweptLengths map[packID]int64
	// sweptLengths maps the short packs to the length at which their files were verified.
	sweptLengths map[packID]int64
	// rescanCounts holds the number of checks that each pack with flagHasUnreadRange has had.
	rescanCounts map[packID]uint
	// evictedFolios belongs to one call of verifyStep, whose small files would otherwise evict each other's pages.
	evictedFolios folioSet
}

func newScrubber(store *Store, guard ScrubGuard) *scrubber {
	return &scrubber{
		Store: store, guard: guard, passStartTime: time.Now(), evictedFolios: folioSet{},
		unsweptLengths: map[packID]int64{}, sweptLengths: map[packID]int64{}, rescanCounts: map[packID]uint{},
	}
}

// RunScrub verifies the SHA-256 of every file in repeated passes, until ctx ends. It resumes from the
// last index checkpoint, and must return before Close is called.
func (s *Store) RunScrub(ctx context.Context, guard ScrubGuard) {
	scrub := newScrubber(s, guard)
	scrub.checkAllPacks(ctx)
	checkTime := time.Now().Add(packCheckInterval)
	for stepTime := checkTime; clock.Sleep(ctx, min(time.Until(checkTime), time.Until(stepTime), activePackCheckInterval)) == nil; {
		s.RestoreActivePack()
		var checkErr, stepErr error
		if !time.Now().Before(checkTime) {
			checkErr = errors.Join(scrub.checkPacks(ctx), scrub.checkStreamedPacks(ctx), s.saveDeleteCounter())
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
	startTime, cursor := time.Now(), s.index.progress.getScrubCursor()
	if cursor == (ids.FileKey{}) {
		s.passStartTime = startTime
	}
	if startTime.Sub(s.rateTime) > scrubRateInterval {
		var total Summary
		for group := range ids.FileGroup(ids.FileGroupCount) {
			total.addSummary(s.GetGroupSummary(group))
		}
		s.rateTime, s.bytesPerSecond = startTime, getScrubRate(total)
	}
	step, err := s.verifyStep(cursor)
	if step == nil {
		return packCheckInterval, err
	}
	workDuration := time.Since(startTime)
	delay = max(time.Duration(float64(step.byteCount)/s.bytesPerSecond*float64(time.Second))-workDuration, s.background.ReserveWork(pacing.WeightMaintenance, workDuration))
	if step.nextKey == (ids.FileKey{}) {
		delay = max(delay, minScrubPassDuration-time.Since(s.passStartTime))
	}
	s.index.progress.setScrubCursor(step.nextKey)
	return delay, err
}

// scrubStep is the result of verifyStep.
type scrubStep struct {
	keys      []ids.FileKey
	byteCount int64
	// nextKey is the zero key after the last copy.
	nextKey ids.FileKey
}

// verifyStep verifies about scrubStepBytes from startKey on. It goes on after a copy whose state remains unknown, and returns nil if the index fails.
func (s *scrubber) verifyStep(startKey ids.FileKey) (*scrubStep, error) {
	const pageSize = scrubStepBytes / scrubBytesPerFile
	files, err := s.index.listFiles(startKey, getLastKey(), pageSize, entry.hasCopy)
	if err != nil {
		return nil, err
	}
	s.evictedFolios = folioSet{}
	step, isLastPage := &scrubStep{}, len(files) < pageSize
	for ; len(files) > 0 && step.byteCount < scrubStepBytes; files = files[1:] {
		err = errors.Join(err, s.scrubFile(files[0].key))
		step.keys, step.nextKey = append(step.keys, files[0].key), getNextKey(files[0].key)
		step.byteCount += files[0].size + scrubBytesPerFile
	}
	if isLastPage && len(files) == 0 {
		step.nextKey = ids.FileKey{}
	}
	return step, err
}

// VerifyCopies is one step of a pass of the scrub from startKey on, without pauses. nextKey is the zero key after the last copy.
// It fails if the state of a copy remains unknown.
func (s *Store) VerifyCopies(startKey ids.FileKey, guard ScrubGuard) (damagedKeys []ids.FileKey, nextKey ids.FileKey, err error) {
	step, err := newScrubber(s, guard).verifyStep(startKey)
	if err != nil {
		return nil, startKey, err
	}
	return slices.DeleteFunc(step.keys, func(key ids.FileKey) bool { return !s.HasDamagedCopy(key) }), step.nextKey, nil
}

// scrubFile returns an error only if the state of the copy remains unknown.
func (s *scrubber) scrubFile(key ids.FileKey) error {
	err := s.guard(key, func() error {
		_, err := s.readCopy(key, func(e entry) error {
			if s.evictedFolios.addCopy(e) {
				return s.verifyHash(key, e)
			}
			return s.compareHash(key, e)
		})
		return err
	})
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// VerifyHash is Verify with a check of the SHA-256, and relies on neither a recent check nor the page cache.
func (s *Store) VerifyHash(key ids.FileKey) error {
	_, err := s.readCopy(key, func(e entry) error { return s.verifyHash(key, e) })
	return err
}

func (s *Store) verifyHash(key ids.FileKey, e entry) error {
	if err := s.files.evictCopyPages(key, e); err != nil {
		return err
	}
	return s.compareHash(key, e)
}

func (s *Store) compareHash(key ids.FileKey, e entry) error {
	hasher := sha256.New()
	for chunkIndex := range GetChunkCount(e.size) {
		if err := s.readChunkRecord(key, e, chunkIndex, func(chunk iobuffer.Shared) { hasher.Write(chunk.Data) }); err != nil {
			return err
		}
	}
	if actual := ids.Hash(hasher.Sum(nil)); actual != key.GetHash() {
		return fmt.Errorf("content has SHA-256 %s: %w", actual, errChecksum)
	}
	return nil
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
