package shard

import "serafin.example/store/internal/base/ids"

// CursorDoubtTime is how long after a request's arrival FeedPage.IsCursorLost may rest on an older report of the peer.
const CursorDoubtTime = leaseDuration + leaseSafetyMargin

// CursorTimeUnit is the precision of FeedRequest.AfterTimes in microseconds. They are rounded up.
const CursorTimeUnit = 100_000

// getLogEnds returns the last position of each site's log that this site holds, indexed by ids.Site.
func (f *feedServer) getLogEnds() []uint64 {
	ends := make([]uint64, 2)
	ends[f.machine.options.Site], ends[f.machine.getPeerSite()] = f.protocol.LogPosition, f.protocol.MirrorPosition
	return ends
}

// getLogFloor returns the position of the log of site at the last re-seeding.
func (f *feedServer) getLogFloor(site ids.Site) uint64 {
	if site == f.machine.options.Site {
		return f.protocol.LogFloor
	}
	return f.protocol.MirrorFloor
}

// isBeyondPeerLog compares with the peer's last report, which only a lease proves to be recent.
func (f *feedServer) isBeyondPeerLog(positions []uint64) bool {
	return positions[f.machine.getPeerSite()] > max(f.protocol.MirrorPosition, f.peer.report.GetConfirmation().GetLogPosition())
}

// checkCursorAtPeer answers after a new probe, since an empty page would hide a lost cursor.
func (f *feedServer) checkCursorAtPeer(request *FeedRequest, reply func(*Reply)) {
	earlierProbeCount := f.lease.probeCount
	f.lease.callbacks = append(f.lease.callbacks, func() {
		switch isBeyond := f.isBeyondPeerLog(request.AfterPositions); {
		case !f.confirmer.canServe():
			reply(&Reply{IsRefused: true})
		case isBeyond && f.lease.hasLeaseAfter(earlierProbeCount):
			reply(&Reply{FeedPage: &FeedPage{IsCursorLost: true}})
		case isBeyond && !f.protocol.IsDetached:
			reply(&Reply{IsRefused: true})
		default:
			f.answerFeedRequest(request, reply)
		}
	})
}

// GetAppendTime returns when the row got its log position, in Unix microseconds. For a restored step that is
// later than the step's own time. r may be nil.
func (r *FeedRow) GetAppendTime() int64 {
	return max(r.GetTimeUnixMicro(), r.GetRestoreTimeUnixMicro())
}

// locateCursor moves each position that this site holds back to the tenant's last row, and sets page.IsCursorLost
// if a restored log may have used a position again.
func (f *feedServer) locateCursor(request *FeedRequest, positions []uint64, page *FeedPage) {
	page.EndPositions, page.EndTimes = make([]uint64, 2), make([]int64, 2)
	copy(page.EndTimes, request.AfterTimes)
	for site, end := range f.getLogEnds() {
		last := findLastFeedRow(f.machine.storage, ids.Tenant(request.Tenant), ids.Site(site), min(positions[site], end))
		seenTime, lastTime := page.EndTimes[site], last.GetRow().GetAppendTime()
		// Beyond the mirror there is no row to compare. An earlier one may have a later time than a restored step.
		if page.EndPositions[site] = positions[site]; positions[site] <= end {
			page.IsCursorLost = page.IsCursorLost || seenTime != 0 && f.mayBeReused(ids.Site(site), positions[site], seenTime, last)
			page.EndPositions[site], page.EndTimes[site] = last.GetPosition(), lastTime
		}
	}
}

// mayBeReused compares last, the tenant's last row up to position, with the row that the reader has seen there at seenTime.
// An earlier time proves no earlier row, because the clocks may have been set back with the restore.
func (f *feedServer) mayBeReused(site ids.Site, position uint64, seenTime int64, last *FeedEvent) bool {
	switch floor, age := f.getLogFloor(site), seenTime-last.GetRow().GetAppendTime(); {
	case age < 0:
		return true
	case last.GetPosition() == position:
		return age >= CursorTimeUnit
	default:
		// A re-seeding continues the log at its floor, above the positions of the rows that were lost.
		return position > floor && last.GetPosition() > floor
	}
}

// findLastFeedRow returns the last row at or before position, or nil. It bisects, because scans only go forward.
func findLastFeedRow(storage Reader, tenant ids.Tenant, site ids.Site, position uint64) (last *FeedEvent) {
	for probe := position; last.GetPosition() < position; probe = position - (position-last.GetPosition())/2 {
		if rows := scanFeedRows(storage, tenant, site, probe-1, 1); len(rows) > 0 && rows[0].Position <= position {
			last = rows[0]
		} else {
			position = probe - 1
		}
	}
	return last
}
