package clustertime

import (
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// maxRateErrorDivisor bounds the rate error of a steady clock. A time daemon may slew it by up to a twelfth.
const maxRateErrorDivisor = 10

// clockReport holds the clocks of one process in one round.
type clockReport struct {
	node ids.NodeID
	// majoritySize is the majority of the clocks that the round has selected in the node's location. 0 means that of clocksPerSite.
	majoritySize int
	// processID is random, and 0 if the process has sent no uptime.
	processID uint64
	// uptime is measured by the steady clocks, which cannot be set.
	wall, uptime sample
	// agreed is nil if the process has no agreed time.
	agreed *sample
	// isAfterSuspension means that agreed includes a suspension which the process's wall clock has missed. Only release 0.3 reads it.
	isAfterSuspension bool
	// isConfirmed means that agreed continues a time which the wall clocks of two locations have shown.
	isConfirmed bool
	// confirmationTime is the agreed time of that round.
	confirmationTime time.Duration
	// lead is by how much the true time may be after agreed, by evidence that a restarted neighbor would lack.
	lead time.Duration
	// verdicts has the order of allLocations.
	verdicts [locationCount]locationVerdict
	// proof is relative to agreed.
	proof suspensionProof
}

// suspensionProof lasts while the stopped wall clocks may confirm an earlier time.
type suspensionProof struct {
	// leads has a key for each process that has measured a suspension. The value is its lower bound minus the agreed time.
	// The map is not modified after its round.
	leads map[ids.NodeID]time.Duration
	// hasContradictedLead means that leads has a positive value, which a site and the witness have contradicted in some round.
	hasContradictedLead bool
}

// baseline is a report, with the time of its round.
type baseline struct {
	clockReport
	time time.Duration
}

// suspensionDetector finds the time that stopped clocks have missed since a confirmed time. A steady clock can stop, but does not jump
// forward. So if two of them disagree on the time between two rounds, the longer result is a lower bound.
type suspensionDetector struct {
	baselines map[ids.NodeID]baseline
	suspensionProof
}

// measureLowerBound returns a lower bound of the time by the steady clock of report, and its error. isMeasured is false without a baseline.
func (d *suspensionDetector) measureLowerBound(report clockReport) (bound, margin time.Duration, isMeasured bool) {
	base := d.baselines[report.node]
	elapsed := report.uptime.earliest - base.uptime.latest
	// The wall clock limits the result, because a baseline can precede a suspension that its round has included.
	return min(base.time+elapsed, report.wall.earliest), elapsed.Abs() / maxRateErrorDivisor, report.processID != 0 && report.processID == base.processID
}

// hasNewLead reports whether both clocks of report have advanced beyond agreed and the lead that is known for its process, or hasUnknownProof is true.
func (d *suspensionDetector) hasNewLead(report clockReport, agreed time.Duration) bool {
	bound, margin, isMeasured := d.measureLowerBound(report)
	return isMeasured && bound-margin > agreed+d.leads[report.node]+tolerance || d.hasUnknownProof(report, agreed)
}

// hasUnknownProof reports whether the proof of report has two leads beyond agreed, while this process has none.
func (d *suspensionDetector) hasUnknownProof(report clockReport, agreed time.Duration) bool {
	return len(d.leads) == 0 && len(report.proof.leads) > 1 && report.agreed.earliest+findSecondHighestBound(report.proof.leads) > agreed+tolerance
}

// measureBounds returns a lower bound of the time from each process whose steady clock has outrun another one.
// A bound exceeds chosen only if slewing cannot explain that.
func (d *suspensionDetector) measureBounds(reports []clockReport, chosen time.Duration) map[ids.NodeID]time.Duration {
	bounds, margins := map[ids.NodeID]time.Duration{}, map[ids.NodeID]time.Duration{}
	var upperBounds []time.Duration
	for _, report := range reports {
		if bound, margin, isMeasured := d.measureLowerBound(report); isMeasured {
			base := d.baselines[report.node]
			bounds[report.node], margins[report.node] = bound, margin
			upperBounds = append(upperBounds, base.time+report.uptime.latest-base.uptime.earliest+margin)
		}
	}
	maps.DeleteFunc(bounds, func(node ids.NodeID, bound time.Duration) bool {
		return bound-margins[node] <= slices.Min(upperBounds)+tolerance
	})
	for node, bound := range bounds {
		if bound-margins[node] <= chosen+tolerance {
			bounds[node] = min(bound, chosen)
		}
	}
	return bounds
}

// mergeReportedProofs adds to bounds the leads that only other processes know, and reports whether one of them is contradicted.
// A lead includes the drift of its reporter's steady clock. So one beyond chosen is taken only if two locations contradict it, now or earlier,
// which makes it a dispute. Only a restarted process takes the others.
func (d *suspensionDetector) mergeReportedProofs(bounds map[ids.NodeID]time.Duration, reports []clockReport, chosen time.Duration) (hasContradictedLead bool) {
	for _, report := range reports[1:] {
		if len(report.proof.leads) == 0 {
			continue
		}
		isContradicted := report.proof.hasContradictedLead || isConfirmedBy(reports, chosen)
		for node, lead := range report.proof.leads {
			bound := report.agreed.earliest + lead
			isAhead := bound > chosen+tolerance
			if _, isKnown := d.leads[node]; !isKnown && (isAhead && isContradicted || !isAhead && !reports[0].isConfirmed) {
				bounds[node] = max(bounds[node], bound)
				hasContradictedLead = hasContradictedLead || report.proof.hasContradictedLead
			}
		}
	}
	return hasContradictedLead
}

// findReportedLead returns the greatest disputedLead among the confirmed times in reports, relative to agreed, or 0.
func findReportedLead(reports []clockReport, agreed time.Duration) (found time.Duration) {
	for _, report := range reports {
		if report.isConfirmed && report.lead > 0 && report.agreed.earliest+report.lead > agreed+tolerance {
			found = max(found, report.agreed.earliest+report.lead-agreed)
		}
	}
	return found
}

// findRunningMajority returns the processes that show provenTime, and their time, if they are at both sites and most of sources and this process.
// Otherwise it returns nil. A process in reports counts by its wall clock, and a silent one by its bound.
// That bound drifts with this process's steady clock, so two wall clocks must show provenTime.
func findRunningMajority(reports []clockReport, bounds map[ids.NodeID]time.Duration, provenTime time.Duration, sources []ids.NodeID) (nodes []ids.NodeID, majorityTime time.Duration) {
	processCount, silentBounds := len(sources)+1, maps.Clone(bounds)
	var walls []sample
	for _, report := range reports {
		if delete(silentBounds, report.node); report.wall.agreesWith(provenTime) {
			nodes, walls = append(nodes, report.node), append(walls, report.wall)
		}
	}
	for node, bound := range silentBounds {
		if bound >= provenTime-tolerance && slices.Contains(sources, node) {
			nodes = append(nodes, node)
		}
	}
	hasNodeAt := func(site ids.Site) bool {
		return slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return node.GetSite() == site })
	}
	if len(walls) < 2 || len(nodes) <= processCount/2 || !hasNodeAt(ids.SiteA) || !hasNodeAt(ids.SiteB) {
		return nil, 0
	}
	if len(walls) <= processCount/2 {
		return nodes, provenTime
	}
	return nodes, findPreciseMedian(walls)
}

