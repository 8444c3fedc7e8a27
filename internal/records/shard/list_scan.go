package shard

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// maxIntersectionMissCount bounds the rows without a match that one page examines in one listRange. Each costs two seeks.
const maxIntersectionMissCount = 32

// listedStatuses ends with the statuses that envelopes leave. The rows of the others then bound the scan
// of those ranges, which hold many deleted rows.
var listedStatuses = []envelope.Status{
	envelope.Status_STATUS_COMPLETED, envelope.Status_STATUS_DECLINED, envelope.Status_STATUS_VOIDED, envelope.Status_STATUS_EXPIRED,
	envelope.Status_STATUS_AWAITING_SEAL, envelope.Status_STATUS_SENT,
}

// listRange selects the positions that have a row under prefix and, unless it is nil, under filterPrefix.
type listRange struct{ prefix, filterPrefix []byte }

// listRanges returns the ranges whose union q selects.
func (q *ListQuery) listRanges() (ranges []listRange) {
	statuses, tenant, term := listedStatuses, ids.Tenant(q.Tenant), envelope.Term(q.Term)
	if q.Status != nil {
		statuses = []envelope.Status{*q.Status}
	}
	for _, status := range statuses {
		prefix := appendListPrefix(nil, tenant, term, status)
		if len(q.PartyEmailTerm) == 0 {
			ranges = append(ranges, listRange{prefix: prefix})
			continue
		}
		if term == (envelope.Term{}) {
			prefix = nil
		}
		emailTerm := envelope.Term(q.PartyEmailTerm)
		ranges = append(ranges, listRange{appendListPrefix(nil, tenant, envelope.GetPartyTerm(emailTerm), status), prefix})
		if status == envelope.Status_STATUS_SENT {
			ranges = append(ranges, listRange{appendListPrefix(nil, tenant, emailTerm, status), prefix})
		}
	}
	return ranges
}

// scanListRows returns up to query.Limit positions, and ListPage.LastPosition.
func scanListRows(storage Reader, query *ListQuery) (positions []ListPosition, lastPosition []byte) {
	before, limit := query.BeforePosition, int(query.Limit)
	for _, scanned := range query.listRanges() {
		found, stopPosition := scanned.scanPositions(storage, getSuccessor(query.AfterPosition), before, limit+1)
		positions = append(positions, found...)
		slices.SortFunc(positions, func(a, b ListPosition) int { return bytes.Compare(a[:], b[:]) })
		positions = slices.Compact(positions)
		if stopPosition != nil {
			lastPosition, before = stopPosition, getSuccessor(stopPosition)
			positions = slices.DeleteFunc(positions, func(position ListPosition) bool { return bytes.Compare(position[:], stopPosition) > 0 })
		}
		if len(positions) > limit {
			lastPosition, before, positions = bytes.Clone(positions[limit-1][:]), bytes.Clone(positions[limit][:]), positions[:limit]
		}
	}
	return positions, lastPosition
}

// getSuccessor returns the lowest key above position.
func getSuccessor(position []byte) []byte { return slices.Concat(position, []byte{0}) }

// scanPositions returns the first limit positions from start to before end. If it gives up earlier, stopPosition is
// the last one that it has examined. An intersection seeks in both ranges in turn, so the sparser one bounds its cost.
func (r listRange) scanPositions(storage Reader, start, end []byte, limit int) (positions []ListPosition, stopPosition []byte) {
	if r.filterPrefix == nil {
		return readListPositions(storage, r.prefix, start, end, limit), nil
	}
	for missCount := 0; len(positions) < limit; {
		candidate := readListPositions(storage, r.prefix, start, end, 1)
		if candidate == nil {
			break
		}
		switch match := readListPositions(storage, r.filterPrefix, candidate[0][:], end, 1); {
		case match == nil:
			return positions, nil
		case match[0] == candidate[0]:
			positions, start = append(positions, match[0]), getSuccessor(match[0][:])
		case missCount == maxIntersectionMissCount:
			return positions, candidate[0][:]
		default:
			missCount, start = missCount+1, match[0][:]
		}
	}
	return positions, nil
}

func readListPositions(storage Reader, prefix, start, end []byte, limit int) (positions []ListPosition) {
	if bytes.Compare(start, end) < 0 {
		storage.Scan(slices.Concat(prefix, start), slices.Concat(prefix, end), func(key, _ []byte) bool {
			positions = append(positions, ListPosition(key[len(prefix):]))
			return len(positions) < limit
		})
	}
	return positions
}
