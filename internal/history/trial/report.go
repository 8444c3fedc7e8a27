package trial

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"serafin.example/store/internal/history"
	"serafin.example/store/internal/history/checker"
)

// exampleCount is the number of violations that are printed per check.
const exampleCount = 5

// Verdict is the result of checking a history.
type Verdict struct {
	History *history.History
	// Violations fail the run. Warnings are the violations of time limits, unless those are enforced.
	Violations, Warnings []checker.Violation
}

// CheckHistory runs all checks.
func CheckHistory(recorded *history.History, enforcesTiming bool) Verdict {
	verdict := Verdict{History: recorded}
	for _, violation := range checker.FindViolations(recorded) {
		if violation.IsTiming && !enforcesTiming {
			verdict.Warnings = append(verdict.Warnings, violation)
		} else {
			verdict.Violations = append(verdict.Violations, violation)
		}
	}
	return verdict
}

// PrintReport prints the counts, and if anything is wrong, examples and all faults.
func (v Verdict) PrintReport(output io.Writer) {
	outcomes, faults, faultCount := map[string]int{}, map[string]int{}, 0
	for _, operation := range v.History.Operations {
		switch {
		case operation.Durability != "":
			outcomes[string(operation.Durability)]++
		case operation.Status == 0:
			outcomes["no answer"]++
		default:
			outcomes[fmt.Sprintf("HTTP %d", operation.Status)]++
		}
	}
	for _, fault := range v.History.Faults {
		if fault.Kind != history.Stall {
			faults[describeFaultType(fault)]++
			faultCount++
		}
	}
	fmt.Fprintf(output, "operations: %d%s\nfaults: %d%s\n", len(v.History.Operations), formatCounts(outcomes), faultCount, formatCounts(faults))
	fmt.Fprintf(output, "violations: %d\n", len(v.Violations))
	printLines(output, checker.SummarizeViolations(v.Violations, exampleCount))
	if len(v.Warnings) > 0 {
		fmt.Fprintf(output, "missed time limits, not enforced: %d\n", len(v.Warnings))
		printLines(output, checker.SummarizeViolations(v.Warnings, exampleCount))
	}
	if len(v.Violations)+len(v.Warnings) > 0 {
		fmt.Fprintf(output, "faults, in seconds from %s:\n", v.History.StartTime.Format("15:04:05.000"))
		printLines(output, v.History.Faults)
	}
}

func describeFaultType(fault history.Fault) string {
	switch {
	case fault.Kind == history.Cut || fault.Kind == history.HoldBulk:
		return string(fault.Kind)
	case fault.IsSiteTarget():
		return string(fault.Kind) + " site"
	case fault.Target == history.Witness:
		return string(fault.Kind) + " witness"
	default:
		return string(fault.Kind) + " node"
	}
}

func formatCounts(counts map[string]int) string {
	if len(counts) == 0 {
		return ""
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s: %d", name, counts[name]))
	}
	return " (" + strings.Join(parts, ", ") + ")"
}

func printLines[T any](output io.Writer, lines []T) {
	for _, line := range lines {
		fmt.Fprintf(output, "  %v\n", line)
	}
}
