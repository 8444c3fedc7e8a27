package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
)

// ListPositionLength is the length of a ListPosition in bytes.
const ListPositionLength = 8 + envelopeSuffixLength

// maxTentativeScanLength bounds the tentative steps that a list examines. Beyond it, it waits for all.
const maxTentativeScanLength = 512

// ListPosition orders the envelopes of a list, newest first: the complement of the creation time, then
// the envelope's id. It is the same at both sites and never changes.
type ListPosition [ListPositionLength]byte

func newListPosition(createTimeUnixMicro int64, envelopeSuffix []byte) (position ListPosition) {
	binary.BigEndian.PutUint64(position[:], ^uint64(max(createTimeUnixMicro, 0)))
	copy(position[8:], envelopeSuffix)
	return position
}

// GetListBoundary returns the position between the envelopes that were created at or after the time, and
// those that were created before it.
func GetListBoundary(timeUnixMicro int64) ListPosition {
	return newListPosition(timeUnixMicro, bytes.Repeat([]byte{0xff}, envelopeSuffixLength))
}

// GetEnvelopeID returns the envelope at the position.
func (p ListPosition) GetEnvelopeID() ids.EnvelopeID { return p.getEnvelopeKey(ids.Tenant{}).GetID() }

func (p ListPosition) getEnvelopeKey(tenant ids.Tenant) ids.EnvelopeKey {
	return joinEnvelopeKey(tenant, p[8:])
}

// listedStatuses ends with the statuses that envelopes leave. The rows of the others then bound the scan
// of those ranges, which hold many deleted rows.
var listedStatuses = []envelope.Status{
	envelope.Status_STATUS_COMPLETED, envelope.Status_STATUS_DECLINED, envelope.Status_STATUS_VOIDED, envelope.Status_STATUS_EXPIRED,
	envelope.Status_STATUS_AWAITING_SEAL, envelope.Status_STATUS_SENT,
}

func (q *ListQuery) isValid() bool {
	return len(q.GetTenant()) == len(ids.Tenant{}) && len(q.Term) == len(envelope.Term{}) && q.Limit >= 1 && q.Limit <= MaxPageLength &&
		len(q.AfterPosition) == ListPositionLength && len(q.BeforePosition) == ListPositionLength
}

// evaluateList answers with a complete page under the peer's lease. Without one, the peer may have
// acknowledged steps that this site lacks, so the page is marked and has only envelopes that are fresh.
func (l *leader) evaluateList(o *operation) {
	switch {
	case !l.ensureLeadership(o):
	case l.hasLease():
		page, _ := l.readListPage(o.ListQuery, func(*history) bool { return true })
		// An envelope may have entered or left the page through a tentative step.
		location := crosssite.StepLocation{Site: l.machine.options.Site, Position: l.findLastTentativeStep(o.ListQuery, page)}
		l.addFinalityWaiter(finalityWaiter{suspension: o.suspend(), location: location, onFinal: func() { l.finishOperation(o, &Result{ListPage: page}) }})
	case o.probeResult == nil && !l.peer.isAbsent:
		l.lease.waiters = append(l.lease.waiters, o.suspend())
	default:
		page, hasOmission := l.readListPage(o.ListQuery, func(source *history) bool { return l.isFreshWithoutLease(o, source) })
		if hasOmission && l.peer.isGone() && !l.isHandoffOverdue() {
			l.parkOperation(o)
			return
		}
		page.IsIncomplete = true
		l.finishOperation(o, &Result{ListPage: page})
	}
}

func (l *leader) isFreshWithoutLease(o *operation, source *history) bool {
	return (source.state.IsTerminal() || l.isAuthoritative(o, source.getBirth())) &&
		l.protocol.IsFinal(source.getBirth(), source.getLastStep().location, l.getEvidence())
}

