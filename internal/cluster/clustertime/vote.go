package clustertime

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// The clocks of a site share a time server, so only two of the three locations, the sites and the witness, can confirm a time.
// That server also sets the rate of the steady clocks, so a confirmed time loses precision with its age.

const (
	// outvotingMargin exceeds tolerance, because a confirmed time can itself be wrong by that much.
	outvotingMargin = 2 * tolerance
	// minConfirmationGap separates a newer confirmation from that of a concurrent round.
	minConfirmationGap = 2 * roundInterval
	// maxNeighborDistance is the drift from which a node takes the time of a neighbor. A slewed clock needs several rounds from there to tolerance.
	maxNeighborDistance = tolerance / 2
)

// dispute bounds the true time by [agreed-lag, agreed+lead]. A deadline in that range is undecided.
type dispute struct{ lag, lead time.Duration }

// locationDispute is the dispute of one location. maxDrift is the greatest possible drift of its own confirmed times.
type locationDispute struct {
	dispute
	maxDrift time.Duration
}

func (d dispute) mergeDispute(other dispute) dispute {
	return dispute{max(d.lag, other.lag), max(d.lead, other.lead)}
}

// getMaxDrift returns the greatest error that slewed steady clocks can have added to agreed since confirmationTime.
func getMaxDrift(agreed, confirmationTime time.Duration) time.Duration {
	return max(agreed-confirmationTime, 0) / maxRateErrorDivisor
}

func groupByLocation(reports []clockReport, getClock func(clockReport) sample) map[ids.Site][]sample {
	locations := map[ids.Site][]sample{}
	for _, report := range reports {
		locations[report.node.GetSite()] = append(locations[report.node.GetSite()], getClock(report))
	}
	return locations
}

func (r clockReport) getWall() sample { return r.wall }

func (r clockReport) isOfWitness() bool { return r.node == ids.Witness }

// isWallRefuted reports whether the process's wall clock is further from its confirmed time than any drift explains.
func (r clockReport) isWallRefuted() bool {
	return r.isConfirmed && (r.wall.latest-r.agreed.latest).Abs() > getMaxDrift(r.agreed.latest, r.confirmationTime)+outvotingMargin
}

func (r clockReport) getVote() sample {
	if r.isWallRefuted() {
		return *r.agreed
	}
	return r.wall
}

// findLocations returns the locations in which a majority of the selected clocks, including the silent ones, satisfies isMatch.
func findLocations(reports []clockReport, isMatch func(clockReport) bool) (locations []ids.Site) {
	matchCounts := map[ids.Site]int{}
	for _, report := range reports {
		if location := report.node.GetSite(); isMatch(report) {
			if matchCounts[location]++; report.isOfWitness() || matchCounts[location] == cmp.Or(report.majoritySize, clocksPerSite/2+1) {
				locations = append(locations, location)
			}
		}
	}
	return locations
}

func findSupporters(reports []clockReport, value time.Duration) []ids.Site {
	return findLocations(reports, func(report clockReport) bool { return report.wall.agreesWith(value) })
}

func isConfirmedBy(reports []clockReport, value time.Duration) bool {
	return len(findSupporters(reports, value)) > 1
}

// findConfirmedTime returns the time that the wall clocks of two locations show, or false if there is none.
func findConfirmedTime(reports []clockReport) (time.Duration, bool) {
	clocks := newRound(reports).clocks
	var agreeing []sample
	for _, candidate := range clocks {
		if countAgreeing(clocks, candidate.earliest) > len(agreeing) && isConfirmedBy(reports, candidate.earliest) {
			agreeing = slices.DeleteFunc(slices.Clone(clocks), func(s sample) bool { return !s.agreesWith(candidate.earliest) })
		}
	}
	if agreeing == nil {
		return 0, false
	}
	median := findPreciseMedian(agreeing)
	// A slewed site with more replies would otherwise move this site's time by up to tolerance, and the last confirmation is carried forward.
	siteMedian := findMedian(groupByLocation(reports, clockReport.getWall)[reports[0].node.GetSite()])
	if clamped := min(max(median, siteMedian.earliest), siteMedian.latest); (clamped-median).Abs() <= tolerance && isConfirmedBy(reports, clamped) &&
		slices.Contains(findSupporters(reports, median), reports[0].node.GetSite()) {
		return clamped, true
	}
	return median, true
}

