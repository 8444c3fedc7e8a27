package salvage

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A Pebble log is a sequence of chunks, none of which crosses a multiple of logBlockSize. Integers are little-endian.
//
//	chunk: masked CRC-32C from the type on (4), payload length (2), type (1), log number (4), sync offset (8), payload
//
// The first log of a DB has no sync offsets. Pebble's own reader stops at the first damaged chunk.
const (
	logBlockSize     = 32 << 10
	minHeaderSize    = 11
	syncOffsetLength = 8
	chunkTypeOffset  = 6
)

// A record is one full chunk, or a first, any middle and a last one. With a sync offset, the types are the next four.
const (
	chunkFull = iota + 5
	chunkFirst
	chunkMiddle
	chunkLast
)

// decodeChunk returns a chunkType of 0 unless block starts with an intact chunk. A reused file also holds chunks of other
// numbers. length is the header's even for a damaged chunk, because a search could find one that a client has put into a value.
func decodeChunk(block []byte, logNumber uint32) (chunkType byte, payload []byte, length int) {
	if len(block) < minHeaderSize {
		return 0, nil, len(block)
	}
	chunkType, headerSize := block[chunkTypeOffset], minHeaderSize
	if chunkType > chunkLast {
		chunkType, headerSize = chunkType-4, headerSize+syncOffsetLength
	}
	length = headerSize + int(binary.LittleEndian.Uint16(block[4:]))
	if length > len(block) || chunkType < chunkFull || chunkType > chunkLast || binary.LittleEndian.Uint32(block[7:]) != logNumber ||
		computeChecksum(block[chunkTypeOffset:length]) != binary.LittleEndian.Uint32(block) {
		return 0, nil, min(length, len(block))
	}
	return chunkType, block[headerSize:length], length
}

// correctChunk undoes one flipped bit of the damaged chunk at the start of block.
func correctChunk(block []byte, logNumber uint32) {
	if len(block) < minHeaderSize || bits.OnesCount32(binary.LittleEndian.Uint32(block[7:])^logNumber) > 1 {
		return
	}
	// The length and the type determine which bytes the checksum covers.
	for index := 8 * checksumLength; index < 8*(chunkTypeOffset+1); index++ {
		flipBit(block, index)
		if chunkType, _, _ := decodeChunk(block, logNumber); chunkType != 0 {
			return
		}
		flipBit(block, index)
	}
	_, _, length := decodeChunk(block, logNumber)
	correctBit(block[chunkTypeOffset:length], block[:checksumLength])
}

// decodeLog yields the intact records of a log, and corrects data in place. A record is valid only until the next one.
func decodeLog(data []byte, logNumber uint32) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var record []byte
		for offset, isInRecord := 0, false; offset < len(data); {
			blockEnd := min(len(data), (offset/logBlockSize+1)*logBlockSize)
			chunkType, payload, length := decodeChunk(data[offset:blockEnd], logNumber)
			if chunkType == 0 {
				correctChunk(data[offset:blockEnd], logNumber)
				chunkType, payload, length = decodeChunk(data[offset:blockEnd], logNumber)
			}
			offset += length
			if chunkType != chunkMiddle && chunkType != chunkLast {
				record, isInRecord = record[:0], chunkType != 0
			}
			if record = append(record, payload...); isInRecord && (chunkType == chunkFull || chunkType == chunkLast) {
				if isInRecord = false; !yield(record) {
					return
				}
			}
		}
	}
}
