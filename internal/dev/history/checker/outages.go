package checker

import (
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/dev/history"
)

const (
	// singleSiteLimit and hangLimit are the API's limits. deliveryAllowance is for the answer's way to the client.
	singleSiteLimit, hangLimit, deliveryAllowance = 2 * time.Second, 4 * time.Second, 250 * time.Millisecond
	// restartAllowance is the time from the start of a site's processes until they can store data.
	restartAllowance = 3 * time.Second
	// recoveryAllowance is long enough for a site to return or be rebuilt on an overloaded machine.
	recoveryAllowance = 30 * time.Second
	// settleTime is the longest wait for a handoff, after which a fault no longer excuses a 503.
	settleTime = 3 * time.Second
)

// stopsProcess reports a fault that makes its target silent, for a partition to some nodes of its site.
func stopsProcess(fault history.Fault) bool {
	return slices.Contains(history.StoppingKinds, fault.Kind) ||
		slices.Contains([]history.FaultKind{history.Pause, history.Fence, history.Destroy, history.Crash, history.Terminate, history.Partition}, fault.Kind)
}

// getDowntime returns the fault's interval, extended until the target can store data again.
func getDowntime(fault history.Fault) history.Interval {
	switch {
	case fault.IsSiteTarget() && (fault.Kind == history.Wipe || fault.Kind == history.Destroy):
		fault.End += recoveryAllowance
	case stopsProcess(fault) && fault.Kind != history.Pause:
		fault.End += restartAllowance
	}
	return fault.Interval
}

// listSiteOutages returns the times in which site was stopped or lacked two nodes, or the simulated link stalled.
func (x *index) listSiteOutages(site string) (outages []history.Interval) {
	var nodeFaults []history.Fault
	for _, fault := range x.Faults {
		switch {
		case fault.Kind == history.Stall || stopsProcess(fault) && fault.Target == site:
			outages = append(outages, getDowntime(fault))
		case stopsProcess(fault) && strings.HasPrefix(fault.Target, site):
			for _, other := range nodeFaults {
				if first, second := getDowntime(other), getDowntime(fault); other.Target != fault.Target && other.Overlaps(fault.Interval) {
					outages = append(outages, history.Interval{Start: max(first.Start, second.Start), End: min(first.End, second.End)})
				}
			}
			nodeFaults = append(nodeFaults, fault)
		}
	}
	return outages
}

func (x *index) listCuts(first, second string) (cuts []history.Interval) {
	for _, fault := range x.Faults {
		if fault.IsCutBetween(first, second) {
			cuts = append(cuts, fault.Interval)
		}
	}
	return cuts
}

// overlapsAny reports whether interval overlaps one of outages, each extended by allowance.
func overlapsAny(interval history.Interval, outages []history.Interval, allowance time.Duration) bool {
	interval.Start -= allowance
	return slices.ContainsFunc(outages, interval.Overlaps)
}

// isSettled reports that target was running, and that no fault but a flood came or went during interval or shortly before.
func (x *index) isSettled(target history.Target, interval history.Interval) bool {
	interval.Start -= settleTime
	for _, fault := range x.Faults {
		downtime := getDowntime(fault)
		isInForce := fault.Contains(interval)
		isTargetDown := (stopsProcess(fault) || fault.Kind == history.Decommission) && (fault.Target == target.Site || fault.Target == target.Node)
		if fault.Kind != history.Flood && downtime.Overlaps(interval) && (!isInForce || isTargetDown || fault.Kind == history.Damage) {
			return false
		}
	}
	return !slices.ContainsFunc(x.siteOutages[target.Site], interval.Overlaps)
}

// listWitnessOutages returns the times in which the witness was stopped, or cut from site.
func (x *index) listWitnessOutages(site string) []history.Interval {
	return append(x.listDowntimes(func(target string) bool { return target == history.Witness }), x.listCuts(site, history.Witness)...)
}

// listDowntimes returns the times in which a target that isIncluded accepts was stopped.
func (x *index) listDowntimes(isIncluded func(target string) bool) (downtimes []history.Interval) {
	for _, fault := range x.Faults {
		if stopsProcess(fault) && isIncluded(fault.Target) {
			downtimes = append(downtimes, getDowntime(fault))
		}
	}
	return downtimes
}

// listNodeDowntimes returns the times in which any node of site was stopped.
func (x *index) listNodeDowntimes(site string) []history.Interval {
	return x.listDowntimes(func(target string) bool { return strings.HasPrefix(target, site) })
}

func (x *index) listIntervals(kinds ...history.FaultKind) (intervals []history.Interval) {
	for _, fault := range x.Faults {
		if slices.Contains(kinds, fault.Kind) {
			intervals = append(intervals, fault.Interval)
		}
	}
	return intervals
}

// listSeparations returns the times in which the sites may have been unable to reach each other.
func (x *index) listSeparations() []history.Interval {
	a, b := history.Sites[0], history.Sites[1]
	return slices.Concat(x.siteOutages[a], x.siteOutages[b], x.listLinkOutages())
}

// wasInForce reports whether a fault that isIncluded accepts was certainly in force throughout interval.
func (x *index) wasInForce(interval history.Interval, isIncluded func(history.Fault) bool) bool {
	return x.wasEffective(interval, func(fault history.Fault) bool { return isCertain(fault) && isIncluded(fault) })
}

// wasEffective is wasInForce for an isIncluded that accepts only faults with an EffectiveStart.
func (x *index) wasEffective(interval history.Interval, isIncluded func(history.Fault) bool) bool {
	return slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
		return history.Interval{Start: fault.EffectiveStart, End: fault.EffectiveEnd}.Contains(interval) && isIncluded(fault)
	})
}

// isCertain reports a fault that takes effect at a known time, and is complete.
func isCertain(fault history.Fault) bool {
	return (slices.Contains(history.StoppingKinds, fault.Kind) || fault.Kind == history.Pause || fault.Kind == history.Cut) && !fault.IsOneWay
}

func isLinkCut(fault history.Fault) bool {
	return fault.IsCutBetween(history.Sites[0], history.Sites[1])
}

// separatesSites reports a cut of the link or a stopped site. The end of a node's fault, or an added node,
// may start one node of a stopped site, which is no majority.
func separatesSites(fault history.Fault) bool {
	return isLinkCut(fault) || stopsProcess(fault) && fault.IsSiteTarget()
}
