package checker

import (
	"net/http"
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// expandedDetail marks an action that stands for one envelope's part of a bulk void.
const expandedDetail = "part of a bulk void"

type bulkSendName struct{ tenant, id string }

// groupRows returns the ids of the acknowledged envelopes of each bulk send.
func groupRows(operations []*operation) map[bulkSendName][]string {
	rows, isListed := map[bulkSendName][]string{}, map[string]bool{}
	for _, o := range operations {
		if name := (bulkSendName{o.Tenant, o.BulkSendID}); o.BulkSendID != "" && !isListed[o.EnvelopeID] {
			rows[name], isListed[o.EnvelopeID] = append(rows[name], o.EnvelopeID), true
		}
	}
	return rows
}

// expandBulkVoids adds a void with an unknown outcome for each row of each bulk void that may have applied.
func expandBulkVoids(recorded *history.History) *history.History {
	expanded, rows := *recorded, groupRows(recorded.Operations)
	expanded.Operations = slices.Clip(recorded.Operations)
	for _, o := range recorded.Operations {
		if o.BulkVoid == nil || !o.MayHaveApplied() {
			continue
		}
		request := &history.Request{ID: o.BulkVoid.RequestID, Type: client.StepVoid}
		for _, id := range rows[bulkSendName{o.Tenant, o.BulkVoid.BulkSendID}] {
			expanded.Operations = append(expanded.Operations,
				&operation{Kind: history.Action, Target: o.Target, Interval: o.Interval, EnvelopeID: id, Request: request, Detail: expandedDetail})
		}
	}
	return &expanded
}

// isAddressedTo reports whether action can add a step to e. A bulk void also reaches the rows whose receipts were lost.
func (x *index) isAddressedTo(action *operation, e *envelope) bool {
	if !history.IsBulkVoidID(action.Request.ID) {
		return action.EnvelopeID == e.id
	}
	row := x.envelopesByName[envelopeName{action.Tenant, action.EnvelopeID}]
	return action.Tenant == e.tenant && (e.create == nil || row.create == nil || e.create.Key == row.create.Key)
}

// mayBeRevoked reports whether a loss may have removed steps that o has seen.
func (x *index) mayBeRevoked(o *operation) bool {
	return slices.ContainsFunc(listLosses(x.History), func(later loss) bool {
		return o.Start <= later.Time && x.FindLastSync(later.Site, later.Time) <= o.End
	})
}

// checkBulkVoids demands that no row is open after an answer that claims so, and that its counts include every row.
func checkBulkVoids(x *index, report reportFunc) {
	rows := groupRows(x.Operations)
	for _, o := range x.Operations {
		if o.BulkVoid == nil || !o.BulkVoid.Answer.IsComplete && o.Status != http.StatusNotFound || x.mayBeRevoked(o) {
			continue
		}
		var voidedCount, terminalCount int
		for _, id := range rows[bulkSendName{o.Tenant, o.BulkVoid.BulkSendID}] {
			e := x.envelopesByName[envelopeName{o.Tenant, id}]
			if e.getSeenVersion(o.Start) == 0 || e.purgeStart <= o.End {
				continue
			}
			isOpenLater := func(read *operation) bool {
				return read.Kind == history.Read && !read.IsSession && read.Start > o.End && read.Result != nil && !history.IsTerminal(read.Result.Status)
			}
			if !x.mayBeTerminal(e, o) || slices.ContainsFunc(e.operations, isOpenLater) {
				report("%s, but envelope %s was still open", o, id)
			}
			if terminalCount++; e.isComplete && e.states[len(e.steps)].status == client.StatusVoided {
				voidedCount++
			}
		}
		answer := o.BulkVoid.Answer
		isUndercounted := answer.VoidedCount < voidedCount || answer.VoidedCount+answer.AlreadyTerminalCount < terminalCount
		if answer.UnavailableCount > 0 || answer.NextCursor != "" || isUndercounted && o.BulkVoid.Cursor == "" {
			report("%s, but %d rows were terminal, of which %d were voided", o, terminalCount, voidedCount)
		}
	}
}
