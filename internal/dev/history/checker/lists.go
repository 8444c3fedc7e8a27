package checker

import (
	"slices"
	"strings"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// listKey is a tenant with the one filter of a list that never changes for an envelope, or with none.
type listKey struct{ tenant, externalID, bulkSendID, email string }

func getListKey(tenant string, filter client.ListQuery) listKey {
	if key := (listKey{tenant, filter.ExternalID, filter.BulkSendID, filter.PendingEmail}); key != (listKey{tenant: tenant}) {
		return key
	}
	return listKey{tenant: tenant, email: filter.PartyEmail}
}

// checkLists judges what lists contain and omit. checkNoGoingBackwards judges the freshness of their items.
func checkLists(x *index, report reportFunc) {
	candidates := map[listKey][]*envelope{}
	for _, e := range x.envelopes {
		if e.create == nil {
			continue
		}
		for _, o := range e.operations {
			if o.Kind == history.List && (!x.matchesState(e, o) || !e.mayMatchFilter(o.Page.Filter, getItem(o))) {
				report("%s, %+v, is not a state of the envelope that matches %+v", o, getItem(o), o.Page.Filter)
			}
		}
		for _, key := range e.listKeys() {
			candidates[key] = append(candidates[key], e)
		}
	}
	for _, pages := range x.listPasses(history.List) {
		listedIDs, first, last := checkListOrder(pages, report), pages[0], pages[len(pages)-1]
		isPartial := slices.ContainsFunc(pages, func(o *operation) bool { return o.IsSuccess() && !o.Page.IsComplete })
		if !last.Page.IsLast || isPartial {
			continue
		}
		filter, whole := first.Page.Filter, history.Interval{Start: first.Start, End: last.End}
		for _, e := range candidates[getListKey(first.Tenant, filter)] {
			if !listedIDs[e.id] && !x.mayShowLostStep(e, first) && x.matchesFilterThroughout(e, filter, whole) {
				report("the complete list %+v that began with %s lacks envelope %s", filter, first, e.id)
			}
		}
	}
}

// checkListOrder returns the envelopes of one pass.
func checkListOrder(pages []*operation, report reportFunc) (listedIDs map[string]bool) {
	listedIDs = map[string]bool{}
	var previous *history.Item
	for _, o := range pages {
		for _, item := range o.Page.Items {
			if listedIDs[item.EnvelopeID] || previous != nil && item.CreationTime.After(previous.CreationTime) {
				report("%s has envelope %s a second time, or after an older one", o, item.EnvelopeID)
			}
			listedIDs[item.EnvelopeID], previous = true, &item
		}
	}
	return listedIDs
}

// getBulkSendID returns the id in the envelope's receipt, or "".
func (e *envelope) getBulkSendID() string {
	if position := slices.IndexFunc(e.operations, func(o *operation) bool { return o.BulkSendID != "" }); position >= 0 {
		return e.operations[position].BulkSendID
	}
	return ""
}

// listKeys returns the lists that the envelope may belong to. Of the addresses, it has the first party's and those of reassignments.
func (e *envelope) listKeys() []listKey {
	keys := []listKey{{tenant: e.tenant}, {tenant: e.tenant, externalID: e.create.ID}, {tenant: e.tenant, email: e.create.Parties[0].Email}}
	if id := e.getBulkSendID(); id != "" {
		keys = append(keys, listKey{tenant: e.tenant, bulkSendID: id})
	}
	if len(e.states) > 0 {
		for _, step := range e.states[len(e.states)-1].steps {
			if step.Email != "" {
				keys = append(keys, listKey{tenant: e.tenant, email: step.Email})
			}
		}
	}
	return keys
}

// mayMatchFilter is false if what is known about an item excludes it from a list.
func (e *envelope) mayMatchFilter(filter client.ListQuery, item history.Item) bool {
	bulkSendID := e.getBulkSendID()
	isOtherBulk := filter.BulkSendID != "" && (e.create.RowNumber == 0 || bulkSendID != "" && bulkSendID != filter.BulkSendID)
	isOtherID := filter.ExternalID != "" && filter.ExternalID != e.create.ID
	isOtherStatus := filter.Status != "" && filter.Status != item.Status
	return !isOtherBulk && !isOtherID && !isOtherStatus && (item.Version >= len(e.states) || e.matchesFilter(item.Version, filter))
}

// matchesFilter judges the filters that depend on the version.
func (e *envelope) matchesFilter(version int, filter client.ListQuery) bool {
	s := e.states[version]
	if filter.PartyEmail != "" && !slices.ContainsFunc(e.states[:version+1], func(past state) bool { return hasEmail(past.parties, filter.PartyEmail) }) {
		return false
	}
	isInInbox := func(party client.Party) bool {
		return strings.EqualFold(party.Email, filter.PendingEmail) && s.isPending(party)
	}
	return (filter.Status == "" || filter.Status == s.status) && (filter.PendingEmail == "" || slices.ContainsFunc(s.parties, isInInbox))
}

func hasEmail(parties []client.Party, email string) bool {
	return slices.ContainsFunc(parties, func(party client.Party) bool { return strings.EqualFold(party.Email, email) })
}

// matchesFilterThroughout reports whether the envelope existed, and matched at every version that it can have had during interval.
func (x *index) matchesFilterThroughout(e *envelope, filter client.ListQuery, interval history.Interval) bool {
	firstVersion := e.getSeenVersion(interval.Start)
	switch {
	case firstVersion == 0 || e.purgeStart <= interval.End:
		return false
	case filter.Status == "" && filter.PendingEmail == "" && (filter.PartyEmail == "" || hasEmail(e.create.Parties, filter.PartyEmail)):
		return true
	case !e.isComplete || firstVersion >= len(e.states):
		return false
	}
	for version := firstVersion; version < len(e.states) && (version == firstVersion || x.getStepStart(e, version) <= interval.End); version++ {
		if !e.matchesFilter(version, filter) {
			return false
		}
	}
	return true
}
