package checker

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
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

// stopsProcess reports a fault that makes its target silent.
func stopsProcess(fault history.Fault) bool {
	return slices.Contains([]history.FaultKind{history.Kill, history.Pause, history.Wipe, history.Rollback, history.Fence, history.Destroy}, fault.Kind)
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

func checkSingleSiteNeedsOutage(x *index, report reportFunc) {
	checkSingleSiteAnswers(x, recoveryAllowance, report)
}

func checkSingleSiteEnds(x *index, report reportFunc) {
	checkSingleSiteAnswers(x, singleSiteLimit, report)
}

func checkSingleSiteAnswers(x *index, allowance time.Duration, report reportFunc) {
	a, b := history.Sites[0], history.Sites[1]
	outages := slices.Concat(x.listSiteOutages(a), x.listSiteOutages(b), x.listCuts(a, b))
	for _, o := range x.Operations {
		if o.Durability == client.SingleSite && !overlapsAny(o.Interval, outages, allowance) {
			report("%s, although both sites and the link were up for the last %s", o, allowance)
		}
	}
}

// isSettled reports that target was running, and that no fault came or went during interval or shortly before.
func (x *index) isSettled(target history.Target, interval history.Interval) bool {
	interval.Start -= settleTime
	for _, fault := range x.Faults {
		downtime := getDowntime(fault)
		isInForce := fault.Contains(interval)
		isTargetDown := stopsProcess(fault) && (fault.Target == target.Site || fault.Target == target.Node)
		if downtime.Overlaps(interval) && (!isInForce || isTargetDown || fault.Kind == history.Damage) {
			return false
		}
	}
	return !slices.ContainsFunc(x.listSiteOutages(target.Site), interval.Overlaps)
}

// checkCreatesAccepted demands that a running site accepts a new envelope, whatever it is cut off from.
func checkCreatesAccepted(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if o.Kind != history.Create || !o.Request.IsMultipart || !o.IsRetryable() || o.Status == http.StatusTooManyRequests {
			continue
		}
		isNew := x.createGroups[createKey{o.Tenant, o.Request.Key, o.Request.RowNumber}][0] == o
		isHeld := slices.ContainsFunc(x.Faults, func(fault history.Fault) bool { return fault.Kind == history.HoldBulk && fault.Overlaps(o.Interval) })
		if isNew && !isHeld && x.isSettled(o.Target, o.Interval) {
			report("%s", o)
		}
	}
}

// checkNoUnauthorizedHandoff demands that a site orders a step of the other site's envelope only after
// the witness can have lost that site, and that during a cut no site acknowledges a step for the other.
func checkNoUnauthorizedHandoff(x *index, report reportFunc) {
	firstHandoffTimes := map[string]time.Duration{}
	for _, site := range history.Sites {
		firstHandoffTimes[site] = x.getFirstHandoffTime(site)
	}
	for _, e := range x.envelopes {
		for _, o := range e.operations {
			if o.Result == nil || len(e.steps) == 0 {
				continue
			}
			step, isKnown := x.Steps[o.Result.StepHash]
			if origin := e.steps[0].Site; isKnown && step.Site != origin && o.End < firstHandoffTimes[origin] {
				report("%s shows a step that site %s ordered, although the witness has always reached site %s", o, step.Site, origin)
			}
			if isKnown && o.Request != nil && step.Site != o.Site && x.isInsideFullCut(history.Interval{Start: x.attempts[o.Request.ID][0].Start, End: o.End}) {
				report("%s acknowledges a step of site %s during a cut", o, step.Site)
			}
		}
	}
}

// getFirstHandoffTime returns when site first became unreachable for the witness, or was drained.
func (x *index) getFirstHandoffTime(site string) time.Duration {
	first := history.Forever
	for _, outage := range slices.Concat(x.listSiteOutages(site), x.listCuts(site, history.Witness)) {
		first = min(first, outage.Start)
	}
	for _, fault := range x.Faults {
		if fault.Kind == history.Drain && fault.Target == site {
			first = min(first, fault.Start)
		}
	}
	return first
}

func (x *index) isInsideFullCut(interval history.Interval) bool {
	return slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
		effective := history.Interval{Start: fault.EffectiveStart, End: fault.EffectiveEnd}
		return fault.IsCutBetween(history.Sites[0], history.Sites[1]) && !fault.IsOneWay && effective.Contains(interval)
	})
}

func checkNoHang(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if o.Silence <= hangLimit+deliveryAllowance {
			continue
		}
		isExcused := slices.ContainsFunc(x.Faults, func(fault history.Fault) bool {
			isPaused := fault.Kind == history.Pause && (fault.Target == o.Site || fault.Target == o.Node)
			return (isPaused || fault.Kind == history.Stall) && fault.Overlaps(o.Interval)
		})
		if !isExcused {
			report("%s was silent for %s", o, o.Silence.Round(time.Millisecond))
		}
	}
}
