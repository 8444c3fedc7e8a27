package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
)

// WriteJSON writes the result in the format that MergeFiles reads.
func (r *Result) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", " ")
	return encoder.Encode(r)
}

// MergeFiles combines the results of copies that ran at the same time against one cluster.
func MergeFiles(paths []string) (*Result, error) {
	var merged *Result
	for index, path := range paths {
		if slices.Contains(paths[:index], path) {
			return nil, fmt.Errorf("result file %s is named twice", path)
		}
		result, err := readResult(path)
		if err != nil {
			return nil, fmt.Errorf("read result file %s: %w", path, err)
		}
		if merged == nil {
			merged = result
		} else if err := merged.mergeResult(result); err != nil {
			return nil, fmt.Errorf("merge %s with %s: %w", path, paths[0], err)
		}
	}
	if merged == nil {
		return nil, errors.New("no result files")
	}
	merged.computeTotals()
	return merged, nil
}

func readResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	if err := json.Unmarshal(data, &result); err != nil {
		return nil, err
	}
	if result.FormatVersion != resultFormatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", result.FormatVersion, resultFormatVersion)
	}
	if result.Lag == nil || slices.ContainsFunc(slices.Collect(maps.Values(result.Stages)), (*StageStatistics).isIncomplete) ||
		slices.ContainsFunc(result.Operations, func(o *Operation) bool { return o == nil || o.Latency == nil }) ||
		slices.ContainsFunc(result.Series, func(s *Interval) bool { return s == nil || s.Actions.Latency == nil || s.Others.Latency == nil }) {
		return nil, errors.New("a histogram is missing")
	}
	return &result, nil
}

func (r *Result) mergeResult(other *Result) error {
	switch {
	case r.Mode != other.Mode || (r.Mix == nil) != (other.Mix == nil):
		return fmt.Errorf("modes %q and %q differ", other.Mode, r.Mode)
	case !r.StartTime.Equal(other.StartTime):
		return fmt.Errorf("start times %v and %v differ; give all copies the same --start-at and --warm-up", other.StartTime, r.StartTime)
	case r.Options.getSeriesInterval() != other.Options.getSeriesInterval():
		return fmt.Errorf("series intervals %v and %v differ", other.Options.getSeriesInterval(), r.Options.getSeriesInterval())
	case r.Mix != nil && r.Mix.Workload != other.Mix.Workload:
		return fmt.Errorf("workloads %q and %q differ", other.Mix.Workload, r.Mix.Workload)
	case r.Mix != nil && r.Mix.Duration != other.Mix.Duration:
		return fmt.Errorf("durations %v and %v differ", other.Mix.Duration, r.Mix.Duration)
	}
	if r.Mix != nil {
		r.Mix.Rate += other.Mix.Rate
	}
	r.CopyCount += other.CopyCount
	r.DurationSeconds = max(r.DurationSeconds, other.DurationSeconds)
	r.SkippedActionCount += other.SkippedActionCount
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	r.Lag.mergeHistogram(other.Lag)
	r.addWrongAnswers(other.WrongAnswerCount, other.WrongAnswerExamples...)
	for _, operation := range other.Operations {
		mergeOperation(&r.Operations, operation.Class, operation.Site, operation)
	}
	for class, stages := range other.Stages {
		r.getStages(class).mergeStages(stages)
	}
	for index, interval := range other.Series {
		r.getInterval(index).Actions.mergeStatistics(&interval.Actions)
		r.getInterval(index).Others.mergeStatistics(&interval.Others)
	}
	// Every copy measures the same server processes, so their CPU times overlap and do not add up.
	if r.ServerCPU == nil || (other.ServerCPU != nil && other.ServerCPU.Seconds > r.ServerCPU.Seconds) {
		r.ServerCPU = other.ServerCPU
	}
	if r.Audit == nil {
		r.Audit = other.Audit
	} else if other.Audit != nil {
		r.Audit.RecordCount += other.Audit.RecordCount
		r.Audit.FileCount += other.Audit.FileCount
		r.Audit.UnavailableCount += other.Audit.UnavailableCount
	}
	return nil
}
