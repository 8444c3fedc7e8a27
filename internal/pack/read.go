package pack

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"serafin.example/store/internal/ids"
)

// A complete check of a file of several chunks is reused for recentCheckAge, if its pack's
// modification time is unchanged.
const (
	recentCheckAge   = time.Minute
	recentCheckCount = 4096
)

type recentCheck struct {
	checkTime, modificationTime time.Time
}

var errChecksum = errors.New("checksum mismatch")

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Verify reads and checks the file's bytes. A file of several chunks may rely on a recent check.
// A damaged or missing copy gives ErrCorrupt and leaves the index.
func (s *Store) Verify(key ids.FileKey) (Info, error) {
	e, err := s.verifyFile(key)
	if err != nil {
		return Info{}, err
	}
	return e.getInfo(), nil
}

// ReadChunk appends the checked bytes of one chunk to buffer[:0]. An empty file has one empty chunk.
// A damaged or missing copy gives ErrCorrupt and leaves the index.
func (s *Store) ReadChunk(key ids.FileKey, chunkIndex int, buffer []byte) ([]byte, Info, error) {
	e, err := s.readCopy(key, func(e entry) error {
		if chunkCount := GetChunkCount(e.size); chunkIndex < 0 || chunkIndex >= chunkCount {
			return fmt.Errorf("chunkIndex %d is out of range for a file of %d chunks", chunkIndex, chunkCount)
		}
		return s.readChunkRecord(key, e, chunkIndex, func(chunk []byte) { buffer = append(buffer[:0], chunk...) })
	})
	if err != nil {
		return nil, Info{}, err
	}
	return buffer, e.getInfo(), nil
}

func (s *Store) verifyFile(key ids.FileKey) (entry, error) {
	return s.readCopy(key, func(e entry) error {
		if e.size <= ChunkSize {
			return s.readChunkRecord(key, e, 0, func([]byte) {})
		}
		_, err, _ := s.runningChecks.Do(strconv.FormatUint(e.pack.marker, 16), func() (any, error) {
			return nil, s.verifyChunks(key, e)
		})
		return err
	})
}

func (s *Store) verifyChunks(key ids.FileKey, e entry) error {
	info, err := s.disk.fs.Stat(s.disk.getPackPath(e.pack, key))
	if err != nil {
		return err
	}
	if check, isFound := s.recentChecks.Get(e.pack); isFound && time.Since(check.checkTime) < recentCheckAge &&
		check.modificationTime.Equal(info.ModTime()) && info.Size() == getStreamedLength(e.size) {
		return nil
	}
	for chunkIndex := range GetChunkCount(e.size) {
		if err := s.readChunkRecord(key, e, chunkIndex, func([]byte) {}); err != nil {
			return err
		}
	}
	s.recentChecks.Add(e.pack, recentCheck{checkTime: time.Now(), modificationTime: info.ModTime()})
	return nil
}

// readCopy calls read with the file's entry, and discards the copy if read finds it damaged.
func (s *Store) readCopy(key ids.FileKey, read func(entry) error) (entry, error) {
	for {
		e, err := s.getPresentEntry(key)
		if err != nil {
			return entry{}, err
		}
		readErr := read(e)
		if !isDamage(readErr) {
			return e, readErr
		}
		isDiscarded, err := s.index.discardCopy(key, e.location)
		if err != nil {
			return entry{}, err
		}
		if isDiscarded {
			s.queue.wakeConsumer() // a checkpoint may be due
			s.removeStreamedPack(key, e.pack)
			slog.Error("discarded a damaged copy of a file", "path", s.disk.getPackPath(e.pack, key), "offset", e.offset, "error", readErr)
			return entry{}, fmt.Errorf("%w: file %s: %s", ErrCorrupt, key.GetHash(), readErr.Error())
		}
		// The copy was replaced or deleted during the read.
	}
}

// isDamage tells errors of the stored copy from errors of the process, such as EMFILE.
func isDamage(err error) bool {
	return err != nil && slices.ContainsFunc([]error{errChecksum, errDetached, fs.ErrNotExist, io.EOF, syscall.EIO},
		func(target error) bool { return errors.Is(err, target) })
}

// readChunkRecord passes the checked chunk to use, which must not retain it.
func (s *Store) readChunkRecord(key ids.FileKey, e entry, chunkIndex int, use func(chunk []byte)) error {
	offset := int64(e.offset)
	if e.pack.isStreamed() {
		offset = getChunkOffset(chunkIndex)
	}
	chunkLength := int(min(ChunkSize, e.size-int64(chunkIndex)*ChunkSize))
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], headerLength+chunkLength)
	record := (*buffer)[:headerLength+chunkLength]
	if err := s.files.readBytes(e.pack, key, record, offset); err != nil {
		return err
	}
	h, isValid := parseHeader(record, e.pack.marker, offset)
	if !isValid || h.key != key || h.getPayloadLength() != chunkLength || !h.matchesPayload(record[headerLength:]) {
		return fmt.Errorf("record at offset %d: %w", offset, errChecksum)
	}
	use(record[headerLength:])
	return nil
}
