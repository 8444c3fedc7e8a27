package shard

import (
	"encoding/binary"
	"math"

	"serafin.example/store/internal/base/ids"
)

// A doubtful Takeover removes a step's feed row, and the merge appends the step again. Both sites record the voided position
// in the command that removes or skips the step. A cursor gets it in its voided range before it passes it. So a
// cursor that has passed a voided position outside that range has delivered the step.

func makeVoidedPositionKey(tenant ids.Tenant, site ids.Site, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append([]byte{prefixVoidedPosition}, tenant[:]...), byte(site)), position)
}

// recordVoidedPosition takes an entry that a Takeover with Marker.RecordsVoidedPositions voids or skips. It omits
// withdrawable creates, which are voided by other rules, and restored steps, whose event has an earlier original position.
func (m *machine) recordVoidedPosition(entry *Entry) {
	if entry.Step == nil || entry.IsWithdrawable {
		return
	}
	if stored, err := decodeUntrustedStep(entry.Step); err == nil && stored.Restoration == nil && !stored.IsPurge {
		m.batch.Set(makeVoidedPositionKey(ids.EnvelopeKey(entry.EnvelopeKey).GetTenant(), ids.Site(stored.Step.Site), stored.Position), []byte{1})
	}
}

// extendVoidedRange returns ranges with a voided range that contains the voided positions of tenant in the log of site, from firstPosition on.
func extendVoidedRange(storage Reader, ranges *FeedRanges, tenant ids.Tenant, site ids.Site, firstPosition uint64) *FeedRanges {
	const kind = FeedRangeKind_FEED_RANGE_KIND_VOIDED
	storage.Scan(makeVoidedPositionKey(tenant, site, firstPosition), makeVoidedPositionKey(tenant, site, math.MaxUint64), func(key, _ []byte) bool {
		position := binary.BigEndian.Uint64(key[len(key)-8:])
		if known := ranges.FindRange(kind, site); !known.containsPosition(position) {
			extended := &FeedRange{Kind: kind, Site: uint32(site), FirstPosition: position, LastPosition: position}
			if known != nil {
				extended.FirstPosition, extended.LastPosition = min(position, known.FirstPosition), max(position, known.LastPosition)
			}
			ranges = ranges.replaceRange(extended)
		}
		return true
	})
	return ranges
}

// recordVoidedRange runs before the page moves the cursor or trims its deferred range.
func (p *feedPager) recordVoidedRange(site ids.Site) {
	firstPosition := p.positions[site] + 1
	if deferred := p.getDeferredRange(site); deferred != nil {
		firstPosition = min(firstPosition, deferred.FirstPosition)
	}
	p.ranges = extendVoidedRange(p.machine.storage, p.ranges, p.tenant, site, firstPosition)
}

// hasDeliveredVoidedStep reports whether row is a restored step that the cursor of the request has delivered at a voided position.
// A step that is newer than the cursor's last event of that log may have reused a position after a rollback.
func (p *feedPager) hasDeliveredVoidedStep(row *FeedRow) bool {
	site, times := ids.Site(row.OriginalSite), p.request.GetAfterTimes()
	return row.OriginalPosition != 0 && len(times) == 2 && row.TimeUnixMicro <= times[site] && row.OriginalPosition <= p.request.AfterPositions[site] &&
		!p.ranges.FindRange(FeedRangeKind_FEED_RANGE_KIND_VOIDED, site).containsPosition(row.OriginalPosition) &&
		p.machine.storage.Get(makeVoidedPositionKey(p.tenant, site, row.OriginalPosition)) != nil
}
