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
	// leads has a key for each process that has measured a suspension. The value is its lower bound minus the agreed time.
	leads map[ids.NodeID]time.Duration
	// hasContradictedLead means that leads has a positive value, which a site and the witness have contradicted in some round.
	hasContradictedLead bool
}

// measureLowerBound returns a lower bound of the time by the steady clock of report, and its error. isMeasured is false without a baseline.
func (d *suspensionDetector) measureLowerBound(report clockReport) (bound, margin time.Duration, isMeasured bool) {
	base := d.baselines[report.node]
	elapsed := report.uptime.earliest - base.uptime.latest
	// The wall clock limits the result, because a baseline can precede a suspension that its round has included.
	return min(base.time+elapsed, report.wall.earliest), elapsed.Abs() / maxRateErrorDivisor, report.processID != 0 && report.processID == base.processID
}

// hasNewLead reports whether both clocks of report have advanced beyond agreed and the lead that is known for its process.
func (d *suspensionDetector) hasNewLead(report clockReport, agreed time.Duration) bool {
	bound, margin, isMeasured := d.measureLowerBound(report)
	return isMeasured && bound-margin > agreed+d.leads[report.node]+tolerance
}

// measureBounds returns a lower bound of the time from each process whose steady clock has outrun another one.
func (d *suspensionDetector) measureBounds(reports []clockReport) map[ids.NodeID]time.Duration {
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
	return bounds
}

// correctTime takes the reports of a round, with this process's first, the result of decideTime, and the previous agreed time
// advanced to this round. Two processes can raise the agreed time. disputedLead is by how much a single one would raise it further.
// Against a majority of one site and the witness, two processes of the other site only dispute the time: either that majority
// was suspended, or all clocks of the other site have jumped forward.
func (d *suspensionDetector) correctTime(reports []clockReport, chosen, previous time.Duration) (agreed, disputedLead time.Duration) {
	bounds := d.measureBounds(reports)
	for node, lead := range d.leads {
		bounds[node] = max(bounds[node], previous+lead)
	}
	isConfirmedAcrossSites := isConfirmedBy(reports, chosen)
	for _, report := range reports[1:] {
		// A restarted process has no baseline, but continues the confirmed time of its site. Both times may have drifted.
		if !isConfirmedAcrossSites && report.isConfirmed && report.agreed.earliest-2*getMaxDrift(report.agreed.latest, report.confirmationTime) > chosen+outvotingMargin {
			bounds[report.node] = max(bounds[report.node], report.agreed.earliest)
		}
	}
	if isConfirmedAcrossSites {
		maps.DeleteFunc(bounds, func(node ids.NodeID, bound time.Duration) bool {
			return bound > chosen+tolerance && (node == ids.Witness || slices.ContainsFunc(reports, func(report clockReport) bool {
				return report.node.GetSite() == node.GetSite() && report.wall.agreesWith(chosen)
			}))
		})
	}
	agreed = chosen
	sorted := slices.Sorted(maps.Values(bounds))
	hasTwoLeads := len(sorted) > 1 && sorted[len(sorted)-2] > chosen+tolerance
	isContradicted := isConfirmedAcrossSites || d.hasContradictedLead
	if hasTwoLeads && !isContradicted {
		agreed = sorted[len(sorted)-2]
	}
	d.leads = map[ids.NodeID]time.Duration{}
	for node, bound := range bounds {
		switch lead := bound - agreed; {
		case lead > tolerance:
			d.leads[node], disputedLead = lead, max(disputedLead, lead)
		case bound > min(chosen, reports[0].wall.latest)+tolerance:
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
