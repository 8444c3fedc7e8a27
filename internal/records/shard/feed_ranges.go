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

// replaceRange returns a copy in which added replaces the range of its kind and log. An empty one only removes that.
func (r *FeedRanges) replaceRange(added *FeedRange) *FeedRanges {
	ranges := slices.DeleteFunc(slices.Clone(r.GetRanges()), func(known *FeedRange) bool { return known.Kind == added.Kind && known.Site == added.Site })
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
