package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const resultFormatVersion = 1

// The names of the totals, and of their row over all sites.
const (
	totalWithFile   = "create_sign"
	totalOrdinary   = "create_view_sign"
	totalAllActions = "all_actions"
	allSites        = "all"
)

// Result is the report of one run, or of several merged copies.
type Result struct {
	FormatVersion int    `json:"format_version"`
	Mode          string `json:"mode"`
	CopyCount     int    `json:"copies"`
	// StartTime and DurationSeconds are the measured window, which excludes the warm-up.
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_s"`
	// Options and Mix are those of the first copy, except that Mix.Rate is the sum.
	Options Options     `json:"options"`
	Mix     *MixOptions `json:"mix,omitempty"`

	Operations []*Operation `json:"operations"`
	// Totals aggregates Operations over classes and sites.
	Totals []*Operation `json:"totals"`
	// StageRows summarizes Stages, which holds the Server-Timing headers by class.
	StageRows []StageRow                  `json:"stage_summary,omitempty"`
	Stages    map[string]*StageStatistics `json:"stages,omitempty"`
	// Series has one entry per Options.SeriesInterval of intended start.
	Series []*Interval `json:"series"`
	// SkippedActionCount counts actions that were not sent, because an earlier action of their
	// envelope failed or too many envelopes were in progress.
	SkippedActionCount int64 `json:"skipped_actions"`
	// Lag is the generator's delay in starting an operation. Latencies include it.
	Lag *Histogram `json:"generator_lag"`

	GeneratorCPUSeconds float64    `json:"generator_cpu_s"`
	ServerCPU           *ServerCPU `json:"server_cpu,omitempty"`
	Audit               *Audit     `json:"audit,omitempty"`

	// WrongAnswerCount includes the warm-up and the audit.
	WrongAnswerCount    int64    `json:"wrong_answers"`
	WrongAnswerExamples []string `json:"wrong_answer_examples,omitempty"`
}

// Statistics describes a set of operations.
type Statistics struct {
	// Count, ByteCount and Latency cover successful operations.
	Count           int64            `json:"count"`
	ByteCount       int64            `json:"file_bytes"`
	SingleSiteCount int64            `json:"single_site"`
	ErrorCounts     map[string]int64 `json:"errors,omitempty"`
	// LongestWaitMS also covers failed operations.
	LongestWaitMS float64    `json:"longest_wait_ms"`
	Latency       *Histogram `json:"latency"`
}

// Operation describes one class of operation at the site to which it was first sent.
type Operation struct {
	Class string `json:"class"`
	Site  string `json:"site"`
	// FirstStartSeconds and LastEndSeconds are relative to Result.StartTime.
	FirstStartSeconds float64 `json:"first_start_s"`
	LastEndSeconds    float64 `json:"last_end_s"`
	Statistics
}

// Interval describes the operations that were intended to start in one interval of the series.
type Interval struct {
	Actions Statistics `json:"actions"`
	// Others are reads, downloads and plain uploads.
	Others Statistics `json:"others"`
}

// ServerCPU is the CPU time of the cluster's processes during the window.
type ServerCPU struct {
	Seconds     float64 `json:"seconds"`
	PerActionMS float64 `json:"per_action_ms"`
	// IsIncomplete is true if a process exited during the window, so that its share is missing.
	IsIncomplete bool `json:"incomplete"`
}

// Audit counts the checks after a run, once per site.
type Audit struct {
	RecordCount int64 `json:"records"`
	FileCount   int64 `json:"files"`
	// UnavailableCount counts envelopes that a site did not serve within the retry timeout.
	UnavailableCount int64 `json:"unavailable"`
}

func (s *Statistics) addOutcome(errorCode string, latency time.Duration, result outcome) {
	s.LongestWaitMS = max(s.LongestWaitMS, float64(latency.Microseconds())/1000)
	if errorCode != "" {
		s.addErrors(errorCode, 1)
		return
	}
	s.Count++
	s.ByteCount += result.byteCount
	if result.isSingleSite {
		s.SingleSiteCount++
	}
	s.Latency.recordDuration(latency)
}

func (s *Statistics) addErrors(code string, count int64) {
	if s.ErrorCounts == nil {
		s.ErrorCounts = map[string]int64{}
	}
	s.ErrorCounts[code] += count
}

// CountErrors returns the number of failed operations.
func (s *Statistics) CountErrors() int64 {
	var total int64
	for _, count := range s.ErrorCounts {
		total += count
	}
	return total
}

