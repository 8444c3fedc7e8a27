package shard

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// A site without a grant cannot decide on the entries before its Detach, but acknowledges kept creates and the steps of
// private envelopes, which follow from none of them. A cursor passes those entries, and remembers them as its deferred range.

func (p *feedPager) getDeferredRange(site ids.Site) *FeedRange {
	return p.ranges.FindRange(FeedRangeKind_FEED_RANGE_KIND_DEFERRED, site)
}

func (e *FeedEvent) isCreate() bool { return e.Row.Type == envelope.StepType_STEP_TYPE_CREATE }

// hasPassed reports whether the cursor has delivered event, unless that is a deferred purge.
func (p *feedPager) hasPassed(event *FeedEvent) bool {
	deferred := p.getDeferredRange(ids.Site(event.Site))
	return event.Position <= p.positions[event.Site] && (!deferred.containsPosition(event.Position) || deferred.ExcludesCreates && event.isCreate())
}

// scanDeferredRange returns up to request.Limit+1 undelivered rows of the deferred range. It removes a range that has none and will get none.
func (p *feedPager) scanDeferredRange(site ids.Site) (events []*FeedEvent) {
	deferred := p.getDeferredRange(site)
	if deferred == nil {
		return nil
	}
	visitFeedRows(p.machine.storage, p.tenant, site, deferred.FirstPosition-1, func(event *FeedEvent) bool {
		if event.Position <= deferred.LastPosition && !p.hasPassed(event) {
			events = append(events, event)
		}
		return event.Position < deferred.LastPosition && len(events) <= int(p.request.Limit)
	})
	if len(events) == 0 && deferred.LastPosition <= p.getLogEnds()[site] && !p.isWithheld(site, deferred.LastPosition) {
		p.ranges = p.ranges.trimRange(deferred, deferred.LastPosition+1)
	}
	return events
}

// addIndependentPeerEvents follows a merge that has stopped. It takes the next rows of the peer's log, which a one-way cut
// still delivers, up to the first whose envelope has an undelivered step. It returns the others.
func (p *feedPager) addIndependentPeerEvents(remaining []*FeedEvent) []*FeedEvent {
	for ; p.protocol.IsDetached && len(remaining) > 0 && !p.endIfFull(); remaining = remaining[1:] {
		event := remaining[0]
		source, version := p.reader.getCompactHistory(joinEnvelopeKey(p.tenant, event.Row.EnvelopeSuffix)), event.Row.Version
		if source.isPurgeOrdered() || source.getVersion() < version ||
			version > 1 && p.findPassedEvent(source.steps[version-2:version-1]) == nil || p.prepareEvent(event) != nil {
			break
		}
		p.takeNextEvent(event)
	}
	return remaining
}

// addIndependentEvents follows a merge that has stopped. remaining holds its next rows of this site's log.
func (p *feedPager) addIndependentEvents(remaining []*FeedEvent) {
	site, detachPosition := p.machine.options.Site, p.protocol.DetachPosition
	if !p.usesRanges || !p.protocol.IsDetached || len(remaining) == 0 {
		return
	}
	deferred := p.getDeferredRange(site)
	switch firstPosition := max(remaining[0].Position, p.positions[site]+1); {
	case deferred == nil:
		deferred = &FeedRange{
			Site: uint32(site), FirstPosition: firstPosition, LastPosition: detachPosition,
			// Below the confirmed position, a create can be that of an envelope whose purge is undecided.
			ExcludesCreates: firstPosition > p.peer.confirmedPosition && !p.protocol.HasAbandonedCreates,
		}
	case deferred.LastPosition != detachPosition:
		return
	}
	afterPosition := p.positions[site]
	if !deferred.ExcludesCreates {
		afterPosition = max(afterPosition, detachPosition)
	}
	var events []*FeedEvent
	visitFeedRows(p.machine.storage, p.tenant, site, afterPosition, func(event *FeedEvent) bool {
		if event.Position > detachPosition || event.isCreate() {
			events = append(events, event)
		}
		return len(events) <= int(p.request.Limit)
	})
	for _, event := range events {
		if p.endIfFull() || !p.isIndependent(event) || p.prepareEvent(event) != nil {
			return
		}
		if p.getDeferredRange(site) == nil {
			p.ranges = p.ranges.replaceRange(deferred)
		}
		p.takeEvent(event)
	}
}

// isIndependent reports whether the earlier events of the envelope of event, if any, all follow the open Detach in this site's log.
func (p *feedPager) isIndependent(event *FeedEvent) bool {
	source := p.reader.getCompactHistory(joinEnvelopeKey(p.tenant, event.Row.EnvelopeSuffix))
	if !source.exists() || source.isPurgeOrdered() {
		return false
	}
	create := source.steps[0].location
	return event.isCreate() || create.Site == p.machine.options.Site && !create.IsRestored && create.Position > p.protocol.DetachPosition
}
