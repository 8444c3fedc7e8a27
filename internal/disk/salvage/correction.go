package salvage

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file corrects one flipped bit per checksum, in memory. The parts of a Pebble table are:
//
//	block:  content, compression type (1), masked CRC-32C of both (4)
//	footer: handles (41), masked CRC-32C of the rest of the footer (4), version (4), magic (8)
const (
	checksumLength       = 4
	checksumMask         = 0xa282ead8
	footerLength         = 57
	footerChecksumOffset = 41
	// maxCorrectedLength keeps the chance of mistaking wider damage for one bit at 1 in 8,192 or less.
	// The merge verifies the hash of each step.
	maxCorrectedLength = 64 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(data, castagnoliTable), 17) + checksumMask
}

func unmaskChecksum(checksum uint32) uint32 { return bits.RotateLeft32(checksum-checksumMask, -17) }

func flipBit(data []byte, index int) { data[index/8] ^= 1 << (index % 8) }

// correctBit flips the one bit of data or checksum that makes them match, if there is one.
func correctBit(data, checksum []byte) {
	actual, expected := computeChecksum(data), binary.LittleEndian.Uint32(checksum)
	if bits.OnesCount32(actual^expected) <= 1 {
		binary.LittleEndian.PutUint32(checksum, actual)
		return
	}
	if len(data) > maxCorrectedLength {
		return
	}
	// A CRC is linear, so the effect of a bit depends only on its distance from the end of data.
	syndrome, effect := unmaskChecksum(actual)^unmaskChecksum(expected), uint32(1)
	for index := 8*len(data) - 1; index >= 0; index-- {
		if effect = effect>>1 ^ (effect&1)*crc32.Castagnoli; effect == syndrome {
			flipBit(data, index)
			return
		}
	}
}

// correctingFile is a table, of which Pebble reads one whole block, or the end with the footer, per call.
type correctingFile struct {
	vfs.File
	size int64
}

func (f correctingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	switch isEnd := offset+int64(length) == f.size; {
	case isEnd && length >= footerLength:
		correctFooter(buffer[length-footerLength : length])
	case !isEnd && length > checksumLength:
		correctBit(buffer[:length-checksumLength], buffer[length-checksumLength:length])
	}
	return length, err
}

func correctFooter(footer []byte) {
	head, tail := footer[:footerChecksumOffset], footer[footerChecksumOffset+checksumLength:]
	covered := slices.Concat(head, tail)
	correctBit(covered, footer[footerChecksumOffset:])
	copy(head, covered)
	copy(tail, covered[len(head):])
}
