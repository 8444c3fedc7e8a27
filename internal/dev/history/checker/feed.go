package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// listPasses returns the pages of each chain of cursors of one kind.
func (x *index) listPasses(kind history.Kind) (passes [][]*operation) {
	positions := map[string]int{}
	for _, o := range x.Operations {
		if o.Kind != kind {
			continue
		}
		if _, isKnown := positions[o.Page.PassID]; !isKnown {
			positions[o.Page.PassID], passes = len(passes), append(passes, nil)
		}
		passes[positions[o.Page.PassID]] = append(passes[positions[o.Page.PassID]], o)
	}
	return passes
}

// checkFeed demands that each chain of cursors delivers each final step of the workload's envelopes once, in version order.
func checkFeed(x *index, report reportFunc) {
	var chainEnds []*operation
	for _, pages := range x.listPasses(history.Feed) {
		if last := pages[len(pages)-1]; last.IsAudit && last.Page.IsLast {
			chainEnds = append(chainEnds, last)
		}
	}
	x.checkDuplicateReports(chainEnds, report)
	for _, e := range x.envelopes {
		if e.create == nil {
			continue
		}
		lastEvents := x.checkEvents(e, report)
		for _, end := range chainEnds {
			if end.Tenant != e.tenant || x.mayShowLostStep(e, end) {
				continue
			}
			last := lastEvents[end.Page.PassID]
			isPurged := slices.ContainsFunc(e.timeline, func(placed placement) bool { return placed.version == purgedVersion && placed.End < end.Start })
			if seenVersion := e.getSeenVersion(end.Start); last.Version < seenVersion || isPurged && last.Type != client.StepPurge {
				report("%s ends a feed that has envelope %s up to version %d; clients had version %d, purged: %t", end, e.id, last.Version, seenVersion, isPurged)
			}
		}
	}
}

// checkDuplicateReports demands duplicate_of in each complete chain that has two envelopes of one key, unless one may be purged or lost.
// One of the creates must lack it.
func (x *index) checkDuplicateReports(chainEnds []*operation, report reportFunc) {
	for key, envelopeIDs := range x.groupEnvelopesByKey() {
		if key.key == "" || len(envelopeIDs) < 2 {
			continue
		}
		for _, end := range chainEnds {
			deliveredCount, markedCreateCount, isReported := 0, 0, false
			for _, id := range envelopeIDs {
				e := x.envelopesByName[envelopeName{key.tenant, id}]
				events := slices.DeleteFunc(slices.Clone(e.operations), func(o *operation) bool { return o.Kind != history.Feed || o.Page.PassID != end.Page.PassID })
				isReported = isReported || slices.ContainsFunc(events, func(o *operation) bool { return getItem(o).DuplicateOf != "" })
				if len(events) > 0 && e.purgeStart > end.End && !x.mayShowLostStep(e, events[0]) {
					deliveredCount++
					if getItem(events[0]).DuplicateOf != "" {
						markedCreateCount++
					}
				}
			}
			if markedCreateCount == len(envelopeIDs) {
				report("%s ends a feed in which each create of the envelopes %v of one key has duplicate_of", end, envelopeIDs)
			}
			if deliveredCount > 1 && !isReported {
				report("%s ends a feed that has the envelopes %v of one key, and no duplicate_of", end, envelopeIDs)
			}
		}
	}
}

// checkEvents returns the last event of the envelope in each chain.
func (x *index) checkEvents(e *envelope, report reportFunc) (lastEvents map[string]history.Item) {
	lastEvents = map[string]history.Item{}
	eventIDs, isReported := map[int]string{}, map[[2]string]bool{}
	for _, o := range e.operations {
		if o.Kind != history.Feed || x.mayShowLostStep(e, o) {
			continue
		}
		event, previous := getItem(o), lastEvents[o.Page.PassID]
		firstID, isRepeated := eventIDs[event.Version]
		if other := x.envelopesByName[envelopeName{e.tenant, event.DuplicateOf}]; other != nil && other.create != nil &&
			(other == e || other.create.Key != e.create.Key || other.create.RowNumber != e.create.RowNumber) {
			report("%s has duplicate_of %s, which is no other envelope of its key", o, event.DuplicateOf)
		}
		switch {
		case event.Type == client.StepDuplicate:
			if event.Version != previous.Version || event.Status != previous.Status || event.DuplicateOf == "" {
				report("%s, %+v, reports no duplicate, or differs from the previous event %+v", o, event, previous)
			}
			if isReported[[2]string{o.Page.PassID, event.EventID}] {
				report("%s repeats the event %s in its chain of cursors", o, event.EventID)
			}
			isReported[[2]string{o.Page.PassID, event.EventID}] = true
			continue
		case event.Version != previous.Version+1 || previous.Type == client.StepPurge:
			report("%s follows version %d (%s) in its chain of cursors", o, previous.Version, previous.Type)
		case isRepeated && firstID != event.EventID:
			report("%s has the id %s, and an earlier delivery %s", o, event.EventID, firstID)
		case event.Type == client.StepPurge:
			if e.purgeStart > o.End || !history.IsTerminal(previous.Status) {
				report("%s is a purge that was not requested, or of an open envelope", o)
			}
		case !x.matchesState(e, o):
			report("%s, %+v, is not a step of the envelope", o, event)
		case event.Version <= len(e.steps) && (event.Type != e.steps[event.Version-1].Type || event.Site != e.steps[event.Version-1].Site):
			report("%s, %+v, differs from the step %+v", o, event, e.steps[event.Version-1])
		}
		lastEvents[o.Page.PassID], eventIDs[event.Version] = event, event.EventID
	}
	return lastEvents
}

// matchesState reports whether an event or a summary agrees with what is known about its version.
func (x *index) matchesState(e *envelope, o *operation) bool {
	item := getItem(o)
	if item.Version < 1 || item.Version >= len(e.states) {
		return item.Version >= 1 && !e.isComplete
	}
	expected := e.states[item.Version]
	isRedacted := o.Kind == history.Feed && e.purgeStart <= o.End && item.ExternalID == "" && len(item.PendingPartyIDs) == 0
	hasDetails := item.ExternalID == e.create.ID && slices.Equal(item.PendingPartyIDs, expected.listPendingPartyIDs())
	if id := e.getBulkSendID(); o.Kind == history.Feed && (id != "" || e.create.RowNumber == 0) {
		hasDetails = hasDetails && item.BulkSendID == id
	}
	return item.Status == expected.status && (hasDetails || isRedacted) && x.getStepStart(e, item.Version) <= o.End
}

// isRevokedCursor reports the refusal of a cursor whose chain may have passed events that a site then lost.
func (x *index) isRevokedCursor(o *operation) bool {
	return o.Kind == history.Feed && o.Code == client.CodeInvalidRequest && x.followsDiskLoss(o.End) && x.precedesLoss(o)
}
