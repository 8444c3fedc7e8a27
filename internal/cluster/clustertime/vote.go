package clustertime

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// The clocks of a site share a time server, so only two of the three locations, the sites and the witness, can confirm a time.

// dispute bounds the true time by [agreed-lag, agreed+lead]. A deadline in that range is undecided.
type dispute struct{ lag, lead time.Duration }

// locationClocks holds one slice of clocks for each location that has answered.
type locationClocks map[ids.Site][]sample

func groupByLocation(reports []clockReport, getClock func(clockReport) sample) locationClocks {
	locations := locationClocks{}
	for _, report := range reports {
		locations[report.node.GetSite()] = append(locations[report.node.GetSite()], getClock(report))
	}
	return locations
}

func (r clockReport) getWall() sample { return r.wall }

// getVote returns the process's confirmed time, which has outvoted its wall clock if the two differ.
func (r clockReport) getVote() sample {
	if r.isConfirmed {
		return *r.agreed
	}
	return r.wall
}

// countSupporters returns the number of locations of which at least half of the clocks agree with value.
func (l locationClocks) countSupporters(value time.Duration) (count int) {
	for _, clocks := range l {
		if 2*countAgreeing(clocks, value) >= len(clocks) {
			count++
		}
	}
	return count
}

func (r clockReport) isOfWitness() bool { return r.node == ids.Witness }

func areBothSitesAgreeing(reports []clockReport, value time.Duration) bool {
	return groupByLocation(slices.DeleteFunc(slices.Clone(reports), clockReport.isOfWitness), clockReport.getWall).countSupporters(value) > 1
}

// findConfirmedTime returns the time that the wall clocks of two locations show, or false if there is none.
func findConfirmedTime(reports []clockReport) (time.Duration, bool) {
	locations, clocks := groupByLocation(reports, clockReport.getWall), newRound(reports).clocks
	var agreeing []sample
	for _, candidate := range clocks {
		if locations.countSupporters(candidate.earliest) > 1 && countAgreeing(clocks, candidate.earliest) > len(agreeing) {
			agreeing = slices.DeleteFunc(slices.Clone(clocks), func(s sample) bool { return !s.agreesWith(candidate.earliest) })
		}
	}
	if agreeing == nil {
		return 0, false
	}
	return findPreciseMedian(agreeing), true
}

// decideTime returns the time at the start of a round, or false if a single clock could decide it. Once two locations have
// confirmed a time, the steady clocks carry it forward, also to restarted nodes, until two locations confirm another.
func decideTime(reports []clockReport) (agreed time.Duration, isConfirmed, isDecided bool) {
	if agreed, isConfirmed = findConfirmedTime(reports); isConfirmed {
		return agreed, true, true
	}
	var confirmed []sample
	for _, report := range reports {
		if report.isConfirmed {
			confirmed = append(confirmed, *report.agreed)
		}
	}
	if confirmed != nil {
		// Each adoption of another process's time would lose the latency of its reply.
		if agreed, _ = (&round{clocks: confirmed, estimates: confirmed}).chooseTime(); reports[0].isConfirmed && reports[0].agreed.agreesWith(agreed) {
			agreed = reports[0].agreed.earliest
		}
		return agreed, true, true
	}
	agreed, isDecided = newRound(reports).chooseTime()
	return agreed, false, isDecided
}

// findNeighborLead returns the greatest lead that another node of this site reports. Only a confirmed time can dispute a confirmed one.
func (e *estimate) findNeighborLead(reports []clockReport) (found time.Duration) {
	for _, report := range reports[1:] {
		if report.lead > 0 && report.node.GetSite() == reports[0].node.GetSite() && (report.isConfirmed || !e.isConfirmed) {
			if lead := report.lead + min(report.agreed.latest-e.agreed, 0); lead > tolerance {
				found = max(found, lead)
			}
		}
	}
	return found
}

// findDispute takes the reports of a round, without that of an outvoted witness, and the dispute of the previous round.
func (e *estimate) findDispute(reports []clockReport, previous dispute) (found dispute) {
	walls := groupByLocation(reports, clockReport.getWall)
	supporterCount := walls.countSupporters(e.agreed)
	switch {
	case supporterCount > 1:
		return dispute{}
	case len(walls) == 1 && e.isConfirmed:
		found.lag = previous.lag
	case len(walls) == 1:
		return dispute{lag: e.agreed, lead: previous.lead}
	}
	for location, votes := range groupByLocation(reports, clockReport.getVote) {
		if lag := e.agreed - findMedian(votes).latest; lag > tolerance {
			found.lag = max(found.lag, lag)
		}
		// Without a supporter, the wall clocks may have been set after a suspension that no steady clock has measured.
		if lead := findMedian(walls[location]).earliest - e.agreed; lead > tolerance && (!e.isConfirmed || supporterCount == 0) {
			found.lead = max(found.lead, lead)
		}
	}
	return found
}