func (s *Statistics) mergeStatistics(other *Statistics) {
	s.Count += other.Count
	s.ByteCount += other.ByteCount
	s.SingleSiteCount += other.SingleSiteCount
	s.LongestWaitMS = max(s.LongestWaitMS, other.LongestWaitMS)
	s.Latency.mergeHistogram(other.Latency)
	for code, count := range other.ErrorCounts {
		s.addErrors(code, count)
	}
}

// mergeOperation adds source to the row of rows with the given class and site.
func mergeOperation(rows *[]*Operation, class, site string, source *Operation) {
	row := findOperation(*rows, class, site)
	if row == nil {
		row = appendOperation(rows, class, site, source.FirstStartSeconds)
	}
	row.FirstStartSeconds = min(row.FirstStartSeconds, source.FirstStartSeconds)
	row.LastEndSeconds = max(row.LastEndSeconds, source.LastEndSeconds)
	row.mergeStatistics(&source.Statistics)
}

func appendOperation(rows *[]*Operation, class, site string, firstStartSeconds float64) *Operation {
	row := &Operation{Class: class, Site: site, FirstStartSeconds: firstStartSeconds, Statistics: Statistics{Latency: newHistogram(preciseDigits)}}
	*rows = append(*rows, row)
	return row
}

func findOperation(rows []*Operation, class, site string) *Operation {
	for _, row := range rows {
		if row.Class == class && row.Site == site {
			return row
		}
	}
	return nil
}

func (r *Result) getInterval(index int) *Interval {
	for len(r.Series) <= index {
		r.Series = append(r.Series, &Interval{
			Actions: Statistics{Latency: newHistogram(coarseDigits)},
			Others:  Statistics{Latency: newHistogram(coarseDigits)},
		})
	}
	return r.Series[index]
}

func (r *Result) getStages(class string) *StageStatistics {
	if r.Stages == nil {
		r.Stages = map[string]*StageStatistics{}
	}
	return getStageStatistics(r.Stages, class)
}

func (r *Result) addWrongAnswers(count int64, examples ...string) {
	r.WrongAnswerCount += count
	freeCount := maxWrongAnswerExamples - len(r.WrongAnswerExamples)
	r.WrongAnswerExamples = append(r.WrongAnswerExamples, examples[:min(freeCount, len(examples))]...)
}

// computeTotals sorts the operations and derives the totals and the CPU time per action.
func (r *Result) computeTotals() {
	slices.SortFunc(r.Operations, func(a, b *Operation) int {
		return cmp.Or(slices.Index(classOrder, a.Class)-slices.Index(classOrder, b.Class), cmp.Compare(a.Site, b.Site))
	})
	r.Totals, r.StageRows = nil, computeStageRows(r.Stages)
	if r.Mix != nil {
		r.addTotal(totalWithFile, true, func(class string) bool { return class == classCreate || class == classSign })
		r.addTotal(totalOrdinary, true, func(class string) bool { return class == classCreate || class == classView || class == classSign })
	}
	r.addTotal(totalAllActions, false, isActionClass)
	for _, total := range []string{classUpload, classRead, classDownload} {
		r.addTotal(total, false, func(class string) bool { return class == total })
	}
	if actionCount := r.countActions(); r.ServerCPU != nil && actionCount > 0 {
		r.ServerCPU.PerActionMS = 1000 * r.ServerCPU.Seconds / float64(actionCount)
	}
}

func (r *Result) addTotal(name string, isPerSite bool, includesClass func(string) bool) {
	for _, operation := range r.Operations {
		if !includesClass(operation.Class) {
			continue
		}
		site := allSites
		if isPerSite {
			site = operation.Site
		}
		mergeOperation(&r.Totals, name, site, operation)
	}
}

func (r *Result) countActions() int64 {
	if total := findOperation(r.Totals, totalAllActions, allSites); total != nil {
		return total.Count
	}
	return 0
}

// CheckVerdict returns an error if an answer was wrong or the audit could not read everything.
func (r *Result) CheckVerdict() error {
	if r.WrongAnswerCount > 0 {
		return fmt.Errorf("%d wrong answers", r.WrongAnswerCount)
	}
	if r.Audit != nil && r.Audit.UnavailableCount > 0 {
		return fmt.Errorf("the audit could not read %d envelopes", r.Audit.UnavailableCount)
	}
	return nil
}
