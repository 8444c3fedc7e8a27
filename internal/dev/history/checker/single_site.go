package checker

import (
	"cmp"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

const (
	// stallAllowance covers the verdict that a stall can cause, and the end of single_site answers after it.
	stallAllowance = settleTime + singleSiteLimit
	// maxConfirmationGap is below the second of silence after which a site counts as unreachable.
	maxConfirmationGap = 750 * time.Millisecond
)

// checkSingleSiteNeedsOutage demands an outage in the recoveryAllowance before each single_site answer. A stall counts
// only if such answers began within stallAllowance of it. No outage counts once the history proves that it has ended.
func checkSingleSiteNeedsOutage(x *index, report reportFunc) {
	outages, stalls, gaps := x.listSeparations(), x.listIntervals(history.Stall), x.listContactGaps()
	syncTimes := map[history.Interval]time.Duration{}
	for _, outage := range outages {
		syncTimes[outage] = x.findSyncTime(outage.End + settleTime)
	}
	lastExcusedTime := -history.Forever
	for _, o := range x.Operations {
		if o.Durability != client.SingleSite {
			continue
		}
		decision := getDecisionInterval(o)
		causes := slices.DeleteFunc(slices.Clone(outages), func(outage history.Interval) bool {
			allowance := recoveryAllowance
			if slices.Contains(stalls, outage) && decision.Start > lastExcusedTime+stallAllowance {
				allowance = stallAllowance
			}
			return !overlapsAny(decision, []history.Interval{outage}, allowance)
		})
		mayPersist := func(outage history.Interval) bool {
			return syncTimes[outage] >= o.Start || overlapsAny(history.Interval{Start: syncTimes[outage], End: o.End}, gaps, settleTime)
		}
		switch {
		case len(causes) == 0:
			report("%s, although no outage in the last %s and no stall in the last %s explains it", o, recoveryAllowance, stallAllowance)
		case !slices.ContainsFunc(causes, mayPersist):
			report("%s, although both sites had reported in_sync after the last outage, and have since confirmed a write every %s", o, maxConfirmationGap)
		default:
			lastExcusedTime = max(lastExcusedTime, o.End)
		}
	}
}

func checkSingleSiteEnds(x *index, report reportFunc) {
	outages := x.listSeparations()
	for _, o := range x.Operations {
		if o.Durability == client.SingleSite && !overlapsAny(getDecisionInterval(o), outages, singleSiteLimit) {
			report("%s, although both sites and the link were up for the last %s", o, singleSiteLimit)
		}
	}
}

// getDecisionInterval omits the beginning of a long request: a row of a bulk send can be answered long after it.
func getDecisionInterval(o *operation) history.Interval {
	return history.Interval{Start: max(o.Start, o.End-hangLimit), End: o.End}
}

// findSyncTime returns when both sites had reported in_sync from start on, or history.Forever.
func (x *index) findSyncTime(start time.Duration) (syncTime time.Duration) {
	if len(x.statuses) == 0 {
		return history.Forever
	}
	for _, site := range history.Sites {
		syncTime = max(syncTime, x.findStatusTime(site, start, func(status client.SiteStatus) bool { return status.State == client.StateInSync }))
	}
	return syncTime
}

// listContactGaps returns the times in which slow nodes may have separated the sites without an outage: no new write was
// both sent and confirmed for maxConfirmationGap, a route was cut, or a node restarted, which can count as a cold start.
func (x *index) listContactGaps() []history.Interval {
	gaps := x.listIntervals(history.Cut, history.Partition)
	for _, fault := range x.Faults {
		if fault.EndsProcess() && fault.Target != history.Witness {
			gaps = append(gaps, history.Interval{Start: fault.End, End: fault.End + restartAllowance})
		}
	}
	confirmations := slices.DeleteFunc(slices.Clone(x.Operations), func(o *operation) bool {
		return o.Durability != client.TwoSite || o.Request == nil || x.attempts[o.Request.ID][0] != o
	})
	slices.SortFunc(confirmations, func(first, second *operation) int { return cmp.Compare(first.End, second.End) })
	var lastStart time.Duration
	for _, o := range confirmations {
		if o.End-lastStart > maxConfirmationGap {
			gaps = append(gaps, history.Interval{Start: lastStart + maxConfirmationGap, End: o.End})
		}
		lastStart = max(lastStart, o.Start)
	}
	return append(gaps, history.Interval{Start: lastStart + maxConfirmationGap, End: history.Forever})
}
