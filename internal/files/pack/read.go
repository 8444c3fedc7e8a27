package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/syncutil"
)

// A check with a fixed timeout may reuse the check of a file of several chunks for recentCheckAge, if the pack's modification
// time is unchanged. That of a write reuses only the checks of its own earlier attempts.
const (
	// An anonymous check reuses any check after about verifyBudget, at an assumed verifyBytesPerSecond.
	verifyBudget = time.Second
	// A write's checks that end after repeatBudget are kept for its repeats.
	repeatBudget         = 250 * time.Millisecond
	verifyBytesPerSecond = 1 << 30
	// A check that took over slowCheckDuration is reused inside the budget too.
	slowCheckDuration = time.Second
	recentCheckAge    = time.Minute
	recentCheckCount  = 4096
	writeCheckCount   = 4 * recentCheckCount
)

type recentCheck struct {
	checkTime, modificationTime time.Time
	isSlow                      bool
}

type writeCheckKey struct {
	pack    packID
	checkID ids.Check
}

var errChecksum = errors.New("checksum mismatch")

// ErrSkipped means that an ids.SpeculativeCheck has not read the file.
var ErrSkipped = errors.New("the speculative check has skipped the file")

// Check is one request's verification of files. It shares the reads that begin after BeginCheck with other requests.
type Check struct {
	store     *Store
	startTime time.Time
	minRead   syncutil.RunNumber
	// mayReuse allows a recent check of a large file in place of a read.
	mayReuse bool
	id       ids.Check
}

// BeginCheck does not block. mayReuse is for a request with a fixed timeout, whose repeat must find its checks done.
func (s *Store) BeginCheck(mayReuse bool) Check {
	return Check{store: s, startTime: time.Now(), minRead: s.checkReads.GetNextNumber(), mayReuse: mayReuse}
}

// WithID returns c as the check with id.
func (c Check) WithID(id ids.Check) Check {
	c.id = id
	return c
}

// GetAge returns the time since BeginCheck.
func (c Check) GetAge() time.Duration { return time.Since(c.startTime) }

// Verify reads and checks the file's bytes. A damaged or missing copy gives ErrCorrupt once, and then ErrStillCorrupt.
func (s *Store) Verify(key ids.FileKey) (Info, error) { return s.BeginCheck(false).VerifyFile(key) }

// VerifyFile is Store.Verify for one of the request's files.
func (c Check) VerifyFile(key ids.FileKey) (Info, error) {
	e, err := c.verifyCopy(key)
	if err != nil {
		return Info{}, err
	}
	return c.store.describeEntry(e), nil
}

// ReadChunk returns the checked bytes of one chunk, which the caller may release. An empty file has one empty chunk.
// A damaged or missing copy gives ErrCorrupt once, and then ErrStillCorrupt.
func (s *Store) ReadChunk(key ids.FileKey, chunkIndex int) (iobuffer.Shared, Info, error) {
	var result iobuffer.Shared
	e, err := s.readCopy(key, func(e entry) error {
		if chunkCount := GetChunkCount(e.size); chunkIndex < 0 || chunkIndex >= chunkCount {
			return fmt.Errorf("chunkIndex %d is out of range for a file of %d chunks", chunkIndex, chunkCount)
		}
		return s.readChunkRecord(key, e, chunkIndex, func(chunk iobuffer.Shared) { result = chunk.Retain() })
	})
	if err != nil {
		return iobuffer.Shared{}, Info{}, err
	}
	return result, s.describeEntry(e), nil
}

func (c Check) verifyCopy(key ids.FileKey) (entry, error) {
	s, isSkipped := c.store, false
	verified, err := s.readCopy(key, func(e entry) error {
		if isSkipped = c.shouldSkip(e); isSkipped || c.canReuseCheck(key, e) {
			return nil
		}
		readErr, err := s.checkReads.GetResult(context.Background(), e.location, c.minRead, func() error { return s.verifyChunks(key, e) })
		c.minRead = s.checkReads.GetNextNumber() // A second attempt must read again.
		if err = cmp.Or(err, readErr); err == nil && c.id > ids.SpeculativeCheck && e.size > ChunkSize && c.GetAge() > repeatBudget {
			s.writeCheckTimes.Add(writeCheckKey{e.pack, c.id}, time.Now())
		}
		return err
	})
	if isSkipped && err == nil {
		return entry{}, ErrSkipped
	}
	return verified, err
}

// exceedsBudget reports whether the read of e is expected to end over verifyBudget after the start of c.
func (c Check) exceedsBudget(e entry) bool {
	recent, _ := c.store.recentChecks.Peek(e.pack)
	return recent.isSlow || c.GetAge()+time.Duration(e.size)*time.Second/verifyBytesPerSecond > verifyBudget
}

// shouldSkip omits every large file, because the check of the write would wait for its read and could not use the result.
func (c Check) shouldSkip(e entry) bool {
	return c.id == ids.SpeculativeCheck && e.size > ChunkSize
}

func (c Check) canReuseCheck(key ids.FileKey, e entry) bool {
	if !c.mayReuse || e.size <= ChunkSize {
		return false
	}
	recent, isFound := c.store.recentChecks.Get(e.pack)
	checkTime, isReusable := recent.checkTime, c.exceedsBudget(e)
	if c.id != ids.AnonymousCheck {
		checkTime, isReusable = c.store.writeCheckTimes.Get(writeCheckKey{e.pack, c.id})
	}
	if !isFound || !isReusable || time.Since(checkTime) >= recentCheckAge {
		return false
	}
	info, err := c.store.disk.fs.Stat(c.store.disk.getPackPath(e.pack, key))
	return err == nil && recent.modificationTime.Equal(info.ModTime()) && info.Size() == getStreamedLength(e.size)
}

func (s *Store) verifyChunks(key ids.FileKey, e entry) error {
	if e.size <= ChunkSize {
		return s.readChunkRecord(key, e, 0, func(iobuffer.Shared) {})
	}
	startTime := time.Now()
	info, err := s.disk.fs.Stat(s.disk.getPackPath(e.pack, key))
	for chunkIndex := 0; err == nil && chunkIndex < GetChunkCount(e.size); chunkIndex++ {
		err = s.readChunkRecord(key, e, chunkIndex, func(iobuffer.Shared) {})
	}
	if err != nil {
		s.recentChecks.Remove(e.pack)
		return err
	}
	s.recentChecks.Add(e.pack, recentCheck{checkTime: time.Now(), modificationTime: info.ModTime(), isSlow: time.Since(startTime) > slowCheckDuration})
	return nil
}

// readChunkRecord passes the checked chunk to use.
func (s *Store) readChunkRecord(key ids.FileKey, e entry, chunkIndex int, use func(chunk iobuffer.Shared)) error {
	offset := int64(e.offset)
	if e.pack.isStreamed() {
		offset = getChunkOffset(chunkIndex)
	}
	chunkLength := int(min(ChunkSize, e.size-int64(chunkIndex)*ChunkSize))
	buffer, err := s.files.readBytes(e.pack, key, offset, headerLength+chunkLength)
	if err != nil {
		return err
	}
	defer buffer.Release()
	record := buffer.Data
	h, isValid := parseHeader(record, e.pack.marker, offset)
	if !isValid || h.key != key || h.getPayloadLength() != chunkLength || !h.matchesPayload(record[headerLength:]) {
		return fmt.Errorf("record at offset %d: %w", offset, errChecksum)
	}
	use(buffer.GetRange(headerLength, len(record)))
	return nil
}
