package pack

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

// docs/formats.md describes the layouts in this file.
const (
	formatVersion  = 1
	preambleMagic  = "SRFNPACK"
	checksumLength = 8
	preambleLength = 32
	headerLength   = 102
)

var errUnsupportedVersion = errors.New("unsupported format version")

// packID identifies a pack file and determines its name.
type packID struct {
	// number orders the log packs, from 1. It is 0 for the pack of one streamed file.
	number uint32
	// marker is random and not 0. It starts every record of the pack and is never sent to a
	// client, so file content cannot imitate a record.
	marker uint64
}

func (id packID) isStreamed() bool { return id.number == 0 }

func comparePacks(a, b packID) int {
	return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.marker, b.marker))
}

type recordKind uint8

const (
	kindFile      recordKind = iota + 1 // a whole file follows the header
	kindChunk                           // one chunk of a streamed file follows the header
	kindStreamed                        // commits the streamed file in the pack streamedMarker
	kindRenewal                         // raises the upload time
	kindDelete                          // tombstone for whichever copy is current; names the copy that it deleted
	kindObsolete                        // tombstone for the named copy only, so it is valid anywhere later in the log
	kindCandidate                       // queues the key for cleanup, whether or not the file is held
)

// The kind byte also holds header.isExamined and header.origin.
const (
	examinedFlag = 0x80
	originShift  = 5
	originMask   = 3 << originShift
)

// header is the fixed-length part of a record.
type header struct {
	kind recordKind
	// isExamined marks a record that compaction has copied from behind the cleanup cursor.
	isExamined bool
	origin     Origin
	key        ids.FileKey
	// size is the length of the payload, or the length of the file for kindStreamed. A tombstone uses
	// size and streamedMarker for the location of its copy.
	size            int64
	uploadUnixMicro int64
	// syncedLength is the length of the pack that was durable when the record was written.
	syncedLength    uint32
	streamedMarker  uint64
	payloadChecksum uint64
}

func (h *header) getPayloadLength() int {
	if h.kind == kindFile || h.kind == kindChunk {
		return int(h.size)
	}
	return 0
}

func (h *header) getRecordLength() int64 { return int64(headerLength + h.getPayloadLength()) }

// getDeletedCopy returns the location that a tombstone names. It is zero if the file was not held.
func (h *header) getDeletedCopy() location {
	return location{pack: packID{number: uint32(h.size >> 32), marker: h.streamedMarker}, offset: uint32(h.size)}
}

func (h *header) setDeletedCopy(deleted location) {
	h.size, h.streamedMarker = int64(deleted.pack.number)<<32|int64(deleted.offset), deleted.pack.marker
}

func (h *header) matchesPayload(payload []byte) bool { return xxh3.Hash(payload) == h.payloadChecksum }

func appendPreamble(buffer []byte, id packID) []byte {
	start := len(buffer)
	buffer = append(buffer, preambleMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, formatVersion)
	buffer = binary.LittleEndian.AppendUint32(buffer, id.number)
	buffer = binary.LittleEndian.AppendUint64(buffer, id.marker)
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer[start:]))
}

// checkPreamble rejects an intact preamble of another format version. It accepts a damaged
// preamble, because records can be parsed without it.
func checkPreamble(preamble [preambleLength]byte) error {
	body, checksum := preamble[:preambleLength-checksumLength], preamble[preambleLength-checksumLength:]
	version := binary.LittleEndian.Uint32(body[len(preambleMagic):])
	if xxh3.Hash(body) == binary.LittleEndian.Uint64(checksum) && version != formatVersion {
		return fmt.Errorf("%w: pack has version %d, expected %d", errUnsupportedVersion, version, formatVersion)
	}
	return nil
}

// appendHeader encodes the header of the record that holds payload and starts at offset.
func appendHeader(buffer []byte, marker uint64, offset int64, h *header, payload []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, marker)
	kindByte := byte(h.kind) | byte(h.origin)<<originShift
	if h.isExamined {
		kindByte |= examinedFlag
	}
	buffer = append(buffer, formatVersion, kindByte)
	buffer = append(buffer, h.key[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.size))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.uploadUnixMicro))
	buffer = binary.LittleEndian.AppendUint32(buffer, h.syncedLength)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.streamedMarker)
	buffer = binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(payload))
	return binary.LittleEndian.AppendUint64(buffer, xxh3.HashSeed(buffer[start:], uint64(offset)))
}

// parseHeader decodes the header at the start of data, which was read at offset.
func parseHeader(data []byte, marker uint64, offset int64) (h header, isValid bool) {
	const bodyLength = headerLength - checksumLength
	if len(data) < headerLength || binary.LittleEndian.Uint64(data) != marker || data[8] != formatVersion ||
		binary.LittleEndian.Uint64(data[bodyLength:]) != xxh3.HashSeed(data[:bodyLength], uint64(offset)) {
		return header{}, false
	}
	h = header{
		kind:            recordKind(data[9] &^ (examinedFlag | originMask)),
		origin:          Origin(data[9] & originMask >> originShift),
		isExamined:      data[9]&examinedFlag != 0,
		key:             ids.FileKey(data[10:]),
		size:            int64(binary.LittleEndian.Uint64(data[58:])),
		uploadUnixMicro: int64(binary.LittleEndian.Uint64(data[66:])),
		syncedLength:    binary.LittleEndian.Uint32(data[74:]),
		streamedMarker:  binary.LittleEndian.Uint64(data[78:]),
		payloadChecksum: binary.LittleEndian.Uint64(data[86:]),
	}
	return h, h.kind >= kindFile && h.kind <= kindCandidate && h.size >= 0 && h.getPayloadLength() <= ChunkSize
}

// GetChunkCount returns the number of chunks in a file of size bytes. An empty file has one.
func GetChunkCount(size int64) int { return int(max(1, (size+ChunkSize-1)/ChunkSize)) }

// getChunkOffset returns the offset of a chunk's record in a streamed pack.
func getChunkOffset(chunkIndex int) int64 {
	return preambleLength + int64(chunkIndex)*(headerLength+ChunkSize)
}

// getStreamedLength returns the length of the streamed pack for a file of size bytes.
func getStreamedLength(size int64) int64 {
	return preambleLength + int64(GetChunkCount(size))*headerLength + size
}
