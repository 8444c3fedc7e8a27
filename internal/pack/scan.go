package pack

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"syscall"
)

// scanResult describes the damage that scanRecords skipped.
type scanResult struct {
	endOffset int64
	// corruptRangeCount counts damaged ranges that a later record proves to have been durable.
	corruptRangeCount int
	// hasTornTail reports damage in the last batch, which is the expected result of a crash.
	hasTornTail bool
}

// scanner reads the records of one log pack in order.
type scanner struct {
	reader *bufio.Reader
	marker uint64
	result scanResult
	// damageOffset is the start of the first damage that is not yet classified, or -1.
	damageOffset int64
}

// recordVisitor must not retain payload.
type recordVisitor func(h *header, offset int64, payload []byte) error

// scanRecords calls visit for every intact record from startOffset on. After damage it resumes at
// the next occurrence of marker that starts a valid header.
func scanRecords(file io.ReaderAt, marker uint64, startOffset int64, visit recordVisitor) (scanResult, error) {
	s := scanner{
		reader:       bufio.NewReaderSize(&sectorReader{file: file, offset: startOffset}, 2*(headerLength+ChunkSize)),
		marker:       marker,
		result:       scanResult{endOffset: startOffset},
		damageOffset: -1,
	}
	for {
		data, err := s.peekBytes(headerLength)
		if err != nil || len(data) == 0 {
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

func (s *scanner) readRecord(h *header, visit recordVisitor) error {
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
	s.skipDamage(window[:length])
	return nil
}

func (s *scanner) skipDamage(data []byte) {
	if s.damageOffset < 0 {
		s.damageOffset = s.result.endOffset
	}
	// Zeros at the end of a pack are its padding.
	s.result.hasTornTail = s.result.hasTornTail || bytes.Count(data, []byte{0}) < len(data)
	s.discardBytes(len(data))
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
	file   io.ReaderAt
	offset int64
}

func (r *sectorReader) Read(buffer []byte) (int, error) {
	const sectorSize = 4096
	length, err := r.file.ReadAt(buffer, r.offset)
	if errors.Is(err, syscall.EIO) {
		sector := buffer[:min(len(buffer), int(sectorSize-r.offset%sectorSize))]
		if length, err = r.file.ReadAt(sector, r.offset); errors.Is(err, syscall.EIO) {
			clear(sector)
			length, err = len(sector), nil
		}
	}
	r.offset += int64(length)
	return length, err
}
