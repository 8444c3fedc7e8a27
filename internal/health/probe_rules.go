package health

import (
	"slices"
	"time"
)

const (
	// A node becomes degraded above slowFactor times the median, and returns below recoveryFactor times.
	slowFactor     = 3
	recoveryFactor = 2
	// Above severeFactor times, its queues grow so fast that the verdict takes fewer rounds.
	severeFactor = 8
	// maxBaselineResponse separates a site with a slow node from an overloaded one, whose nodes stall in turn.
	maxBaselineResponse = 20 * time.Millisecond
	// A node that uses over minBusyUtilization of its cores, and busyFactor times as much as every control,
	// is slow because of its load. Its work would slow the next node just the same.
	minBusyUtilization = 0.1
	busyFactor         = 1.5
	// A node passes a load test within 1.5 times the duration of the control, plus loadTestMargin.
	loadTestMargin = 60 * time.Millisecond
)

// probeKind is a resource that a round measures.
type probeKind int

const (
	probeResponse probeKind = iota
	probeNetwork
	probeDisk
	probeKindCount
)

// probeLimits holds the margins below which a difference does not matter to an action.
var probeLimits = [probeKindCount]struct {
	reason Reason
	margin time.Duration
}{
	{ReasonSlowResponse, 8 * time.Millisecond},
	{ReasonSlowNetwork, 10 * time.Millisecond},
	{ReasonSlowDisk, 25 * time.Millisecond},
}

// latencies holds the mean latency of each kind of probe.
type latencies [probeKindCount]time.Duration

// measurement is one node's result in one round.
type measurement struct {
	latencies latencies
	// utilization is the share of its cores that the node's process has used, or 0 if that is unknown.
	utilization float64
}

// round holds the simultaneous measurements of a suspect and of at least one control node.
type round struct {
	suspect  measurement
	controls []measurement
}

// getBaseline returns the worst of the rounds' medians, so that a site with erratic latencies gives no verdict.
func getBaseline(rounds []round) (baseline latencies) {
	for kind := range baseline {
		for _, each := range rounds {
			var values []time.Duration
			for _, control := range each.controls {
				values = append(values, control.latencies[kind])
			}
			slices.Sort(values)
			baseline[kind] = max(baseline[kind], values[(len(values)-1)/2])
		}
	}
	return baseline
}

// findSlowness returns the first resource for which the suspect exceeded factor times the baseline in every round, or "".
func findSlowness(factor int, rounds ...round) Reason {
	baselines := getBaseline(rounds)
	if baselines[probeResponse] > maxBaselineResponse {
		return ""
	}
	for kind, baseline := range baselines {
		limit := time.Duration(factor)*baseline + probeLimits[kind].margin
		if !slices.ContainsFunc(rounds, func(each round) bool { return each.suspect.latencies[kind] <= limit }) {
			return probeLimits[kind].reason
		}
	}
	return ""
}

// isSuspectBusy reports whether the suspect does much more work than the controls.
func isSuspectBusy(rounds []round) bool {
	var suspectSum, controlSum float64
	for _, each := range rounds {
		highest := 0.0
		for _, control := range each.controls {
			highest = max(highest, control.utilization)
		}
		suspectSum, controlSum = suspectSum+each.suspect.utilization, controlSum+highest
	}
	return suspectSum > minBusyUtilization*float64(len(rounds)) && suspectSum > busyFactor*controlSum
}

func isLoadTestPassed(suspectDuration, controlDuration time.Duration) bool {
	return suspectDuration <= controlDuration*3/2+loadTestMargin
}
