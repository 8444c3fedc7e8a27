package pack

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

// scanResult describes the damage that scanRecords skipped.
type scanResult struct {
	endOffset int64
	// corruptRangeCount counts damaged ranges that a later record proves to have been durable.
	corruptRangeCount int
	// hasTornTail reports damage in the last batch, which is the expected result of a crash.
	hasTornTail bool
	// hasUnreadRange reports sectors that cannot be read.
	hasUnreadRange bool
}

// scanner reads the records of one log pack in order.
type scanner struct {
	reader *bufio.Reader
	marker uint64
	result scanResult
	// damageOffset is the start of the first damage that is not yet classified, or -1.
	damageOffset int64
	// unparsed is the run of bytes without a valid header that ends at the current offset.
	unparsed skippedRange
	onSkip   func(skippedRange)
}

// skippedRange is a record whose payload has a wrong checksum, or if header is nil, bytes without a valid header.
type skippedRange struct {
	header            *header
	offset, endOffset int64
	// hasData is false for zeros, which are padding or unreadable sectors.
	hasData bool
}

// recordVisitor must not retain payload.
type recordVisitor func(h *header, offset int64, payload []byte) error

// scanRecords calls visit for every intact record from startOffset on. After damage it resumes at
// the next occurrence of marker that starts a valid header.
func scanRecords(file io.ReaderAt, marker uint64, startOffset int64, visit recordVisitor) (scanResult, error) {
	return scanPack(file, marker, startOffset, visit, func(skippedRange) {})
}

// scanPack is scanRecords that also passes the damaged ranges to onSkip, in order with the records.
func scanPack(file io.ReaderAt, marker uint64, startOffset int64, visit recordVisitor, onSkip func(skippedRange)) (scanResult, error) {
	sectors := &sectorReader{file: file, offset: startOffset}
	s := scanner{
		reader:       bufio.NewReaderSize(sectors, 2*(headerLength+ChunkSize)),
		marker:       marker,
		result:       scanResult{endOffset: startOffset},
		damageOffset: -1,
		onSkip:       onSkip,
	}
	for {
		data, err := s.peekBytes(headerLength)
		if err != nil || len(data) == 0 {
			s.reportUnparsed()
			s.result.hasUnreadRange = sectors.hasUnreadRange
			return s.result, err
		}
		if h, isValid := parseHeader(data, marker, s.result.endOffset); isValid {
			err = s.readRecord(&h, visit)
		} else {
			err = s.skipToMarker()
		}
		if err != nil {
			return s.result, err
		}
	}
}

func (s *scanner) reportUnparsed() {
	if s.unparsed.hasData {
		s.onSkip(s.unparsed)
	}
	s.unparsed = skippedRange{}
}

func (s *scanner) readRecord(h *header, visit recordVisitor) error {
	s.reportUnparsed()
	if s.damageOffset >= 0 {
		s.result.hasTornTail = int64(h.syncedLength) <= s.damageOffset
		if !s.result.hasTornTail {
			s.result.corruptRangeCount++
			s.damageOffset = -1
		}
	}
	length := headerLength + h.getPayloadLength()
	data, err := s.peekBytes(length)
	if err != nil {
		return err
	}
	if len(data) < length || !h.matchesPayload(data[headerLength:]) {
		s.onSkip(skippedRange{header: new(*h), offset: s.result.endOffset, endOffset: s.result.endOffset + int64(length), hasData: true})
		s.skipDamage(data)
		return nil
	}
	offset := s.result.endOffset
	s.discardBytes(length)
	return visit(h, offset, data[headerLength:])
}

// skipToMarker skips at least one byte, and stops where the next record might start.
func (s *scanner) skipToMarker() error {
	window, err := s.peekBytes(max(headerLength, s.reader.Buffered()))
	if err != nil {
		return err
	}
	marker := binary.LittleEndian.AppendUint64(nil, s.marker)
	length := 1 + bytes.Index(window[1:], marker)
	if length == 0 {
		// The window may end in the first bytes of a marker.
		length = max(1, len(window)-len(marker)+1)
	}
	if s.unparsed.endOffset == 0 {
		s.unparsed.offset = s.result.endOffset
	}
	s.unparsed.hasData = s.skipDamage(window[:length]) || s.unparsed.hasData
	s.unparsed.endOffset = s.result.endOffset
	return nil
}

func (s *scanner) skipDamage(data []byte) (hasData bool) {
	if s.damageOffset < 0 {
		s.damageOffset = s.result.endOffset
	}
	// Zeros at the end of a pack are its padding.
	hasData = bytes.Count(data, []byte{0}) < len(data)
	s.result.hasTornTail = s.result.hasTornTail || hasData
	s.discardBytes(len(data))
	return hasData
}

// peekBytes returns the next length bytes, or fewer at the end of the file.
func (s *scanner) peekBytes(length int) ([]byte, error) {
	data, err := s.reader.Peek(length)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data, err
}

func (s *scanner) discardBytes(length int) {
	_, _ = s.reader.Discard(length) // cannot fail: the bytes are buffered
	s.result.endOffset += int64(length)
}

// sectorReader reads a file sequentially and substitutes zeros for unreadable sectors, so that
// they do not hide the records after them.
type sectorReader struct {
	file           io.ReaderAt
	offset         int64
	hasUnreadRange bool
}

func (r *sectorReader) Read(buffer []byte) (int, error) {
	const sectorSize = 4096
	length, err := r.file.ReadAt(buffer, r.offset)
	if isUnreadableSector(err) {
		sector := buffer[:min(len(buffer), int(sectorSize-r.offset%sectorSize))]
		if length, err = r.file.ReadAt(sector, r.offset); isUnreadableSector(err) {
			if r.isAtEnd() {
				return 0, io.EOF
			}
			clear(sector)
			length, err, r.hasUnreadRange = len(sector), nil, true
		}
	}
	r.offset += int64(length)
	return length, err
}

func isUnreadableSector(err error) bool { return isDamage(err) && !errors.Is(err, io.EOF) }

// isAtEnd keeps a file whose reads all fail from appearing endless.
func (r *sectorReader) isAtEnd() bool {
	file, isOnDisk := r.file.(*diskFile)
	if !isOnDisk {
		return false
	}
	info, err := file.Stat()
	r.hasUnreadRange = r.hasUnreadRange || err != nil
	return err != nil || r.offset >= info.Size()
}
