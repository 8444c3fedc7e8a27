package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// lagWarningMS is the p99 of the generator's lag above which latencies are not the server's alone.
const lagWarningMS = 5

// WriteText writes the report for people. The verdict comes last.
func (r *Result) WriteText(output io.Writer, includeSeries bool) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %.2f s, sites %s, %d-byte files, retries %t, copies %d", r.Mode, r.DurationSeconds,
		strings.Join(r.Options.Sites, ","), r.Options.FileSize, r.Options.Retries, r.CopyCount)
	if r.Mix != nil {
		fmt.Fprintf(&text, ", workload %s, %.0f actions/s offered", r.Mix.Workload, r.Mix.Rate)
	}
	text.WriteString("\n\n")
	if includeSeries {
		r.writeSeries(&text)
	}
	r.writeStages(&text)
	r.writeOperations(&text)
	r.writeSummary(&text)
	_, err := io.WriteString(output, text.String())
	return err
}

func newTable(text *strings.Builder, header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

func (r *Result) writeSeries(text *strings.Builder) {
	table := newTable(text, "second\tactions\tp50 ms\tp99 ms\tlongest ms\tsingle_site\terrors\tothers\tp99 ms\terrors")
	for index, interval := range r.Series {
		actions, others := &interval.Actions, &interval.Others
		fmt.Fprintf(table, "%.10g\t%d\t%.1f\t%.1f\t%.1f\t%d\t%d\t%d\t%.1f\t%d\n", float64(index)*r.Options.getSeriesInterval().Seconds(),
			actions.Count, actions.Latency.GetPercentileMS(50), actions.Latency.GetPercentileMS(99), actions.LongestWaitMS,
			actions.SingleSiteCount, actions.CountErrors(), others.Count, others.Latency.GetPercentileMS(99), others.CountErrors())
	}
	table.Flush()
	text.WriteString("\n")
}

func (r *Result) writeStages(text *strings.Builder) {
	if len(r.StageRows) == 0 {
		return
	}
	columnNames := make([]string, columnCount)
	for column := range columnNames {
		columnNames[column] = getColumnName(column)
	}
	table := newTable(text, "stages, ms\t"+strings.Join(columnNames, "\t")+"\tnode of the longest")
	for _, row := range r.StageRows {
		fmt.Fprintf(table, "stages %s %s\t", row.Class, row.Statistic)
		for _, name := range columnNames {
			fmt.Fprintf(table, "%.1f\t", row.ValuesMS[name])
		}
		if row.TopNode != 0 {
			fmt.Fprintf(table, "%s in %.0f%%", row.TopNode, 100*row.TopNodeShare)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	text.WriteString("\n")
}

func (r *Result) writeOperations(text *strings.Builder) {
	table := newTable(text, "operation\tsite\tcount\tper s\tMB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tsingle_site\terrors")
	for _, row := range slices.Concat(r.Operations, r.Totals) {
		// A closed loop has phases, so each row has its own window.
		seconds := r.DurationSeconds
		if r.Mix == nil {
			seconds = row.LastEndSeconds - row.FirstStartSeconds
		}
		latency := row.Latency
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%s\n", row.Class, row.Site, row.Count,
			float64(row.Count)/seconds, float64(row.ByteCount)/1e6/seconds, latency.GetPercentileMS(50), latency.GetPercentileMS(99),
			latency.GetPercentileMS(99.9), latency.GetPercentileMS(100), row.SingleSiteCount, formatErrorCounts(row.ErrorCounts))
	}
	table.Flush()
	text.WriteString("\n")
}

func formatErrorCounts(counts map[string]int64) string {
	if len(counts) == 0 {
		return "0"
	}
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s=%d", code, counts[code]))
	}
	return strings.Join(parts, " ")
}

func (r *Result) writeSummary(text *strings.Builder) {
	if actions := findOperation(r.Totals, totalAllActions, allSites); actions != nil {
		fmt.Fprintf(text, "actions: %d acknowledged, %d failed, %d skipped; longest wait %.1f ms\n",
			actions.Count, actions.CountErrors(), r.SkippedActionCount, actions.LongestWaitMS)
	}
	if cpu := r.ServerCPU; cpu != nil {
		fmt.Fprintf(text, "server CPU: %.2f cores", cpu.Seconds/r.DurationSeconds)
		if r.countActions() > 0 {
			fmt.Fprintf(text, ", %.3f ms per action", cpu.PerActionMS)
		}
		if cpu.IsIncomplete {
			text.WriteString(" (without processes that exited)")
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(text, "generator: %.2f cores", r.GeneratorCPUSeconds/r.DurationSeconds)
	if r.Mix != nil {
		fmt.Fprintf(text, "; lag p50 %.2f ms, p99 %.2f ms, max %.2f ms", r.Lag.GetPercentileMS(50), r.Lag.GetPercentileMS(99), r.Lag.GetPercentileMS(100))
		if r.Lag.GetPercentileMS(99) > lagWarningMS {
			text.WriteString("\nwarning: the generator lacks CPU or reached --concurrency; latencies include its lag")
		}
	}
	text.WriteString("\n")
	if audit := r.Audit; audit != nil {
		fmt.Fprintf(text, "audit: %d records and %d files verified, %d envelopes unavailable\n", audit.RecordCount, audit.FileCount, audit.UnavailableCount)
	}
	for _, example := range r.WrongAnswerExamples {
		fmt.Fprintf(text, "wrong answer: %s\n", example)
	}
	fmt.Fprintf(text, "wrong answers: %d\n", r.WrongAnswerCount)
}
