package shard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// FindRange returns the range of a kind in the log of site, or nil. r may be nil.
func (r *FeedRanges) FindRange(kind FeedRangeKind, site ids.Site) *FeedRange {
	for _, candidate := range r.GetRanges() {
		if candidate.Kind == kind && candidate.Site == uint32(site) {
			return candidate
		}
	}
	return nil
}

// Replaces reports whether a cursor cannot have both ranges. It has one of each kind per log, except a lost range for each loss.
func (r *FeedRange) Replaces(known *FeedRange) bool {
	return known.Kind == r.Kind && known.Site == r.Site && (r.Kind != FeedRangeKind_FEED_RANGE_KIND_LOST || known.LastPosition == r.LastPosition)
}

// replaceRange returns a copy with added, and without the range that added replaces. An empty one only removes that.
func (r *FeedRanges) replaceRange(added *FeedRange) *FeedRanges {
	ranges := slices.DeleteFunc(slices.Clone(r.GetRanges()), added.Replaces)
	if added.FirstPosition <= added.LastPosition {
		ranges = append(ranges, added)
	}
	return &FeedRanges{Ranges: ranges}
}

// trimRange returns a copy in which trimmed starts at firstPosition.
func (r *FeedRanges) trimRange(trimmed *FeedRange, firstPosition uint64) *FeedRanges {
	trimmed = cloneMessage(trimmed)
	trimmed.FirstPosition = firstPosition
	return r.replaceRange(trimmed)
}

// containsPosition is false if r is nil.
func (r *FeedRange) containsPosition(position uint64) bool {
	return r != nil && r.FirstPosition <= position && position <= r.LastPosition
}
