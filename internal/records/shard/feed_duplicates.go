package shard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// findDuplicate returns another envelope that has the create key of key, or nil. Its create may be tentative.
func (m *machine) findDuplicate(key ids.EnvelopeKey) *history {
	for _, otherKey := range m.histories.scanCreatedKeys(key.GetCreateKey()) {
		if otherKey == key {
			continue
		}
		if other := m.histories.getCompactHistory(otherKey); other.exists() {
			return other
		}
	}
	return nil
}

// maxCheckedRowCount bounds the rows of an unchecked range that one page reads.
const maxCheckedRowCount = 8 * MaxPageLength

// recordUncheckedCreate follows the delivery of a create that has no duplicate at this site. If the cursor has passed
// steps that this site lacks, a duplicate may be among them.
func (p *feedPager) recordUncheckedCreate(create *FeedEvent) {
	if p.usesRanges && p.positions[p.machine.getPeerSite()] > p.protocol.MirrorPosition {
		p.extendUncheckedRange(create)
	}
}

func (p *feedPager) extendUncheckedRange(create *FeedEvent) {
	const kind = FeedRangeKind_FEED_RANGE_KIND_UNCHECKED
	site, firstPosition, lastPosition := ids.Site(create.Site), create.Position, create.Position
	if known := p.ranges.FindRange(kind, site); known != nil {
		firstPosition, lastPosition = min(firstPosition, known.FirstPosition), max(lastPosition, known.LastPosition)
	}
	p.ranges = p.ranges.replaceRange(&FeedRange{Kind: kind, Site: uint32(site), FirstPosition: firstPosition, LastPosition: lastPosition})
}

// hasDeferredCreates reports whether the cursor may still get a create of site before one that it has passed.
// That create could extend the unchecked range over creates that were checked, so the check waits for it.
func (p *feedPager) hasDeferredCreates(site ids.Site) bool {
	deferred := p.getDeferredRange(site)
	return deferred != nil && !deferred.ExcludesCreates
}

// reportUncheckedDuplicates checks a part of the unchecked range, once this site holds all that the cursor has passed.
// The range of site b waits for that of site a.
func (p *feedPager) reportUncheckedDuplicates(site ids.Site) {
	unchecked := p.ranges.FindRange(FeedRangeKind_FEED_RANGE_KIND_UNCHECKED, site)
	if unchecked == nil || p.page.HasMore || p.hasDeferredCreates(site) || p.positions[p.machine.getPeerSite()] > p.protocol.MirrorPosition {
		return
	}
	nextPosition := unchecked.LastPosition + 1
	for index, event := range scanFeedRows(p.machine.storage, p.tenant, site, unchecked.FirstPosition-1, maxCheckedRowCount+1) {
		if event.Position > unchecked.LastPosition {
			break
		}
		if index == maxCheckedRowCount || p.isFull() {
			nextPosition, p.page.HasMore = event.Position, true
			break
		}
		if report := p.newDuplicateReport(event); report != nil {
			p.ranges = p.ranges.trimRange(unchecked, event.Position+1)
			p.addEvent(report)
		}
	}
	p.ranges = p.ranges.trimRange(unchecked, nextPosition)
}

// newDuplicateReport returns nil unless the cursor has passed both event, as a create, and the create of a duplicate.
// Otherwise the later create gets duplicate_of. The report is about an envelope that is not purged.
func (p *feedPager) newDuplicateReport(event *FeedEvent) *FeedEvent {
	if event.Row.Version != 1 || !p.hasPassed(event) {
		return nil
	}
	key := joinEnvelopeKey(p.tenant, event.Row.EnvelopeSuffix)
	other := p.machine.findDuplicate(key)
	if other == nil {
		return nil
	}
	// Of two unchecked creates, only the one that is checked last has a report.
	if create := other.steps[0].location; create.Site != ids.Site(event.Site) &&
		p.ranges.FindRange(FeedRangeKind_FEED_RANGE_KIND_UNCHECKED, create.Site).containsPosition(create.Position) {
		return nil
	}
	subject := p.reader.getCompactHistory(key)
	if subject.isPurged {
		subject, other = other, subject
	}
	if subject.isPurged || !other.isPurged && !p.hasPassedCreate(other) {
		return nil
	}
	report := p.findPassedEvent(subject.steps)
	if report != nil {
		report.Row.PartyNumber = 0
		report.IsDuplicateReport, report.DuplicateOf = true, other.key.GetID().String()
		if subject.purge == nil {
			report.resolveIDs(subject)
		}
	}
	return report
}

// hasPassedCreate is false for a restored tombstone, whose location has the row of another step.
func (p *feedPager) hasPassedCreate(source *history) bool {
	event := p.findPassedEvent(source.steps[:1])
	return event != nil && (!source.isPurged || !event.isPurge() && event.GetEnvelopeID() == source.key.GetID())
}

// findPassedEvent returns the event of the last of steps that the cursor has passed, or nil.
func (p *feedPager) findPassedEvent(steps []historyStep) *FeedEvent {
	for _, step := range slices.Backward(steps) {
		if location := step.location; location.Position <= p.positions[location.Site] {
			if events := scanFeedRows(p.machine.storage, p.tenant, location.Site, location.Position-1, 1); len(events) == 1 && p.hasPassed(events[0]) {
				return events[0]
			}
		}
	}
	return nil
}
