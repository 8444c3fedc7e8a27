package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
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

func (q *ListQuery) isValid() bool {
	return len(q.GetTenant()) == len(ids.Tenant{}) && len(q.Term) == len(envelope.Term{}) && q.Limit >= 1 && q.Limit <= MaxPageLength &&
		len(q.AfterPosition) == ListPositionLength && len(q.BeforePosition) == ListPositionLength &&
		(len(q.PartyEmailTerm) == 0 || len(q.PartyEmailTerm) == len(envelope.Term{}))
}

// mayHaveMatched returns false only if no version of the envelope has matched the terms of q.
func (q *ListQuery) mayHaveMatched(state *envelope.State) bool {
	return state.MayHaveMatched(envelope.Term(q.Term)) && (len(q.PartyEmailTerm) == 0 || state.MayHaveMatched(envelope.Term(q.PartyEmailTerm)))
}

// evaluateList answers with a complete page under the peer's lease. Without one, the peer may have
// acknowledged steps that this site lacks, so the page is marked and has only envelopes that are fresh.
func (e *operationEvaluator) evaluateList(o *operation) {
	switch {
	case !e.ensureLeadership(o):
	case e.pages.isPaused(ids.Tenant(o.ListQuery.Tenant), e.now):
		e.operations.parkOperation(o)
	case e.lease.hasCompleteLease(o) && !e.protocol.HasDoubtedBirths():
		page, _ := e.readListPage(o.ListQuery, func(*history) bool { return true })
		// An envelope may have entered or left the page through a tentative step.
		location := crosssite.StepLocation{Site: e.machine.options.Site, Position: e.findLastTentativeStep(o.ListQuery, page)}
		e.operations.addFinalityWaiter(finalityWaiter{suspension: o.suspend(), location: location, page: page, onFinal: func() {
			page.DependsOnOneSite = page.DependsOnOneSite || e.mayPeerLackFinalSteps()
			e.operations.finishOperation(o, &Result{ListPage: page})
		}})
	case o.probeResult == nil && !e.peer.isAbsent && !e.lease.hasLease(o):
		e.lease.waiters = append(e.lease.waiters, o.suspend())
	default:
		page, hasOmission := e.readListPage(o.ListQuery, func(source *history) bool { return e.isFreshWithoutLease(o, source) })
		if hasOmission && e.peer.isGone() && !e.failover.isHandoffOverdue() {
			e.operations.parkOperation(o)
			return
		}
		page.IsIncomplete = true
		e.operations.finishOperation(o, &Result{ListPage: page})
	}
}

func (e *operationEvaluator) isFreshWithoutLease(o *operation, source *history) bool {
	return (source.state.IsTerminal() || e.isAuthoritative(o, source.getBirth()) || e.lease.hasLease(o) && !e.protocol.IsInDoubt(source.getBirth(), false)) &&
		e.protocol.IsFinal(source.getBirth(), source.getLastStep().location, e.peer.getEvidence())
}

// readListPage leaves out the envelopes that isShown refuses, and reports whether there were any.
func (e *operationEvaluator) readListPage(query *ListQuery, isShown func(*history) bool) (page *ListPage, hasOmission bool) {
	positions, lastPosition := scanListRows(e.machine.storage, query)
	// A forked envelope may belong on any page of its tenant, by the branch that is not its chain. So may a partial chain.
	isIncomplete := e.machine.hasForkWithPrefix(query.Tenant) || len(query.PartyEmailTerm) != 0 && !e.machine.header.IsBackfillComplete
	page, reader := &ListPage{LastPosition: lastPosition, IsIncomplete: isIncomplete, DependsOnOneSite: e.mayPeerLackFinalSteps()}, pageReader{histories: e.machine.histories}
	defer e.pages.recordPage(ids.Tenant(query.Tenant), &reader, e.environment.GetTime)
	summarySize := 0
	for index := range positions {
		source := reader.getCompactHistory(positions[index].getEnvelopeKey(ids.Tenant(query.Tenant)))
		switch {
		case !source.exists() || source.isPurgeOrdered():
			// Only a collision between the terms of two tenants leads here.
		case e.machine.checkUnblocked(source.key[:], nil) != nil:
		case isShown(source):
			page.DependsOnOneSite = page.DependsOnOneSite || e.mayOweActionFile(source)
			summary, decodedSize := source.buildSummary(e.machine.storage)
			page.Items, summarySize = append(page.Items, &ListItem{Position: positions[index][:], Summary: summary}), summarySize+decodedSize
			reader.loadedSize = max(reader.loadedSize, summarySize)
		default:
			hasOmission = true
		}
		if index < len(positions)-1 && reader.isExhausted() {
			page.LastPosition = positions[index][:]
			break
		}
	}
	return page, hasOmission
}

func (e *operationEvaluator) mayPeerLackFinalSteps() bool {
	return e.protocol.IsDetached || e.protocol.FinalPosition > e.peer.confirmedPosition
}

// mayOweActionFile reports whether a declaration could cut the chain of source back to an earlier version.
func (e *operationEvaluator) mayOweActionFile(source *history) bool {
	return (e.machine.owesFiles() || e.peer.report.GetOwesFiles()) &&
		slices.ContainsFunc(e.machine.findUngatedSteps(source.steps[1:]), func(step historyStep) bool { return step.stepDetails != nil && step.hasFiles })
}

// findLastTentativeStep returns the log position of the last tentative step on which page may depend,
// or 0. Most lists then wait for no confirmation, although their tenant is busy.
func (e *operationEvaluator) findLastTentativeStep(query *ListQuery, page *ListPage) (position uint64) {
	tenant, lastPosition := ids.Tenant(query.Tenant), e.protocol.LogPosition
	if e.protocol.IsDetached && e.peer.getEvidence().HaveIssuedLeasesExpired {
		// Later steps are private or granted.
		lastPosition = e.protocol.DetachPosition
	}
	if e.protocol.HasSoloGrant || lastPosition <= e.peer.confirmedPosition {
		return 0
	}
	end := query.BeforePosition
	if page.LastPosition != nil {
		end = page.LastPosition
	}
	events := scanFeedRows(e.machine.storage, tenant, e.machine.options.Site, e.peer.confirmedPosition, maxTentativeScanLength)
	for _, event := range events {
		if event.Position > lastPosition {
			return position
		}
		state := &e.machine.histories.getCompactHistory(joinEnvelopeKey(tenant, event.Row.EnvelopeSuffix)).state
		listed := newListPosition(state.GetCreateTime(), event.Row.EnvelopeSuffix)
		if bytes.Compare(listed[:], query.AfterPosition) > 0 && bytes.Compare(listed[:], end) <= 0 && query.mayHaveMatched(state) {
			position = event.Position
		}
	}
	if len(events) == maxTentativeScanLength {
		return lastPosition
	}
	return position
}

// buildSummary decodes the create and the last reassignment of each party, and also returns their size.
func (h *history) buildSummary(storage Reader) (summary *envelope.Summary, decodedSize int) {
	var reassignments []*envelope.Request
	for index, step := range slices.Backward(h.steps) {
		if step.stepDetails == nil || step.reassignedPartyID == nil ||
			slices.ContainsFunc(reassignments, func(later *envelope.Request) bool { return later.PartyId == *step.reassignedPartyID }) {
			continue
		}
		complete := h.loadCompleteStep(storage, index)
		reassignments, decodedSize = append(reassignments, complete.decodeRequest()), decodedSize+complete.estimateSize()
	}
	return h.state.BuildSummary(h.steps[0].decodeRequest(), reassignments), decodedSize + h.steps[0].estimateSize()
}
