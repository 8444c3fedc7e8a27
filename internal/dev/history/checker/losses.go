package checker

import (
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// revokedDetail marks an operation that was answered, but whose answer forgetLostAnswers has removed.
const revokedDetail = "the answer depended on a lost step"

// isRevokedCreateWithExpiry reports whether o had the receipt of an envelope that can expire. That envelope may have survived the loss.
func isRevokedCreateWithExpiry(o *operation) bool {
	return o.Kind == history.Create && o.Detail == revokedDetail && !o.Request.ExpiresAt.IsZero()
}

// loss is a fault that may have destroyed every copy of single_site writes. isTotal is the destruction of the whole site.
type loss struct {
	history.DiskLoss
	isTotal bool
}

// lacksCopy reports whether the step of a request may have no copy left. An expiry has no request to search the disks for,
// and the steps of a bulk void share theirs. For a step that an answer has shown, StoredSteps then decides.
func (l loss) lacksCopy(requestID string) bool {
	return l.isTotal || requestID == "" || history.IsBulkVoidID(requestID) || l.RequestIDs[requestID]
}

func listLosses(recorded *history.History) (losses []loss) {
	for _, fault := range recorded.Faults {
		if fault.Kind == history.Destroy {
			losses = append(losses, loss{history.DiskLoss{Site: fault.Target, Time: fault.Start}, true})
		}
	}
	for _, diskLoss := range recorded.DiskLosses {
		losses = append(losses, loss{DiskLoss: diskLoss})
	}
	return losses
}

// forgetLostAnswers returns the history without the answers that a loss may revoke: those that depend on single_site
// writes of which no copy is left. Their requests remain, with an unknown outcome. It also returns the ids of the
// envelopes whose items it has removed from earlier pages.
func forgetLostAnswers(recorded *history.History) (filtered *history.History, unlistedEnvelopes map[string]bool) {
	unlistedEnvelopes = map[string]bool{}
	for _, current := range listLosses(recorded) {
		recorded = current.forgetAnswers(recorded, unlistedEnvelopes)
	}
	return recorded, unlistedEnvelopes
}

// CountExcusedWrites returns the number of receipts whose steps were lost with their last copy.
func CountExcusedWrites(recorded *history.History) (count int) {
	filtered, _ := forgetLostAnswers(recorded)
	isPurged := map[string]bool{}
	for _, o := range recorded.Operations {
		isPurged[o.EnvelopeID] = isPurged[o.EnvelopeID] || o.Code == client.CodePurged
	}
	for index, o := range recorded.Operations {
		if o.Request != nil && o.Result != nil && filtered.Operations[index].Result == nil && !isPurged[o.EnvelopeID] {
			count++
		}
	}
	return count
}

// listLostAnswers returns the answers before the loss that show a step or acknowledge a file of which no copy is left.
// A step that any later read returns had a copy, and so had one from before a report of in_sync.
func (l loss) listLostAnswers(recorded *history.History) map[*operation]bool {
	syncTime := recorded.FindLastSync(l.Site, l.Time)
	survivingSteps, isLost := map[client.Hash]bool{}, map[*operation]bool{}
	for _, o := range recorded.Operations {
		if o.Kind == history.Read && o.Result != nil && o.Start > l.Time {
			for _, hash := range recorded.ListSteps(o.Result.StepHash) {
				survivingSteps[hash] = true
			}
		}
	}
	for _, o := range recorded.Operations {
		switch {
		case o.Start > l.Time || o.End < syncTime || o.Durability == client.TwoSite:
		case o.Kind == history.Upload:
			_, lacksCopy := l.Files[o.FileHash]
			isLost[o] = o.Site == l.Site && o.IsSuccess() && (l.isTotal || lacksCopy)
		case o.Result != nil:
			step := recorded.Steps[o.Result.StepHash]
			if o.Request != nil {
				step.RequestID = o.Request.ID
			}
			isLost[o] = (o.Site == l.Site || step.Site == l.Site) && l.lacksCopy(step.RequestID) && !l.StoredSteps[o.Result.StepHash] && !survivingSteps[o.Result.StepHash]
		}
	}
	return isLost
}

func (l loss) forgetAnswers(recorded *history.History, unlistedEnvelopes map[string]bool) *history.History {
	isLost, hasLostStep := l.listLostAnswers(recorded), map[string]bool{}
	for o := range isLost {
		hasLostStep[o.EnvelopeID] = hasLostStep[o.EnvelopeID] || isLost[o] && o.Result != nil
	}
	// A step may be final at the site, and justify its rejections and items, although no client has its receipt.
	unansweredActions, isExpiryConflict := l.listUnansweredActions(recorded), l.listExpiryConflicts(recorded)
	mayDependOnLostStep := func(o *operation) bool {
		return hasLostStep[o.EnvelopeID] || isExpiryConflict[o] ||
			o.Site == l.Site && slices.ContainsFunc(unansweredActions[o.EnvelopeID], func(action *operation) bool { return mayCauseRejection(action, o) })
	}
	for _, o := range recorded.Operations {
		if hasLostStep[o.EnvelopeID] || unansweredActions[o.EnvelopeID] != nil {
			unlistedEnvelopes[o.EnvelopeID] = true
		}
		if o.Page == nil || o.Start > l.Time || o.Site != l.Site {
			continue
		}
		for _, item := range o.Page.Items {
			if l.RequestIDs[item.ExternalID] || item.Status == client.StatusExpired {
				unlistedEnvelopes[item.EnvelopeID] = true
			}
		}
	}
	filtered := *recorded
	filtered.Operations = slices.Clone(recorded.Operations)
	for index, o := range recorded.Operations {
		forgotten := *o
		switch {
		case o.Start > l.Time:
			continue
		case o.Page != nil:
			forgotten.Page = new(*o.Page)
			forgotten.Page.Items = slices.DeleteFunc(slices.Clone(o.Page.Items), func(item history.Item) bool { return unlistedEnvelopes[item.EnvelopeID] })
		case isLost[o] || isRejection(o) && mayDependOnLostStep(o):
			forgotten.Status, forgotten.Code, forgotten.Result, forgotten.Durability, forgotten.Detail = 0, "", nil, "", revokedDetail
		}
		filtered.Operations[index] = &forgotten
	}
	return &filtered
}

// listUnansweredActions returns, by envelope, the attempts that may have applied, of the requests that had no copy and no two_site receipt.
func (l loss) listUnansweredActions(recorded *history.History) map[string][]*operation {
	isDurable, actions := map[string]bool{}, map[string][]*operation{}
	for _, o := range recorded.Operations {
		if o.Kind == history.Action && o.End <= l.Time && o.Durability == client.TwoSite {
			isDurable[o.Request.ID] = true
		}
	}
	for _, o := range recorded.Operations {
		if o.Kind == history.Action && o.Start <= l.Time && o.Result == nil && o.MayHaveApplied() && !isDurable[o.Request.ID] && l.lacksCopy(o.Request.ID) {
			actions[o.EnvelopeID] = append(actions[o.EnvelopeID], o)
		}
	}
	return actions
}

// listExpiryConflicts returns the site's version conflicts on overdue envelopes since its last report of in_sync.
// The step expire has no request, so such a conflict can be its only trace.
func (l loss) listExpiryConflicts(recorded *history.History) map[*operation]bool {
	syncTime, expiryTimes, conflicts := recorded.FindLastSync(l.Site, l.Time), map[string]time.Time{}, map[*operation]bool{}
	for _, o := range recorded.Operations {
		if o.Kind == history.Create && !o.Request.ExpiresAt.IsZero() {
			expiryTimes[o.EnvelopeID] = o.Request.ExpiresAt
		}
	}
	for _, o := range recorded.Operations {
		expiryTime, canExpire := expiryTimes[o.EnvelopeID]
		if canExpire && o.Kind == history.Action && o.Code == client.CodeVersionConflict && o.Request.ExpectedVersion != 0 && o.Site == l.Site && o.End >= syncTime {
			conflicts[o] = recorded.FindWallTime(expiryTime.Add(-clockAllowance), syncTime) <= o.End
		}
	}
	return conflicts
}

// mayCauseRejection reports whether the step of action could be the reason for the answer to rejected.
func mayCauseRejection(action, rejected *operation) bool {
	if rejected.Kind != history.Action || action.Start > rejected.End || action.Request.ID == rejected.Request.ID {
		return false
	}
	return rejected.Code == client.CodeInvalidTransition && action.Request.Type != client.StepView ||
		rejected.Code == client.CodeVersionConflict && (rejected.Request.ExpectedVersion != 0 || rejected.Request.Replaces != client.Hash{}) ||
		rejected.Code == client.CodeIdempotencyKeyReused && action.Request.Key == rejected.Request.Key
}

// precedesLoss reports whether the chain of cursors of page began before a loss.
func (x *index) precedesLoss(page *operation) bool {
	return slices.ContainsFunc(listLosses(x.History), func(later loss) bool { return x.passStarts[page.Page.PassID] <= later.Time })
}

// mayShowLostStep reports whether the chain of cursors of page may have had an item of e that a loss has revoked.
func (x *index) mayShowLostStep(e *envelope, page *operation) bool {
	return x.unlistedEnvelopes[e.id] && x.precedesLoss(page)
}

// followsDiskLoss reports whether several disks of a site failed before end.
func (x *index) followsDiskLoss(end time.Duration) bool {
	return slices.ContainsFunc(x.DiskLosses, func(diskLoss history.DiskLoss) bool { return diskLoss.Time < end })
}

// hasLostDisks reports whether several disks of site failed during interval.
func (x *index) hasLostDisks(site string, interval history.Interval) bool {
	isSiteFault := func(fault history.Fault) bool {
		return fault.Target == site && fault.ChangesDisk() && fault.Overlaps(interval)
	}
	return slices.ContainsFunc(x.Faults, isSiteFault) || slices.ContainsFunc(x.DiskLosses, func(diskLoss history.DiskLoss) bool {
		return diskLoss.Site == site && interval.Start <= diskLoss.Time && diskLoss.Time <= interval.End
	})
}