// findCarriedTime returns the report whose confirmed time this process continues, or nil if no process has one.
// It keeps its own unless another has a newer confirmation or two clocks contradict it, because each adoption loses the latency of a reply.
// It adopts no earlier time, which may have missed a suspension since its confirmation.
func findCarriedTime(reports []clockReport) (carried *clockReport) {
	own := &reports[0]
	// A suspended process also reports a confirmed time, so a restarted one prefers that which its wall clock shows.
	getRank := func(report *clockReport) int {
		switch {
		case report.node.GetSite() != own.node.GetSite():
			return 0
		case report.agreed.agreesWith(own.wall.latest):
			return 2
		}
		return 1
	}
	for index := range reports {
		switch report := &reports[index]; {
		case !report.isConfirmed:
		case carried == nil:
			carried = report
		case !own.isConfirmed:
			if cmp.Or(cmp.Compare(getRank(report), getRank(carried)), cmp.Compare(report.agreed.earliest, carried.agreed.earliest)) > 0 {
				carried = report
			}
		case report.confirmationTime > carried.confirmationTime+minConfirmationGap &&
			report.agreed.latest >= own.agreed.latest-tolerance:
			carried = report
		}
	}
	if carried == own {
		return cmp.Or(findSupportedNeighbor(reports), own)
	}
	return carried
}

// findSupportedNeighbor returns the neighbor whose confirmed time shows, together with a third clock, that this process's has drifted, or nil.
// The third clock is that of another neighbor, or else the median outside the site. A neighbor that is behind by over tolerance may have been suspended.
func findSupportedNeighbor(reports []clockReport) *clockReport {
	ownTime := reports[0].agreed.latest
	var neighbors []*clockReport
	var outsideVotes []sample
	for index, report := range reports[1:] {
		if report.node.GetSite() != reports[0].node.GetSite() {
			outsideVotes = append(outsideVotes, report.getVote())
		} else if report.isConfirmed {
			neighbors = append(neighbors, &reports[1+index])
		}
	}
	for index, neighbor := range neighbors {
		var third sample
		switch {
		case len(neighbors) > 1:
			third = *neighbors[(index+1)%len(neighbors)].agreed
		case len(outsideVotes) > 0:
			third = findMedian(outsideVotes)
		default:
			return nil
		}
		neighborTime := neighbor.agreed.earliest
		if neighbor.agreed.getDistance(ownTime) > maxNeighborDistance && neighbor.agreed.latest >= ownTime-tolerance &&
			third.agreesWith(neighborTime) && third.getDistance(neighborTime) < third.getDistance(ownTime) {
			return neighbor
		}
	}
	return nil
}

// decideTime returns the time at the start of a round, or nil if a single clock could decide it. Once two locations have
// confirmed a time, the steady clocks carry it forward, also to restarted nodes of the same site, until two locations confirm another.
func decideTime(reports []clockReport) *estimate {
	if agreed, isConfirmed := findConfirmedTime(reports); isConfirmed {
		return &estimate{agreed: agreed, isConfirmed: true, confirmationTime: agreed}
	}
	if carried := findCarriedTime(reports); carried != nil {
		// A site that has restarted as a whole cannot tell its own wrong wall clocks from a suspension of the other site.
		site := reports[0].node.GetSite()
		isConfirmed := reports[0].isConfirmed || carried.node.GetSite() == site || slices.Contains(findSupporters(reports, carried.agreed.earliest), site)
		return &estimate{agreed: carried.agreed.earliest, isConfirmed: isConfirmed, confirmationTime: carried.confirmationTime}
	}
	if agreed, isDecided := newRound(reports).chooseTime(); isDecided {
		return &estimate{agreed: agreed}
	}
	return nil
}

