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
//	header: magic (8), version (4), salt (8)
//	record: checksum (8), sequence (8), payload length (4), stream (1), payload
//
// The checksum is XXH3 of the rest of the record, seeded with the random salt, so the bytes of a stored
// file cannot pose as a record.
const (
	magic         = "SRFN-WAL"
	formatVersion = 1

	blockSize        = 4096
	segmentSize      = 1 << 20
	recordHeaderSize = 21
)

func getSegmentOffset(segment int) int64 { return blockSize + int64(segment)*segmentSize }

func roundUpToBlock(length int) int { return (length + blockSize - 1) &^ (blockSize - 1) }

func appendFileHeader(buffer []byte, salt uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(buffer, magic...), formatVersion), salt)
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

// decodeFile returns the intact records in the order of their appends. A file without a header has
// none: a crash interrupted its creation.
func decodeFile(data []byte) (records []record, err error) {
	header := data[:min(len(data), blockSize)]
	if len(header) < blockSize || !slices.ContainsFunc(header, func(value byte) bool { return value != 0 }) {
		return nil, nil
	}
	if version := binary.BigEndian.Uint32(header[len(magic):]); !bytes.HasPrefix(header, []byte(magic)) || version != formatVersion {
		return nil, fmt.Errorf("the header has magic %q and format version %d, but this build reads %q and %d", header[:len(magic)], version, magic, formatVersion)
	}
	salt := binary.BigEndian.Uint64(header[len(magic)+4:])
	for offset := blockSize; offset < len(data); {
		if found, isIntact := decodeRecord(data[offset:], salt); isIntact {
			records, offset = append(records, found), offset+recordHeaderSize+len(found.payload)
		} else {
			offset = roundUpToBlock(offset + 1)
		}
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.sequence, b.sequence) })
	return records, nil
}
