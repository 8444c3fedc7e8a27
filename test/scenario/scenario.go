// Package scenario makes recorded requests to a test cluster, injects faults, and runs the checks of `serafin check`.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

const (
	// progressCount is the number of acknowledged actions that shows that a site is signing.
	progressCount                = 10
	tasksPerCore, maxTasksPerSec = 30, 150
)

// EnforcesTiming makes a missed time limit fail a test. It needs a machine with idle cores.
var EnforcesTiming = os.Getenv("SERAFIN_TEST_TIMING") != ""

// archivesAtOnce gives every scenario an archive that takes and evicts each envelope when it ends.
var archivesAtOnce = os.Getenv("SERAFIN_TEST_ARCHIVE") != ""

// Scenario is a cluster whose requests and faults are recorded.
type Scenario struct {
	*testcluster.Cluster
	t        *testing.T
	Recorder *history.Recorder
	Injector *injector.Injector
	// Virtual is nil for a cluster of real processes.
	Virtual *virtualcluster.Cluster
	// StopLoad waits for the requests in flight.
	StopLoad func()
}

// GetWorkloadOptions returns a load that suits the number of cores.
func GetWorkloadOptions() workload.Options {
	return workload.Options{Rate: float64(min(tasksPerCore*runtime.NumCPU(), maxTasksPerSec)), Seed: 1}
}

// Start marks the test as parallel, and returns a cluster that is in sync and has no load.
func Start(t *testing.T, adjustments ...func(*testcluster.Options)) *Scenario {
	t.Parallel()
	options := newOptions(adjustments)
	s := newScenario(t, testcluster.Start(t, options), options)
	s.Injector = injector.New(s.Directory, s.Recorder)
	return s
}