// readListPage leaves out the envelopes that isShown refuses, and reports whether there were any.
func (l *leader) readListPage(query *ListQuery, isShown func(*history) bool) (page *ListPage, hasOmission bool) {
	positions, isTruncated := scanListRows(l.machine.storage, query)
	page, reader := &ListPage{}, pageReader{histories: l.machine.histories}
	for index := range positions {
		source := reader.getHistory(positions[index].getEnvelopeKey(ids.Tenant(query.Tenant)))
		switch {
		case !source.exists() || source.isPurgeOrdered():
			// Only a collision between the terms of two tenants leads here.
		case isShown(source):
			page.Items = append(page.Items, &ListItem{Position: positions[index][:], Summary: source.buildSummary()})
		default:
			hasOmission = true
		}
		if isLast := index == len(positions)-1; isLast && isTruncated || !isLast && reader.isExhausted() {
			page.LastPosition = positions[index][:]
			break
		}
	}
	return page, hasOmission
}

// scanListRows returns the first query.Limit positions, and whether there are more.
func scanListRows(storage Reader, query *ListQuery) (positions []ListPosition, isTruncated bool) {
	statuses, before, limit := listedStatuses, query.BeforePosition, int(query.Limit)
	if query.Status != nil {
		statuses = []envelope.Status{*query.Status}
	}
	for _, status := range statuses {
		prefix := appendListPrefix(nil, ids.Tenant(query.Tenant), envelope.Term(query.Term), status)
		start, end := slices.Concat(prefix, query.AfterPosition, []byte{0}), slices.Concat(prefix, before)
		if bytes.Compare(start, end) >= 0 {
			break
		}
		rowCount := 0
		storage.Scan(start, end, func(key, _ []byte) bool {
			positions, rowCount = append(positions, ListPosition(key[len(prefix):])), rowCount+1
			return rowCount <= limit
		})
		slices.SortFunc(positions, func(a, b ListPosition) int { return bytes.Compare(a[:], b[:]) })
		if len(positions) > limit {
			before, positions, isTruncated = bytes.Clone(positions[limit][:]), positions[:limit], true
		}
	}
	return positions, isTruncated
}

// findLastTentativeStep returns the log position of the last tentative step on which page may depend,
// or 0. Most lists then wait for no confirmation, although their tenant is busy.
func (l *leader) findLastTentativeStep(query *ListQuery, page *ListPage) (position uint64) {
	tenant, lastPosition := ids.Tenant(query.Tenant), l.protocol.LogPosition
	if l.protocol.IsDetached && l.getEvidence().HaveIssuedLeasesExpired {
		// Later steps are private or granted.
		lastPosition = l.protocol.DetachPosition
	}
	if l.protocol.HasSoloGrant || lastPosition <= l.peer.confirmedPosition {
		return 0
	}
	end := query.BeforePosition
	if page.LastPosition != nil {
		end = page.LastPosition
	}
	events := scanFeedRows(l.machine.storage, tenant, l.machine.options.Site, l.peer.confirmedPosition, maxTentativeScanLength)
	for _, event := range events {
		if event.Position > lastPosition {
			return position
		}
		state := &l.machine.histories.getHistory(joinEnvelopeKey(tenant, event.Row.EnvelopeSuffix)).state
		listed := newListPosition(state.GetCreateTime(), event.Row.EnvelopeSuffix)
		if bytes.Compare(listed[:], query.AfterPosition) > 0 && bytes.Compare(listed[:], end) <= 0 && state.MayHaveMatched(envelope.Term(query.Term)) {
			position = event.Position
		}
	}
	if len(events) == maxTentativeScanLength {
		return lastPosition
	}
	return position
}

func (h *history) buildSummary() *envelope.Summary {
	var reassignments []*envelope.Request
	for index := range h.steps {
		if h.steps[index].stepType == envelope.StepType_STEP_TYPE_REASSIGN {
			reassignments = append(reassignments, h.steps[index].decodeRequest())
		}
	}
	return h.state.BuildSummary(h.steps[0].decodeRequest(), reassignments)
}
