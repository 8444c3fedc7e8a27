package checker

import (
	"slices"
	"strings"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// findStatusTime returns the end of the first status of site from start on that isExpected accepts, or history.Forever.
// For a history without statuses it returns start.
func (x *index) findStatusTime(site string, start time.Duration, isExpected func(client.SiteStatus) bool) time.Duration {
	if len(x.statuses) == 0 {
		return start
	}
	for _, o := range x.statuses {
		if o.Site == site && o.Start >= start && isExpected(*o.SiteStatus) {
			return o.End
		}
	}
	return history.Forever
}

// listVerificationWaits returns the times in which restarted replicas of site may have waited for proof that their disks
// are current: from a restart at which another voter was silent or had a faulty disk, until the site had all its shards.
// With intact disks that may take at most recoveryAllowance once everything is reachable.
func (x *index) listVerificationWaits(site string) (waits []history.Interval) {
	faults := slices.DeleteFunc(slices.Clone(x.Faults), func(fault history.Fault) bool { return !strings.HasPrefix(fault.Target, site) })
	peer := history.GetPeerSite(site)
	remoteOutages := slices.Concat(x.listSiteOutages(peer), x.listCuts(site, peer), x.listWitnessOutages(site))
	delays := slices.Concat(x.listNodeDowntimes(site), remoteOutages)
	for _, absence := range faults {
		if absence.ChangesDisk() {
			absence.End = x.findStatusTime(site, absence.End, history.IsRepaired)
		} else if absence.IsSiteTarget() || !stopsProcess(absence) {
			continue
		}
		for _, restart := range faults {
			isOtherVoter := restart.Target != absence.Target || restart.IsSiteTarget()
			unproven := history.Interval{Start: restart.End, End: restart.End}
			if restart.IsSiteTarget() && absence.ChangesDisk() {
				// A restarted site needs each disk until the other site or the witness has confirmed it.
				unproven.End = extendAcross(restart.End, remoteOutages) - settleTime
			}
			if isOtherVoter && restart.EndsProcess() && absence.Overlaps(unproven) {
				start := max(restart.End, absence.Start)
				end := x.findStatusTime(site, start, func(status client.SiteStatus) bool {
					// A shard on several faulty disks may start, find itself behind the other site, and be seeded again.
					mayBeSeeded := absence.ChangesDisk() && (restart.ChangesDisk() || start > restart.End) && status.State != client.StateInSync
					return status.ShardsUnavailable == 0 && !mayBeSeeded
				})
				if !slices.ContainsFunc(faults, func(fault history.Fault) bool { return fault.ChangesDisk() && fault.Start <= end }) {
					end = min(end, extendAcross(absence.End, delays)+recoveryAllowance)
				}
				waits = append(waits, history.Interval{Start: start, End: end + restartAllowance})
			}
		}
	}
	return waits
}

// listGrantOutages returns the times in which the witness may have granted nothing to site: it was stopped or cut from
// site, or it had restarted and may not have had the answers of both sites.
func (x *index) listGrantOutages(site string) []history.Interval {
	outages := x.listWitnessOutages(site)
	var delays []history.Interval
	for _, answeringSite := range history.Sites {
		delays = slices.Concat(delays, x.siteOutages[answeringSite], x.listWitnessOutages(answeringSite))
	}
	for _, fault := range x.Faults {
		if fault.Target == history.Witness && fault.EndsProcess() {
			outages = append(outages, history.Interval{Start: fault.End, End: extendAcross(fault.End, delays) - settleTime})
		}
	}
	return outages
}
