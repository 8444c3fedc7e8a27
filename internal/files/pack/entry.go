package pack

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"
)

// location is a position in a pack.
type location struct {
	pack   packID
	offset uint32
}

// isBefore orders the locations in log packs.
func (l location) isBefore(other location) bool {
	return cmp.Or(comparePacks(l.pack, other.pack), cmp.Compare(l.offset, other.offset)) < 0
}

const (
	locationLength = 16
	// An entry has one further byte if damagedFlag or a bit of originMask is set.
	entryLength = locationLength + 16
	damagedFlag = 1
)

func appendLocation(buffer []byte, l location) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, l.pack.number)
	buffer = binary.LittleEndian.AppendUint64(buffer, l.pack.marker)
	return binary.LittleEndian.AppendUint32(buffer, l.offset)
}

func parseLocation(data []byte) location {
	return location{
		pack:   packID{number: binary.LittleEndian.Uint32(data), marker: binary.LittleEndian.Uint64(data[4:])},
		offset: binary.LittleEndian.Uint32(data[12:]),
	}
}

// entry is the index's value for one file. The zero value means that the file is absent.
type entry struct {
	location
	size            int64
	uploadUnixMicro int64
	origin          Origin
	// isDamaged marks a copy whose last read failed. It counts as absent, but its bytes stay on disk.
	isDamaged bool
}

func (e entry) hasCopy() bool { return e.pack.marker != 0 }

func (e entry) isPresent() bool { return e.hasCopy() && !e.isDamaged }

func (e entry) getPresentSize() int64 {
	if e.isDamaged {
		return 0
	}
	return e.size
}

func (e entry) getInfo() Info {
	return Info{Size: e.size, UploadTime: time.UnixMicro(e.uploadUnixMicro), Origin: e.origin}
}

// applyRecord returns the entry that results from the log record h at recordLocation.
func (e entry) applyRecord(h *header, recordLocation location) entry {
	next := entry{size: h.size, uploadUnixMicro: h.uploadUnixMicro, origin: h.origin}
	if e.hasCopy() {
		next.uploadUnixMicro = max(e.uploadUnixMicro, h.uploadUnixMicro)
	}
	switch {
	case h.kind == kindFile:
		next.location = recordLocation
	case h.kind == kindStreamed:
		next.pack.marker = h.streamedMarker
	case h.kind == kindRenewal && e.hasCopy():
		next.location, next.size, next.isDamaged = e.location, e.size, e.isDamaged
	case h.kind == kindCandidate, h.kind == kindObsolete && e.location != h.getDeletedCopy():
		return e
	default:
		return entry{}
	}
	return next
}

func appendEntry(buffer []byte, e entry) []byte {
	buffer = appendLocation(buffer, e.location)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.size))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(e.uploadUnixMicro))
	flags := byte(e.origin) << originShift
	if e.isDamaged {
		flags |= damagedFlag
	}
	if flags != 0 {
		buffer = append(buffer, flags)
	}
	return buffer
}

func parseEntry(data []byte) (entry, error) {
	if len(data) != entryLength && len(data) != entryLength+1 {
		return entry{}, fmt.Errorf("index entry has %d bytes, expected %d", len(data), entryLength)
	}
	var flags byte
	if len(data) > entryLength {
		flags = data[entryLength]
	}
	return entry{
		location:        parseLocation(data),
		size:            int64(binary.LittleEndian.Uint64(data[locationLength:])),
		uploadUnixMicro: int64(binary.LittleEndian.Uint64(data[locationLength+8:])),
		isDamaged:       flags&damagedFlag != 0,
		origin:          Origin(flags & originMask >> originShift),
	}, nil
}
