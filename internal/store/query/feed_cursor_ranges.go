package query

import (
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// The first number of an encoded range has these fields, from its lowest bit. The shard is relative to that of the previous range.
const (
	rangeSiteBit            = 1
	rangeExcludesCreatesBit = 2
	rangeKindShift          = 2
	rangeShardShift         = 4
)

// encodeRanges returns nil if there are none. It stores their number, and for each its flags, the two parts of its first
// position, its length and its time in units.
func (c feedCursor) encodeRanges() []byte {
	var encoded []byte
	rangeCount, previousID := uint64(0), 0
	for id, ranges := range c.ranges {
		for _, r := range ranges.GetRanges() {
			flags := uint64(id-previousID)<<rangeShardShift | uint64(r.Kind)<<rangeKindShift | uint64(r.Site)
			if r.ExcludesCreates {
				flags |= rangeExcludesCreatesBit
			}
			for _, number := range [...]uint64{
				flags, r.FirstPosition >> positionSplitBits, r.FirstPosition & (1<<positionSplitBits - 1), r.LastPosition - r.FirstPosition,
				uint64(r.LastTimeUnixMicro+cursorTimeUnit-1) / cursorTimeUnit,
			} {
				encoded = binary.AppendUvarint(encoded, number)
			}
			rangeCount, previousID = rangeCount+1, id
		}
	}
	if rangeCount == 0 {
		return nil
	}
	return append(binary.AppendUvarint(nil, rangeCount), encoded...)
}

// decodeRanges fills c.ranges, and returns the rest of payload, or nil if the ranges are invalid.
func (c feedCursor) decodeRanges(payload []byte) []byte {
	counts, payload := cutUvarints(payload, 1)
	if counts == nil {
		return nil
	}
	clear(c.ranges)
	id := uint64(0)
	for range counts[0] {
		var fields []uint64
		if fields, payload = cutUvarints(payload, 5); fields == nil || id+fields[0]>>rangeShardShift >= uint64(len(c.ranges)) {
			return nil
		}
		id += fields[0] >> rangeShardShift
		firstPosition := fields[1]<<positionSplitBits | fields[2]
		decoded := &shard.FeedRange{
			Kind: shard.FeedRangeKind(fields[0] % (1 << rangeShardShift) >> rangeKindShift), Site: uint32(fields[0] & rangeSiteBit), ExcludesCreates: fields[0]&rangeExcludesCreatesBit != 0,
			FirstPosition: firstPosition, LastPosition: firstPosition + fields[3], LastTimeUnixMicro: int64(fields[4] * cursorTimeUnit),
		}
		if firstPosition == 0 || decoded.LastPosition < firstPosition || slices.ContainsFunc(c.ranges[id].GetRanges(), decoded.Replaces) {
			return nil
		}
		c.ranges[id] = &shard.FeedRanges{Ranges: append(c.ranges[id].GetRanges(), decoded)}
	}
	return payload
}

// getCompletePositions returns the positions of a shard up to which no step is deferred.
func (c feedCursor) getCompletePositions(id ids.Shard) [2]uint64 {
	positions := c.positions[id]
	for site := range positions {
		if deferred := c.ranges[id].FindRange(shard.FeedRangeKind_FEED_RANGE_KIND_DEFERRED, ids.Site(site)); deferred != nil {
			positions[site] = min(positions[site], deferred.FirstPosition-1)
		}
	}
	return positions
}
