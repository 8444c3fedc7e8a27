package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// The file is a header block and then segments. Each write starts at a block and holds consecutive
// records. Integers are big-endian.
//
//	header: magic (8), version (4), salt (8), owner (8), checksum (8)
//	record: checksum (8), sequence (8), payload length (4), stream (1), payload
//
// A record's checksum is XXH3 of its rest, seeded with the random salt, so the bytes of a stored file
// cannot pose as a record. Release 05315de ignores the header's last two fields, and writes zeros there.
const (
	magic         = "SRFN-WAL"
	formatVersion = 1

	headerSize       = 36
	blockSize        = 4096
	segmentSize      = 1 << 20
	recordHeaderSize = 21
)

func getSegmentOffset(segment int) int64 { return blockSize + int64(segment)*segmentSize }

func roundUpToBlock(length int) int { return (length + blockSize - 1) &^ (blockSize - 1) }

// HeaderKind says how far the header of a log file can be trusted.
type HeaderKind uint8

// The kinds of headers. A missing one is damaged.
const (
	HeaderDamaged HeaderKind = iota
	HeaderWithoutChecksum
	HeaderIntact
)

// Header is the start of a log file.
type Header struct {
	Kind HeaderKind
	// Salt identifies the file, which is replaced at every start.
	Salt  uint64
	Owner uint64
}

func appendFileHeader(buffer []byte, version uint32, salt, owner uint64) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, magic...), version)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, salt), owner)
	return binary.BigEndian.AppendUint64(buffer, xxh3.Hash(buffer[start:]))
}

// decodeHeader fails only for an intact header of another format version.
func decodeHeader(data []byte) (Header, error) {
	if len(data) < headerSize {
		return Header{}, nil
	}
	header := Header{Salt: binary.BigEndian.Uint64(data[12:]), Owner: binary.BigEndian.Uint64(data[20:])}
	switch version, checksum := binary.BigEndian.Uint32(data[8:]), binary.BigEndian.Uint64(data[28:]); {
	case bytes.HasPrefix(data, appendFileHeader(nil, version, header.Salt, header.Owner)):
		if header.Kind = HeaderIntact; version != formatVersion {
			return header, fmt.Errorf("the header has format version %d, but this build reads %d", version, formatVersion)
		}
	case bytes.HasPrefix(data, []byte(magic)) && version == formatVersion && header.Owner == 0 && checksum == 0:
		header.Kind = HeaderWithoutChecksum
	}
	return header, nil
}

type record struct {
	sequence uint64
	stream   StreamID
	payload  []byte
}

func appendRecord(buffer []byte, salt uint64, r record) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, make([]byte, 8)...), r.sequence)
	buffer = append(append(binary.BigEndian.AppendUint32(buffer, uint32(len(r.payload))), byte(r.stream)), r.payload...)
	binary.BigEndian.PutUint64(buffer[start:], xxh3.HashSeed(buffer[start+8:], salt))
	return buffer
}

// decodeRecord reports whether data starts with an intact record.
func decodeRecord(data []byte, salt uint64) (record, bool) {
	if len(data) < recordHeaderSize {
		return record{}, false
	}
	length := recordHeaderSize + int(binary.BigEndian.Uint32(data[16:]))
	if length > min(len(data), recordHeaderSize+MaxPayloadSize) || xxh3.HashSeed(data[8:length], salt) != binary.BigEndian.Uint64(data) {
		return record{}, false
	}
	return record{binary.BigEndian.Uint64(data[8:]), StreamID(data[20]), data[recordHeaderSize:length]}, true
}

// decodeRecords returns the intact records of a file in the order of their appends.
func decodeRecords(data []byte, salt uint64) (records []record) {
	for offset := blockSize; offset < len(data); {
		if found, isIntact := decodeRecord(data[offset:], salt); isIntact {
			records, offset = append(records, found), offset+recordHeaderSize+len(found.payload)
		} else {
			offset = roundUpToBlock(offset + 1)
		}
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.sequence, b.sequence) })
	return records
}

func selectPayloads(records []record, stream StreamID) (payloads [][]byte) {
	for _, found := range records {
		if found.stream == stream {
			payloads = append(payloads, found.payload)
		}
	}
	return payloads
}

// countWriteRecords returns how many of waiting the next write takes, and its length. No record but the
// first starts at a block, so a torn write leaves a prefix of its records, and a gap is always damage.
func countWriteRecords(waiting []pendingRecord) (count, length int) {
	for count < len(waiting) && (count == 0 || length%blockSize != 0) {
		length += recordHeaderSize + len(waiting[count].payload)
		count++
	}
	return count, roundUpToBlock(length)
}