// locationVerdict is the latest evidence on the wall clocks of a location. verdictTime is the agreed time of its round.
type locationVerdict struct {
	verdictTime time.Duration
	isOutvoted  bool
}

// outvotedLocations tells which locations have wall clocks that are known to be wrong. They dispute no time until they show it.
type outvotedLocations map[ids.Site]locationVerdict

// mergeNeighborVerdicts takes the newer verdicts of this site's nodes, because this process may have missed their rounds.
func (o outvotedLocations) mergeNeighborVerdicts(reports []clockReport, agreed time.Duration) {
	for _, report := range reports[1:] {
		if !report.isConfirmed || report.node.GetSite() != reports[0].node.GetSite() {
			continue
		}
		for index, verdict := range report.verdicts {
			if location := allLocations[index]; o[location].verdictTime < verdict.verdictTime && verdict.verdictTime <= agreed+tolerance {
				o[location] = verdict
			}
		}
	}
}

// judgeLocations takes the reports of a round and its result, which must be confirmed.
func (o outvotedLocations) judgeLocations(reports []clockReport, agreed time.Duration) {
	o.mergeNeighborVerdicts(reports, agreed)
	supporters := findSupporters(reports, agreed)
	for _, location := range findLocations(reports, func(report clockReport) bool {
		return report.isWallRefuted() || len(supporters) > 1 && max(report.wall.earliest-agreed, agreed-report.wall.latest) > outvotingMargin
	}) {
		o[location] = locationVerdict{verdictTime: agreed, isOutvoted: true}
	}
	for _, location := range supporters {
		o[location] = locationVerdict{verdictTime: agreed}
	}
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

func (e *estimate) measureDispute(clocks []sample) (found dispute) {
	median := findMedian(clocks)
	if lag := e.agreed - median.latest; lag > tolerance {
		found.lag = lag
	}
	if lead := median.earliest - e.agreed; lead > tolerance {
		found.lead = lead
	}
	return found
}

// setDisputes takes the reports of a round and the previous locationDisputes. Unless two locations show the agreed time,
// each one that is not outvoted disputes it by its vote. That dispute lasts until a majority of its clocks votes again.
func (e *estimate) setDisputes(reports []clockReport, outvoted outvotedLocations, previous map[ids.Site]locationDispute) {
	e.dispute.lead = e.findNeighborLead(reports)
	if isConfirmedBy(reports, e.agreed) {
		return
	}
	e.locationDisputes = map[ids.Site]locationDispute{}
	maps.Copy(e.locationDisputes, previous)
	for _, location := range findLocations(reports, func(clockReport) bool { return true }) {
		delete(e.locationDisputes, location)
	}
	votes := groupByLocation(reports, clockReport.getVote)
	for location, clocks := range votes {
		found := e.locationDisputes[location]
		found.dispute = e.measureDispute(clocks).mergeDispute(found.dispute)
		for _, report := range reports {
			if report.isConfirmed && report.node.GetSite() == location {
				found.maxDrift = max(found.maxDrift, getMaxDrift(report.agreed.latest, report.confirmationTime))
			}
		}
		if e.locationDisputes[location] = found; outvoted[location].isOutvoted {
			delete(e.locationDisputes, location)
			// Stopped clocks may have outvoted a location that has measured their suspension.
			if slices.ContainsFunc(slices.Collect(maps.Keys(e.proof.leads)), func(node ids.NodeID) bool { return node.GetSite() == location }) {
				e.dispute.lag = max(e.dispute.lag, found.lag)
			}
		}
	}
	for _, found := range e.locationDisputes {
		e.dispute = e.dispute.mergeDispute(found.dispute)
	}
	if !e.isConfirmed && len(votes) == 1 {
		e.dispute.lag = e.agreed
	}
	// If no wall clock shows the time, they may have been set after a suspension that no steady clock has measured.
	if countAgreeing(newRound(reports).clocks, e.agreed) == 0 {
		for _, clocks := range groupByLocation(reports, clockReport.getWall) {
			e.dispute.lead = max(e.dispute.lead, e.measureDispute(clocks).lead)
		}
	}
}
