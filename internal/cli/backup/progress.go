package backup

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

const (
	progressInterval = 5 * time.Second
	// maxPrintedProblemCount keeps an outage from printing a line for every envelope.
	maxPrintedProblemCount = 1000
)

// Outcome is what a command has done with an envelope or another object. It is a member name of the JSON output.
type Outcome string

// The outcomes. docs/backup.md defines them.
const (
	OutcomeStored        Outcome = "stored"
	OutcomeUnchanged     Outcome = "unchanged"
	OutcomeRestored      Outcome = "restored"
	OutcomeRestoredOpen  Outcome = "restored_open"
	OutcomePurged        Outcome = "purged"
	OutcomeVerified      Outcome = "verified"
	OutcomeExported      Outcome = "exported"
	OutcomePruned        Outcome = "pruned"
	OutcomeRetained      Outcome = "retained"
	OutcomeSharedFiles   Outcome = "shared_files"
	OutcomePolicies      Outcome = "policies"
	OutcomeAuditRecords  Outcome = "audit_records"
	OutcomeScannedShards Outcome = "scanned_shards"
	OutcomeFailed        Outcome = "failed"
)

// Report is the result of a command, also of one that has failed.
type Report struct {
	Counts map[Outcome]int64 `json:"counts"`
	// ByteCount is what was read from and written to the repository.
	ByteCount int64   `json:"bytes"`
	Seconds   float64 `json:"seconds"`
}

func (r Report) String() string {
	var parts []string
	for _, outcome := range slices.Sorted(maps.Keys(r.Counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", r.Counts[outcome], strings.ReplaceAll(string(outcome), "_", " ")))
	}
	return strings.Join(append(parts, fmt.Sprintf("%.1f MB in %.1f s", float64(r.ByteCount)/1e6, r.Seconds)), ", ")
}

// progress counts outcomes and prints them regularly. It is safe for concurrent use.
type progress struct {
	notes      io.Writer
	startTime  time.Time
	countBytes func() int64

	mutex        sync.Mutex
	timer        *time.Timer
	stage        string
	counts       map[Outcome]int64
	firstProblem error
	// problemHashes has the hash of each reported message.
	problemHashes map[xxh3.Uint128]bool
}

// startProgress must be followed by finishReport.
func (s Session) startProgress(stage string) *progress {
	startBytes := s.Repository.CountTransferredBytes()
	p := &progress{
		notes: s.Notes, startTime: time.Now(), stage: stage, counts: map[Outcome]int64{}, problemHashes: map[xxh3.Uint128]bool{},
		countBytes: func() int64 { return s.Repository.CountTransferredBytes() - startBytes },
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer = time.AfterFunc(progressInterval, p.printProgress)
	return p
}

func (p *progress) printProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer != nil {
		fmt.Fprintf(p.notes, "%s: %s\n", p.stage, p.getReportLocked())
		p.timer.Reset(progressInterval)
	}
}

func (p *progress) getReportLocked() Report {
	return Report{Counts: maps.Clone(p.counts), ByteCount: p.countBytes(), Seconds: time.Since(p.startTime).Seconds()}
}

func (p *progress) setStage(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stage = fmt.Sprintf(format, arguments...)
}

func (p *progress) countOutcome(outcome Outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts[outcome]++
}

func (p *progress) getCount(outcome Outcome) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.counts[outcome]
}

// countEnvelope counts the records of the audit log apart from the tenants' envelopes.
func (p *progress) countEnvelope(key ids.EnvelopeKey, outcome Outcome) {
	if key.GetTenant() != ids.AuditTenant {
		p.countOutcome(outcome)
	} else if outcome != OutcomeUnchanged {
		p.countOutcome(OutcomeAuditRecords)
	}
}

func (p *progress) printNote(format string, arguments ...any) {
	_ = p.writeNote(format, arguments...) // A closed output does not end the command.
}

// writeNote is printNote for a line without which the command must not continue.
func (p *progress) writeNote(format string, arguments ...any) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, err := fmt.Fprintf(p.notes, format+"\n", arguments...)
	return err
}

// reportProblem makes the command fail at its end. It ignores a repeated message, so each pass reports what it skips,
// and none relies on an earlier pass, whose reads may have had other results.
func (p *progress) reportProblem(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hash := xxh3.HashString128(err.Error())
	if p.problemHashes[hash] {
		return
	}
	p.problemHashes[hash] = true
	if p.counts[OutcomeFailed]++; p.firstProblem == nil {
		p.firstProblem = err
	}
	if p.counts[OutcomeFailed] <= maxPrintedProblemCount {
		fmt.Fprintln(p.notes, err)
	}
}

func (p *progress) reportEnvelope(key ids.EnvelopeKey, err error) {
	p.reportProblem(fmt.Errorf("envelope %s: %w", key.GetID(), err))
}

// getProblems returns nil unless reportProblem was called.
func (p *progress) getProblems() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := p.counts[OutcomeFailed]; count > 1 {
		return fmt.Errorf("%d problems, the first of which is: %w", count, p.firstProblem)
	}
	return p.firstProblem
}

// finishReport returns err, or else the reported problems.
func (p *progress) finishReport(err error) (Report, error) {
	if err == nil {
		err = p.getProblems()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer.Stop()
	p.timer = nil
	return p.getReportLocked(), err
}