// findSecondHighestBound returns the greatest value that two processes have reached, or 0.
func findSecondHighestBound(bounds map[ids.NodeID]time.Duration) time.Duration {
	if len(bounds) < 2 {
		return 0
	}
	return slices.Sorted(maps.Values(bounds))[len(bounds)-2]
}

// correctTime takes the reports of a round, with this process's first, the result of decideTime, and the previous agreed time
// advanced to this round. Two processes can raise the agreed time. disputedLead is by how much a single one would raise it further.
// Against a majority of one site and the witness, two processes of the other site only dispute the time: either that majority
// was suspended, or all clocks of the other site have jumped forward. A majority of all processes, from both sites, raises it even then.
func (d *suspensionDetector) correctTime(started *startedRound, reports []clockReport, chosen, previous time.Duration) (agreed, disputedLead time.Duration) {
	bounds := d.measureBounds(reports, chosen)
	for node, lead := range d.leads {
		bounds[node] = max(bounds[node], previous+lead)
	}
	// chosen is the median of the confirming clocks, which can itself be over tolerance from those of one location.
	_, isConfirmedAcrossSites := findConfirmedTime(reports)
	isContradicted := d.mergeReportedProofs(bounds, reports, chosen) || isConfirmedAcrossSites || d.hasContradictedLead
	for _, report := range reports[1:] {
		// A restarted process has no baseline, but continues the confirmed time of its site. Both times may have drifted.
		if !isConfirmedAcrossSites && report.isConfirmed && report.agreed.earliest-2*getMaxDrift(report.agreed.latest, report.confirmationTime) > chosen+outvotingMargin {
			bounds[report.node] = max(bounds[report.node], report.agreed.earliest)
		}
	}
	agreed = chosen
	if provenTime := findSecondHighestBound(bounds); provenTime > 0 && !started.isSample {
		nodes, majorityTime := findRunningMajority(reports, bounds, provenTime, started.sources)
		for _, node := range nodes {
			bounds[node] = majorityTime
		}
		if nodes != nil && provenTime > chosen+tolerance {
			agreed = majorityTime
		}
	}
	if isConfirmedAcrossSites {
		maps.DeleteFunc(bounds, func(node ids.NodeID, bound time.Duration) bool {
			return bound > agreed+tolerance && (node == ids.Witness || slices.ContainsFunc(reports, func(report clockReport) bool {
				return report.node.GetSite() == node.GetSite() && report.wall.agreesWith(chosen)
			}))
		})
	}
	hasTwoLeads := findSecondHighestBound(bounds) > agreed+tolerance
	if hasTwoLeads && !isContradicted {
		agreed = findSecondHighestBound(bounds)
	}
	// Stopped clocks can confirm no time if most clocks of two locations have kept running or been set. A sample does not show that.
	needsProof := started.isSample || len(findLocations(reports, func(report clockReport) bool {
		return bounds[report.node] > 0 && report.wall.latest >= agreed-tolerance || report.wall.agreesWith(agreed)
	})) < 2
	d.leads = map[ids.NodeID]time.Duration{}
	for node, bound := range bounds {
		switch lead := bound - agreed; {
		case lead > tolerance:
			d.leads[node], disputedLead = lead, max(disputedLead, lead)
		case needsProof && lead >= -tolerance:
			d.leads[node] = 0
		}
	}
	d.hasContradictedLead = isContradicted && disputedLead > 0
	if isContradicted && !hasTwoLeads {
		disputedLead = 0
	}
	if d.baselines == nil || (agreed-previous).Abs() > tolerance {
		d.baselines = map[ids.NodeID]baseline{}
	}
	for _, report := range reports {
		d.recordBaseline(report, agreed)
	}
	return agreed, disputedLead
}

// recordBaseline takes the agreed time at the start of the round that requested report.
func (d *suspensionDetector) recordBaseline(report clockReport, agreed time.Duration) {
	d.baselines[report.node] = baseline{report, agreed + d.leads[report.node]}
}

// wasWallSetAhead reports whether the wall clock of report showed the agreed time at its baseline, and has since been set forward.
func (d *suspensionDetector) wasWallSetAhead(report clockReport) bool {
	base := d.baselines[report.node]
	return report.processID != 0 && report.processID == base.processID && base.wall.agreesWith(base.time) &&
		(report.wall.latest-report.uptime.latest)-(base.wall.latest-base.uptime.latest) > outvotingMargin
}
