package trial

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/checker"
)

// exampleCount is the number of violations that are printed per check.
const exampleCount = 5

const warningsLabel = "missed time limits, not enforced"

// Verdict is the result of checking a history.
type Verdict struct {
	History *history.History
	// Violations fail the run. Warnings are the violations of time limits, unless those are enforced.
	Violations, Warnings []checker.Violation
	// SlowRequests is the result of checker.ListSlowRequests.
	SlowRequests []*history.Operation
}

// CheckHistory runs all checks.
func CheckHistory(recorded *history.History, enforcesTiming bool) Verdict {
	verdict := Verdict{History: recorded, SlowRequests: checker.ListSlowRequests(recorded)}
	for _, violation := range checker.FindViolations(recorded) {
		if violation.IsTiming && !enforcesTiming {
			verdict.Warnings = append(verdict.Warnings, violation)
		} else {
			verdict.Violations = append(verdict.Violations, violation)
		}
	}
	return verdict
}

// NeedsDisks reports a violation that is not a missed time limit. The nodes' disks may explain it.
func (v Verdict) NeedsDisks() bool {
	return slices.ContainsFunc(v.Violations, func(violation checker.Violation) bool { return !violation.IsTiming })
}

// Totals counts the operations by outcome, the faults by type, and the findings by check.
type Totals struct {
	Operations map[string]int `json:"operations"`
	Faults     map[string]int `json:"faults"`
	// Cases counts the cases of the storage sweep by type, and those that needed the operator or lost a write.
	Cases      map[string]int `json:"cases,omitempty"`
	Violations map[string]int `json:"violations"`
	Warnings   map[string]int `json:"warnings"`
	// SlowRequests counts by the kind of operation.
	SlowRequests map[string]int `json:"slow_requests,omitempty"`
}

func newTotals() Totals {
	return Totals{map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}}
}

// CountTotals counts the history and the findings.
func (v Verdict) CountTotals() Totals {
	totals := newTotals()
	for _, operation := range v.History.Operations {
		totals.Operations[describeOutcome(operation)]++
	}
	for _, fault := range v.History.Faults {
		if fault.Kind != history.Stall && fault.Kind != history.Crash {
			totals.Faults[describeFaultType(fault)]++
		}
	}
	if v.History.CaseName != "" {
		totals.Cases[describeCase(v.History)]++
	}
	for _, violation := range v.Violations {
		totals.Violations[violation.Check]++
	}
	for _, warning := range v.Warnings {
		totals.Warnings[warning.Check]++
	}
	for _, operation := range v.SlowRequests {
		totals.SlowRequests[string(operation.Kind)]++
	}
	return totals
}

func (t Totals) addTotals(other Totals) {
	addCounts(t.Operations, other.Operations)
	addCounts(t.Faults, other.Faults)
	addCounts(t.Cases, other.Cases)
	addCounts(t.Violations, other.Violations)
	addCounts(t.Warnings, other.Warnings)
	addCounts(t.SlowRequests, other.SlowRequests)
}

func (t Totals) printCounts(output io.Writer) {
	if len(t.Cases) > 0 {
		fmt.Fprintf(output, "cases: %s\n", formatCounts(t.Cases))
	}
	fmt.Fprintf(output, "operations: %s\nfaults: %s\nviolations: %s\n", formatCounts(t.Operations), formatCounts(t.Faults), formatCounts(t.Violations))
}

func (t Totals) printSlowRequestCounts(output io.Writer) {
	if len(t.SlowRequests) > 0 {
		fmt.Fprintf(output, "slow requests without a fault: %s\n", formatCounts(t.SlowRequests))
	}
}

// PrintReport prints the counts, and if anything is wrong, examples and all faults.
func (v Verdict) PrintReport(output io.Writer) {
	totals := v.CountTotals()
	totals.printCounts(output)
	printLines(output, checker.SummarizeViolations(v.Violations, exampleCount))
	if len(v.Warnings) > 0 {
		fmt.Fprintf(output, "%s: %s\n", warningsLabel, formatCounts(totals.Warnings))
		printLines(output, checker.SummarizeViolations(v.Warnings, exampleCount))
	}
	totals.printSlowRequestCounts(output)
	for _, slow := range v.SlowRequests[:min(len(v.SlowRequests), exampleCount)] {
		fmt.Fprintf(output, "  %s was silent for %s; connecting took %s; X-Request-Id %q\n",
			slow, slow.Silence.Round(time.Millisecond), slow.ConnectDuration.Round(time.Millisecond), slow.AnswerID)
	}
	if len(v.Violations)+len(v.Warnings)+len(v.SlowRequests) > 0 {
		fmt.Fprintf(output, "faults, in seconds from %s:\n", v.History.StartTime.Format("15:04:05.000"))
		printLines(output, v.History.Faults)
		for _, step := range v.History.ClockSteps {
			fmt.Fprintf(output, "  %s the wall clock's offset became %s\n", step.Interval, step.Offset)
		}
	}
}

func describeCase(recorded *history.History) string {
	description := recorded.CaseName
	if slices.ContainsFunc(recorded.Faults, func(fault history.Fault) bool { return fault.Kind == history.Recover }) {
		description += " + site recover"
	}
	if checker.CountExcusedWrites(recorded) > 0 {
		description += " + every copy of a write destroyed"
	}
	return description
}

func describeOutcome(operation *history.Operation) string {
	switch {
	case operation.Durability != "":
		return string(operation.Durability)
	case operation.Status == 0:
		return "no answer"
	default:
		return fmt.Sprintf("HTTP %d", operation.Status)
	}
}

func describeFaultType(fault history.Fault) string {
	if damageKind, _, hasFile := strings.Cut(fault.Detail, " "); hasFile && fault.Kind == history.Damage {
		fault.Kind = history.FaultKind(damageKind + " file of")
	}
	switch {
	case fault.Kind == history.Cut || fault.Kind == history.Partition || fault.Kind == history.HoldBulk:
		return string(fault.Kind)
	case fault.IsSiteTarget() && fault.Kind != history.AddNode:
		return string(fault.Kind) + " site"
	case fault.Target == history.Witness:
		return string(fault.Kind) + " witness"
	default:
		return string(fault.Kind) + " node"
	}
}

func addCounts(sums, counts map[string]int) {
	for name, count := range counts {
		sums[name] += count
	}
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// formatCounts returns the sum, followed by its parts.
func formatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return "0"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %d", name, counts[name]))
	}
	return fmt.Sprintf("%d (%s)", sumCounts(counts), strings.Join(parts, ", "))
}

func printLines[T any](output io.Writer, lines []T) {
	for _, line := range lines {
		fmt.Fprintf(output, "  %v\n", line)
	}
}
