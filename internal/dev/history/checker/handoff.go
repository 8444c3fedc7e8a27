package checker

import (
	"slices"
	"time"

	"serafin.example/store/internal/dev/history"
)

// checkNoUnauthorizedHandoff demands a reason for each move of an envelope's home away from its origin, and
// that during a cut no site acknowledges a step for the other.
func checkNoUnauthorizedHandoff(x *index, report reportFunc) {
	windows := map[string][]history.Interval{}
	for _, site := range history.Sites {
		windows[site] = x.listHandoffWindows(site)
	}
	for _, e := range x.envelopes {
		for version := 2; version <= len(e.steps); version++ {
			origin := e.steps[0].Site
			if e.steps[version-2].Site != origin || e.steps[version-1].Site == origin {
				continue
			}
			// The handoff came after the origin had ordered the previous step, and before this step was seen.
			between := history.Interval{Start: x.getStepStart(e, version-1), End: e.getFirstSeenTime(version)}
			if !overlapsAny(between, windows[origin], 0) {
				report("the other site ordered version %d of envelope %s in %s, although the witness reached site %s", version, e.id, between, origin)
			}
		}
		for _, o := range e.operations {
			if o.Result == nil || o.Request == nil {
				continue
			}
			step, isKnown := x.Steps[o.Result.StepHash]
			if isKnown && step.Site != o.Site && x.wasInForce(history.Interval{Start: x.attempts[o.Request.ID][0].Start, End: o.End}, isLinkCut) {
				report("%s acknowledges a step of site %s during a cut", o, step.Site)
			}
		}
	}
}

func (e *envelope) getFirstSeenTime(version int) time.Duration {
	first := history.Forever
	for _, o := range e.operations {
		if o.Result != nil && o.Result.Version >= version {
			first = min(first, o.End)
		}
	}
	return first
}

// listHandoffWindows returns the times in which the other site may take over site: from when the witness
// may have lost site, or site was drained, until the other site has had time to act on that.
func (x *index) listHandoffWindows(site string) []history.Interval {
	windows := slices.Concat(x.siteOutages[site], x.listWitnessCuts(site))
	for _, fault := range x.Faults {
		if fault.Kind == history.Drain && fault.Target == site {
			windows = append(windows, fault.Interval)
		}
	}
	// These delay the witness's permission, a drain's transfer, or the entry that records either.
	peer := history.GetPeerSite(site)
	delays := slices.Concat(x.listNodeDowntimes(peer), x.listGrantOutages(peer), x.siteOutages[peer])
	for position := range windows {
		windows[position].End = extendAcross(windows[position].End, delays)
	}
	return windows
}

// extendAcross returns the end of the first settleTime from start that none of delays overlaps.
func extendAcross(start time.Duration, delays []history.Interval) time.Duration {
	for {
		position := slices.IndexFunc(delays, func(delay history.Interval) bool { return delay.Start <= start+settleTime && delay.End > start })
		if position < 0 {
			return start + settleTime
		}
		start = delays[position].End
	}
}
