package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// A merge gives a lost step a new position. A cursor that had passed the old one remembers its lost range, and skips the step.
// If it cannot tell whether it has delivered the step, the cursor is lost.

// recordLostRange runs before locateCursor moves the position back to the last row that has survived a re-seeding.
func (p *feedPager) recordLostRange(site ids.Site) {
	position := p.positions[site]
	if !p.usesRanges || len(p.request.AfterTimes) != 2 || p.request.AfterTimes[site] == 0 || position == 0 || position > p.getLogFloor(site) {
		return
	}
	lastPosition := findLastFeedRow(p.machine.storage, p.tenant, site, position).GetPosition()
	if lastPosition = max(lastPosition, p.getDeferredRange(site).GetLastPosition()); lastPosition < position {
		p.ranges = p.ranges.replaceRange(&FeedRange{
			Kind: FeedRangeKind_FEED_RANGE_KIND_LOST, Site: uint32(site), FirstPosition: lastPosition + 1, LastPosition: position, LastTimeUnixMicro: p.request.AfterTimes[site],
		})
	}
}

// findLostRange returns the lost range that has the original position of row, or nil.
func (p *feedPager) findLostRange(row *FeedRow) *FeedRange {
	for _, lost := range p.ranges.GetRanges() {
		if lost.Kind == FeedRangeKind_FEED_RANGE_KIND_LOST && lost.Site == row.OriginalSite && lost.containsPosition(row.OriginalPosition) &&
			crosssite.AreOfSameGroup(row.OriginalPosition, lost.LastPosition) {
			return lost
		}
	}
	return nil
}

// findEarlierDelivery reports whether the cursor may have delivered event at its original position, and whether that is certain.
// The position alone is no proof, because a deposed leader's disk can have another entry there. Such an entry is
// not known to be committed, and an election separates it from the cursor's last event.
func (p *feedPager) findEarlierDelivery(event *FeedEvent) (isPossible, isCertain bool) {
	row := event.Row
	lost, isDeliveredBeforeTakeover := p.findLostRange(row), p.hasDeliveredVoidedStep(row)
	if event.isPurge() || lost == nil && !isDeliveredBeforeTakeover {
		return false, false
	}
	key := joinEnvelopeKey(p.tenant, row.EnvelopeSuffix)
	if len(p.machine.readBranchSteps(key)) > 0 {
		// The cursor may have delivered another branch since. Only the repeat shows which one the operator has chosen.
		return false, false
	}
	if isDeliveredBeforeTakeover {
		return true, true
	}
	if p.ranges.FindRange(FeedRangeKind_FEED_RANGE_KIND_VOIDED, ids.Site(row.OriginalSite)).containsPosition(row.OriginalPosition) {
		// The cursor may have passed the position without an event, and may have delivered the merged step since.
		return true, false
	}
	if age := lost.LastTimeUnixMicro - row.TimeUnixMicro; age >= 0 && age < CursorTimeUnit {
		return true, true
	}
	encoded := p.machine.storage.Get(makeStepKey(key, row.Version))
	p.reader.loadedSize += len(encoded)
	return true, encoded != nil && mustDecodeRow[StoredStep](encoded).Restoration.GetWasDelivered()
}
