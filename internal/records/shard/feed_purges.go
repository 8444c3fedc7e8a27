package shard

import (
	"cmp"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// A purge is an event only once both sites have it. A cursor passes an unconfirmed one and records its
// position, so that one purge in flight does not stop a tenant's feed for a whole outage.

func (e *FeedEvent) isPurge() bool { return e.Row.Type == envelope.StepType_STEP_TYPE_UNSPECIFIED }

// getTwoSitePosition returns the position up to which both sites are known to hold the log of site.
func (f *feedServer) getTwoSitePosition(site ids.Site) uint64 {
	if site == f.machine.options.Site {
		return f.peer.confirmedPosition
	}
	return f.protocol.MirrorPosition
}

// findDeferredPurges returns up to request.Limit+1 deferred purges of the log of site that both sites now have.
// isSettled means that the range has no purge and will get none, as after the loss of that site.
func (f *feedServer) findDeferredPurges(request *FeedRequest, site ids.Site) (purges []*FeedEvent, isSettled bool) {
	if len(request.DeferredPurges) == 0 || request.DeferredPurges[site].GetFirstPosition() == 0 {
		return nil, false
	}
	deferred := request.DeferredPurges[site]
	lastPosition := min(deferred.LastPosition, request.AfterPositions[site])
	endPosition := min(lastPosition, f.getTwoSitePosition(site))
	visitFeedRows(f.machine.storage, ids.Tenant(request.Tenant), site, deferred.FirstPosition-1, func(event *FeedEvent) bool {
		if event.Position <= endPosition && event.isPurge() {
			purges = append(purges, event)
		}
		return event.Position < endPosition && len(purges) <= int(request.Limit)
	})
	return purges, len(purges) == 0 && endPosition == lastPosition
}

// AdvanceRange returns the range after a cursor has taken event from the range's log. d may be nil, which is the empty range.
func (d *DeferredPurges) AdvanceRange(event *FeedEvent) *DeferredPurges {
	switch {
	case event.IsDeferred:
		return &DeferredPurges{FirstPosition: cmp.Or(d.GetFirstPosition(), event.Position), LastPosition: event.Position}
	case !event.isPurge():
		return d
	case event.Position < d.GetLastPosition():
		return &DeferredPurges{FirstPosition: event.Position + 1, LastPosition: d.LastPosition}
	default:
		return nil
	}
}
