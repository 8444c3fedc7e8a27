package health

// This file holds the decisions about slow nodes. It has no I/O and no clock. journal/slow-nodes.md gives the reasons.

import (
	"slices"
	"time"

	"serafin.example/store/internal/domain/nodehealth"
)

const (
	// A node is slow above slowFactor times the median of the control nodes plus a margin, in every round.
	// It has recovered below recoveryFactor times that median plus half of the margin, on average.
	slowFactor     = 3
	recoveryFactor = 2
	// A difference below its margin does not matter to an action.
	responseMargin = 8 * time.Millisecond
	transferMargin = 8 * time.Millisecond
	syncMargin     = 20 * time.Millisecond

	// minAgreementCount observers, and at least half of those that answer, must agree.
	minAgreementCount = 2
	// In an overloaded site the nodes stall in turn, and none could take over work. An observer finds no node
	// slow if the controls need over maxControlResponse, or its machine has less than minIdleShare of its CPU time left.
	maxControlResponse = 20 * time.Millisecond
	minIdleShare       = 0.1
	// A node that uses over minBusyCoreCount cores, and busyFactor times as many as every observer, is slow because of
	// its work, which would slow the next node just the same.
	minBusyCoreCount = 0.5
	busyFactor       = 1.5
)

// comparison holds simultaneous latencies of the suspect and of the median control node.
type comparison struct{ suspect, control time.Duration }

// comparisons has one element per round.
type comparisons []comparison

// isSlow compares with the controls' worst round, so that a site with erratic latencies has no slow node.
func (rounds comparisons) isSlow(margin time.Duration) bool {
	limit := slowFactor*rounds.getWorstControl() + margin
	return !slices.ContainsFunc(rounds, func(round comparison) bool { return round.suspect <= limit })
}

func (rounds comparisons) getWorstControl() (worst time.Duration) {
	for _, round := range rounds {
		worst = max(worst, round.control)
	}
	return worst
}

func (rounds comparisons) hasRecovered(margin time.Duration) bool {
	var excess time.Duration
	for _, round := range rounds {
		excess += round.suspect - recoveryFactor*round.control - margin/2
	}
	return excess <= 0
}

// hasFault applies the threshold of a degraded or of a healthy node.
func (rounds comparisons) hasFault(margin time.Duration, isDegraded bool) bool {
	if isDegraded {
		return !rounds.hasRecovered(margin)
	}
	return rounds.isSlow(margin)
}

// getLowerMedian sorts latencies, which must not be empty.
func getLowerMedian(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// networkRounds is what one observer has measured.
type networkRounds struct{ responses, transfers comparisons }

// findFault returns "" if the suspect is not slow, or has recovered.
func (r networkRounds) findFault(isDegraded bool, idleShare float64) nodehealth.Reason {
	switch {
	case !isDegraded && (r.responses.getWorstControl() > maxControlResponse || idleShare < minIdleShare):
		return ""
	case r.responses.hasFault(responseMargin, isDegraded):
		return nodehealth.ReasonSlowResponse
	case r.transfers.hasFault(transferMargin, isDegraded):
		return nodehealth.ReasonSlowTransfer
	default:
		return ""
	}
}

// examination is the request to an observer.
type examination struct {
	// Reason is the suspect's current one, or "".
	Reason nodehealth.Reason `json:"reason,omitempty"`
	// Latency has made the suspect ask. It is 0 for a routine examination and for a degraded node.
	Latency time.Duration `json:"latency_ns,omitempty"`
}

// isExplainedBy reports whether the suspect's latency is usual in its site, as it is after a rise of the load.
func (e examination) isExplainedBy(observerLatency time.Duration) bool {
	return e.Latency != 0 && observerLatency != 0 && e.Latency <= getSuspicionLimit(observerLatency)
}

// observation is the reply of an observer.
type observation struct {
	Reason nodehealth.Reason `json:"reason,omitempty"`
	// CoreCount is the CPU time of the observer's process, divided by the time of its probes.
	CoreCount float64 `json:"core_count"`
	// Latencies describes the last round, for the log.
	Latencies string `json:"latencies"`
}

// decideFault returns the suspect's reason after an examination, given the current one.
func decideFault(current nodehealth.Reason, observations []observation, ownCoreCount float64) nodehealth.Reason {
	faults := slices.DeleteFunc(slices.Clone(observations), func(each observation) bool { return each.Reason == "" })
	isAgreed := func(count int) bool { return count >= minAgreementCount && 2*count >= len(observations) }
	isBusy := ownCoreCount > minBusyCoreCount &&
		!slices.ContainsFunc(observations, func(each observation) bool { return ownCoreCount <= busyFactor*each.CoreCount })
	switch {
	case current == "" && isAgreed(len(faults)) && !isBusy:
		return faults[0].Reason
	case isAgreed(len(observations) - len(faults)):
		return ""
	default:
		return current
	}
}

const (
	// minSuspiciousLatency is below every margin.
	minSuspiciousLatency = 5 * time.Millisecond
	// Each sample moves the usual latency by 1/usualLatencyDivisor of its distance.
	usualLatencyDivisor = 128
	// routineSampleCount samples above minSuspiciousLatency cause an examination even if they are usual, so a gradual slowdown is found too.
	routineSampleCount = 240
)

// suspicion decides from a node's own latencies when it asks for an examination.
type suspicion struct {
	usualLatency    time.Duration
	highSampleCount int
}

func getSuspicionLimit(usualLatency time.Duration) time.Duration {
	return 2*usualLatency + minSuspiciousLatency
}

func (s *suspicion) recordSample(latency time.Duration) (isSuspicious bool) {
	limit := getSuspicionLimit(s.usualLatency)
	s.usualLatency += (min(latency, limit) - s.usualLatency) / usualLatencyDivisor
	if latency > minSuspiciousLatency {
		s.highSampleCount++
	}
	if isSuspicious = latency > limit || s.highSampleCount >= routineSampleCount; isSuspicious {
		s.highSampleCount = 0
	}
	return isSuspicious
}
