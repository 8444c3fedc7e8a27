package inventory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/disk/wal"
)

// The file is an array of slots, each of which is overwritten in place. Integers are big-endian.
//
//	slot: kind (1), file name (79, padded with zeros), 5 values (8 each), XXH3 of all that (8)
//
//	index 0, 1: the header twice; format version, owner, slot count at creation
//	index 2:    the write-ahead log; salt, length, checkpointed sequence, acknowledged sequence
//	others:     free, or a file of the DB; length, the hashes of its content, head and tail, and sequence
const (
	formatVersion = 1

	slotSize       = 128
	valuesOffset   = 80
	checksumOffset = 120
	logSlotIndex   = 2
	// maxTornSlotCount is for a power loss while the kernel writes a page that is being changed.
	maxTornSlotCount = 2
)

// ErrUnsupportedVersion is wrapped by the error for an intact inventory of another format.
var ErrUnsupportedVersion = errors.New("unsupported format version")

type slotKind uint8

const (
	kindFree slotKind = iota + 1
	kindHeader
	kindUnusedLog
	kindLogInUse
	// kindNewFile may be absent or have any content.
	kindNewFile
	// kindDurableFile must start with the content of its fingerprint.
	kindDurableFile
	// kindObsoleteFile is no longer needed.
	kindObsoleteFile
)

type slot struct {
	kind   slotKind
	name   string
	values [5]uint64
}

func (s slot) encode(buffer *[slotSize]byte) {
	*buffer = [slotSize]byte{byte(s.kind)}
	copy(buffer[1:valuesOffset], s.name)
	for index, value := range s.values {
		binary.BigEndian.PutUint64(buffer[valuesOffset+8*index:], value)
	}
	binary.BigEndian.PutUint64(buffer[checksumOffset:], xxh3.Hash(buffer[:checksumOffset]))
}

// decodeSlot returns the zero value if the slot at index is missing or damaged.
func decodeSlot(data []byte, index int) (decoded slot) {
	data = data[min(len(data), index*slotSize):]
	if len(data) < slotSize || binary.BigEndian.Uint64(data[checksumOffset:]) != xxh3.Hash(data[:checksumOffset]) {
		return slot{}
	}
	decoded.kind, decoded.name = slotKind(data[0]), string(bytes.TrimRight(data[1:valuesOffset], "\x00"))
	for index := range decoded.values {
		decoded.values[index] = binary.BigEndian.Uint64(data[valuesOffset+8*index:])
	}
	return decoded
}

func newLogSlot(progress wal.Progress) slot {
	encoded := slot{kind: kindUnusedLog, values: [5]uint64{progress.Salt, uint64(progress.Length), progress.CheckpointedSequence, progress.AcknowledgedSequence}}
	if progress.IsInUse {
		encoded.kind = kindLogInUse
	}
	return encoded
}

// fileState is what the inventory says of one file of the DB.
type fileState struct {
	kind slotKind
	fingerprint
	// sequence is that of the rows of an ingested table, which otherwise only the manifest has.
	sequence uint64
}

func newFileSlot(name string, state fileState) slot {
	return slot{state.kind, name, [5]uint64{uint64(state.length), state.contentHash, state.headHash, state.tailHash, state.sequence}}
}

// Content is a decoded inventory.
type Content struct {
	Owner uint64
	// Log is nil if its slot is torn.
	Log *wal.Progress

	files         map[string]fileState
	tornSlotCount int
}

func decodeContent(data []byte) (*Content, error) {
	header := decodeSlot(data, 0)
	if header.kind != kindHeader {
		header = decodeSlot(data, 1)
	}
	version, slotCount := header.values[0], header.values[2]
	switch {
	case header.kind != kindHeader:
		return nil, errors.New("both headers are damaged")
	case version != formatVersion:
		return nil, fmt.Errorf("%w %d: this build reads %d", ErrUnsupportedVersion, version, formatVersion)
	case uint64(len(data)/slotSize) < slotCount:
		return nil, fmt.Errorf("the file has %d slots, expected %d", len(data)/slotSize, slotCount)
	}
	content := &Content{Owner: header.values[1], files: map[string]fileState{}}
	for index := logSlotIndex; index < len(data)/slotSize; index++ {
		decoded := decodeSlot(data, index)
		switch values := decoded.values; decoded.kind {
		case kindFree:
		case kindUnusedLog, kindLogInUse:
			content.Log = &wal.Progress{
				IsInUse: decoded.kind == kindLogInUse, Salt: values[0], Length: int64(values[1]), CheckpointedSequence: values[2], AcknowledgedSequence: values[3],
			}
		case kindNewFile, kindDurableFile, kindObsoleteFile:
			content.files[decoded.name] = fileState{decoded.kind, fingerprint{int64(values[0]), values[1], values[2], values[3]}, values[4]}
		default:
			// A power loss may leave any number of appended slots unwritten.
			if uint64(index) < slotCount {
				content.tornSlotCount++
			} else {
				content.tornSlotCount = max(content.tornSlotCount, 1)
			}
		}
	}
	if content.tornSlotCount > maxTornSlotCount {
		return nil, fmt.Errorf("%d slots are damaged", content.tornSlotCount)
	}
	return content, nil
}
