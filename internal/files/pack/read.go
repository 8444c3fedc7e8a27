package pack

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
)

// A request reads files of several chunks for about verifyBudget, at an assumed verifyBytesPerSecond. Beyond
// that it would time out, so it reuses a check of at most recentCheckAge, if the pack's modification time is unchanged.
const (
	verifyBudget         = time.Second
	verifyBytesPerSecond = 1 << 30
	// A check that took over slowCheckDuration is always reused.
	slowCheckDuration = time.Second
	recentCheckAge    = time.Minute
	recentCheckCount  = 4096
)

type recentCheck struct {
	checkTime, modificationTime time.Time
	isSlow                      bool
}

var errChecksum = errors.New("checksum mismatch")

// Verify reads and checks the file's bytes. A damaged or missing copy gives ErrCorrupt once, and then ErrStillCorrupt.
func (s *Store) Verify(key ids.FileKey) (Info, error) { return s.VerifyForRequest(key, time.Now()) }

// VerifyForRequest is Verify for one of the files that a request has been checking since startTime.
func (s *Store) VerifyForRequest(key ids.FileKey, startTime time.Time) (Info, error) {
	e, err := s.verifyFile(key, startTime)
	if err != nil {
		return Info{}, err
	}
	return s.describeEntry(e), nil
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

func (s *Store) verifyFile(key ids.FileKey, startTime time.Time) (entry, error) {
	return s.readCopy(key, func(e entry) error {
		if e.size <= ChunkSize {
			return s.readChunkRecord(key, e, 0, func(iobuffer.Shared) {})
		}
		isOverBudget := time.Since(startTime)+time.Duration(e.size)*time.Second/verifyBytesPerSecond > verifyBudget
		_, err, _ := s.runningChecks.Do(strconv.FormatUint(e.pack.marker, 16), func() (any, error) {
			return nil, s.verifyChunks(key, e, isOverBudget)
		})
		return err
	})
}

func (s *Store) verifyChunks(key ids.FileKey, e entry, isOverBudget bool) error {
	startTime := time.Now()
	info, err := s.disk.fs.Stat(s.disk.getPackPath(e.pack, key))
	if err != nil {
		return err
	}
	if check, isFound := s.recentChecks.Get(e.pack); isFound && (isOverBudget || check.isSlow) && time.Since(check.checkTime) < recentCheckAge &&
		check.modificationTime.Equal(info.ModTime()) && info.Size() == getStreamedLength(e.size) {
		return nil
	}
	for chunkIndex := range GetChunkCount(e.size) {
		if err := s.readChunkRecord(key, e, chunkIndex, func(iobuffer.Shared) {}); err != nil {
			return err
		}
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