func newOptions(adjustments []func(*testcluster.Options)) testcluster.Options {
	options := trial.NewClusterOptions()
	if archivesAtOnce {
		options.ArchiveAfter = new(time.Duration)
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	return options
}

func newScenario(t *testing.T, cluster *testcluster.Cluster, options testcluster.Options) *Scenario {
	s := &Scenario{Cluster: cluster, t: t, StopLoad: func() {}}
	var err error
	s.Recorder, err = history.NewRecorder(t.Context(), s.File, options.FileGracePeriod)
	require.NoError(t, err)
	t.Cleanup(s.Recorder.Close)
	return s
}

// IsTimingEnforced reports whether a missed time limit fails this test.
func (s *Scenario) IsTimingEnforced() bool { return EnforcesTiming || s.Virtual != nil }

// StartLoad runs the workload of `serafin check` until StopLoad.
func (s *Scenario) StartLoad() {
	options := GetWorkloadOptions()
	if s.Virtual != nil {
		options.Rate = tasksPerCore
	}
	s.StopLoad = s.RunInBackground(func(ctx context.Context) { workload.Run(ctx, s.Recorder, options) })
}

// WithBandwidthMbit caps the link between the sites.
func WithBandwidthMbit(bandwidth int) func(*testcluster.Options) {
	return func(options *testcluster.Options) { options.WANBandwidthMbit = bandwidth }
}

// WithoutCleanup keeps unreferenced files for the whole test.
func WithoutCleanup(options *testcluster.Options) { options.FileGracePeriod = time.Hour }

// RunInBackground returns a function that cancels run and waits for it. The end of the test does the same.
func (s *Scenario) RunInBackground(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

// InjectFaults applies and records the commands of injector.ApplyCommands.
func (s *Scenario) InjectFaults(commands ...string) {
	s.t.Helper()
	require.NoError(s.t, s.Injector.ApplyCommands(s.t.Context(), commands...))
}

// RecordFault records a fault that the test causes itself, and returns the function that ends it.
func (s *Scenario) RecordFault(kind history.FaultKind, target string) (end func()) {
	s.Recorder.AddFault(history.Fault{Kind: kind, Target: target, Interval: history.Interval{Start: s.Recorder.GetTime(), End: history.Forever}})
	return func() {
		s.Recorder.EndFaults(s.Recorder.GetTime(), func(fault history.Fault) bool { return fault.Kind == kind && fault.Target == target })
	}
}

// ListOperations returns the operations that started after startTime and that isIncluded accepts.
func (s *Scenario) ListOperations(startTime time.Duration, isIncluded func(*history.Operation) bool) (operations []*history.Operation) {
	for _, operation := range s.Recorder.GetHistory().Operations {
		if operation.Start > startTime && isIncluded(operation) {
			operations = append(operations, operation)
		}
	}
	return operations
}

// WaitForActions waits until each of sites has acknowledged further actions of the workload with durability.
func (s *Scenario) WaitForActions(durability client.Durability, sites ...string) {
	s.t.Helper()
	startTime := s.Recorder.GetTime()
	for _, site := range sites {
		s.WaitUntil(fmt.Sprintf("site %s acknowledges %s actions", site, durability), func() error {
			actions := s.ListOperations(startTime, func(operation *history.Operation) bool {
				return operation.Kind == history.Action && operation.Site == site && operation.Durability == durability
			})
			if len(actions) < progressCount {
				return fmt.Errorf("%d of %d", len(actions), progressCount)
			}
			return nil
		})
	}
}

// WaitForRecovery waits until both sites are repaired and in sync.
func (s *Scenario) WaitForRecovery() {
	s.t.Helper()
	s.t.Logf("both sites were repaired and in sync after %s", s.WaitUntilHealthy().Round(time.Millisecond))
}

// ReportTiming logs a measured time, and compares it with limit if time limits are enforced.
func (s *Scenario) ReportTiming(name string, measured, limit time.Duration) {
	s.t.Helper()
	s.t.Logf("%s: %s (limit %s)", name, measured.Round(time.Millisecond), limit)
	if s.IsTimingEnforced() && measured > limit {
		s.t.Errorf("%s exceeds the limit", name)
	}
}

// ReportFailures logs the requests since startTime that needed a retry. They are errors if time limits are enforced.
func (s *Scenario) ReportFailures(startTime time.Duration) {
	s.t.Helper()
	failures := s.ListOperations(startTime, func(operation *history.Operation) bool { return operation.IsRetryable() && operation.MinVersion == 0 })
	if len(failures) == 0 {
		return
	}
	s.t.Logf("%d requests failed, first %s", len(failures), failures[0])
	if s.IsTimingEnforced() {
		s.t.Fail()
	}
}

// StartSigner creates and signs envelopes with the retrying client, starting at alternating sites. The
// returned function stops it, requires that no call has failed, and returns the longest call.
func (s *Scenario) StartSigner() (stop func() time.Duration) {
	const interval = 20 * time.Millisecond
	var clients []*client.Client
	for _, site := range history.Sites {
		preferring, err := s.NewClient().PreferSite(site)
		require.NoError(s.t, err)
		clients = append(clients, preferring)
	}
	var mutex sync.Mutex
	var longestWait time.Duration
	var failures error
	timeCall := func(call func() error) bool {
		start := time.Now()
		err := call()
		mutex.Lock()
		defer mutex.Unlock()
		longestWait, failures = max(longestWait, time.Since(start)), errors.Join(failures, err)
		return err == nil
	}
	signEnvelope := func(creator, signer *client.Client) {
		ctx, document := context.Background(), history.NewFile(SmallFileSize).GetContent()
		var created client.Receipt
		_ = timeCall(func() (err error) {
			created, err = creator.CreateEnvelope(ctx, client.CreateRequest{Parties: workload.NewParties(1), Documents: []client.File{client.NewFile("document", document)}})
			return err
		}) && timeCall(func() error {
			_, err := signer.ApplyAction(ctx, created.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
			return err
		})
	}
	stopLoop := s.RunInBackground(func(ctx context.Context) {
		var calls sync.WaitGroup
		defer calls.Wait()
		for index := 0; history.Sleep(ctx, interval); index++ {
			calls.Go(func() { signEnvelope(clients[index%2], clients[index/2%2]) })
		}
	})
	return func() time.Duration {
		s.t.Helper()
		stopLoop()
		require.NoError(s.t, failures)
		return longestWait
	}
}

// AuditSite stops the load and audits one site in the cluster's present state.
func (s *Scenario) AuditSite(site string) {
	s.t.Helper()
	s.StopLoad()
	workload.Audit(s.t.Context(), s.Recorder, testcluster.Timeout, site)
	s.CheckHistory()
}

// FinishScenario requires that both sites sign again, that they converge, and that the history has no violation.
func (s *Scenario) FinishScenario() {
	s.t.Helper()
	s.finishScenario(archivesAtOnce)
}

// FinishWithEachSiteAlone is FinishScenario, and also reads every envelope and referenced file at each site while the other is killed.
func (s *Scenario) FinishWithEachSiteAlone() {
	s.t.Helper()
	s.finishScenario(true)
}

func (s *Scenario) finishScenario(auditsEachSiteAlone bool) {
	s.t.Helper()
	s.WaitForRecovery()
	s.ViewEnvelope("b", s.CreateEnvelope("a"))
	s.ViewEnvelope("a", s.CreateEnvelope("b"))
	s.StopLoad()
	trial.AuditTogether(s.t.Context(), s.Recorder, testcluster.Timeout)
	if auditsEachSiteAlone {
		require.NoError(s.t, trial.AuditEachSiteAlone(s.t.Context(), s.Recorder, s.Injector, testcluster.Timeout))
	}
	s.CheckHistory()
}

// CheckHistory is RequireNoViolations for what s has recorded so far.
func (s *Scenario) CheckHistory() {
	s.t.Helper()
	requireNoViolations(s.t, s.Recorder.GetHistory(), s.IsTimingEnforced())
}

// RequireNoViolations runs all checks, and saves a history that fails one.
func RequireNoViolations(t *testing.T, recorded *history.History) {
	t.Helper()
	requireNoViolations(t, recorded, EnforcesTiming)
}

func requireNoViolations(t *testing.T, recorded *history.History, enforcesTiming bool) {
	t.Helper()
	verdict := trial.CheckHistory(recorded, enforcesTiming)
	var report strings.Builder
	verdict.PrintReport(&report)
	t.Log(report.String())
	if len(verdict.Violations) == 0 {
		return
	}
	directory, err := os.MkdirTemp("", "serafin-history-")
	require.NoError(t, err)
	path := filepath.Join(directory, "history.json.gz")
	require.NoError(t, recorded.Save(path))
	t.Fatalf("%s has %d violations", path, len(verdict.Violations))
}
