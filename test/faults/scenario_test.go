// Package faults runs fault scenarios on process clusters. Each runs under the workload of
// `serafin check`, and ends with its audit and all its checks.
package faults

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
	"serafin.example/store/internal/history"
	"serafin.example/store/internal/history/injector"
	"serafin.example/store/internal/history/trial"
	"serafin.example/store/internal/history/workload"
	"serafin.example/store/test/testcluster"
)

const (
	// progressCount is the number of acknowledged actions that shows that a site is signing.
	progressCount                = 10
	tasksPerCore, maxTasksPerSec = 30, 150
)

// enforcesTiming makes a missed time limit fail a test. It needs a machine with idle cores.
var enforcesTiming = os.Getenv("SERAFIN_TEST_TIMING") != ""

func TestMain(m *testing.M) { testcluster.Main(m) }

// scenario is a cluster under recorded load.
type scenario struct {
	*testcluster.Cluster
	t        *testing.T
	recorder *history.Recorder
	injector *injector.Injector
	// stopLoad waits for the requests in flight.
	stopLoad func()
}

func getWorkloadOptions() workload.Options {
	return workload.Options{Rate: float64(min(tasksPerCore*runtime.NumCPU(), maxTasksPerSec)), Seed: 1}
}

// startScenario returns once both sites are signing.
func startScenario(t *testing.T, adjustments ...func(*testcluster.Options)) *scenario {
	t.Parallel()
	options := trial.NewClusterOptions()
	for _, adjust := range adjustments {
		adjust(&options)
	}
	s := &scenario{Cluster: testcluster.Start(t, options), t: t}
	var err error
	s.recorder, err = history.NewRecorder(t.Context(), s.File, options.FileGracePeriod)
	require.NoError(t, err)
	t.Cleanup(s.recorder.Close)
	s.injector = injector.New(s.Directory, s.recorder)
	s.startLoad()
	s.waitForActions(client.TwoSite, "a", "b")
	return s
}

func (s *scenario) startLoad() {
	s.stopLoad = s.runInBackground(func(ctx context.Context) { workload.Run(ctx, s.recorder, getWorkloadOptions()) })
}

func withBandwidthMbit(bandwidth int) func(*testcluster.Options) {
	return func(options *testcluster.Options) { options.WANBandwidthMbit = bandwidth }
}

// withoutCleanup keeps unreferenced files for the whole test.
func withoutCleanup(options *testcluster.Options) { options.FileGracePeriod = time.Hour }

// runInBackground returns a function that cancels run and waits for it. The end of the test does the same.
func (s *scenario) runInBackground(run func(context.Context)) (stop func()) {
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

func (s *scenario) injectFaults(commands ...string) {
	s.t.Helper()
	require.NoError(s.t, s.injector.ApplyCommands(s.t.Context(), commands...))
}

// recordFault records a fault that the test causes itself, and returns the function that ends it.
func (s *scenario) recordFault(kind history.FaultKind, target string) (end func()) {
	s.recorder.AddFault(history.Fault{Kind: kind, Target: target, Interval: history.Interval{Start: s.recorder.GetTime(), End: history.Forever}})
	return func() {
		s.recorder.EndFaults(s.recorder.GetTime(), func(fault history.Fault) bool { return fault.Kind == kind && fault.Target == target })
	}
}

// listOperations returns the operations that started after startTime and that isIncluded accepts.
func (s *scenario) listOperations(startTime time.Duration, isIncluded func(*history.Operation) bool) (operations []*history.Operation) {
	for _, operation := range s.recorder.GetHistory().Operations {
		if operation.Start > startTime && isIncluded(operation) {
			operations = append(operations, operation)
		}
	}
	return operations
}

// waitForActions waits until each of sites has acknowledged further actions of the workload with durability.
func (s *scenario) waitForActions(durability client.Durability, sites ...string) {
	s.t.Helper()
	startTime := s.recorder.GetTime()
	for _, site := range sites {
		s.WaitUntil(fmt.Sprintf("site %s acknowledges %s actions", site, durability), func() error {
			actions := s.listOperations(startTime, func(operation *history.Operation) bool {
				return operation.Kind == history.Action && operation.Site == site && operation.Durability == durability
			})
			if len(actions) < progressCount {
				return fmt.Errorf("%d of %d", len(actions), progressCount)
			}
			return nil
		})
	}
}

func (s *scenario) waitForRecovery() {
	s.t.Helper()
	s.t.Logf("both sites were repaired and in sync after %s", s.WaitUntilHealthy().Round(time.Millisecond))
}

// reportTiming logs a measured time, and compares it with limit if time limits are enforced.
func (s *scenario) reportTiming(name string, measured, limit time.Duration) {
	s.t.Helper()
	s.t.Logf("%s: %s (limit %s)", name, measured.Round(time.Millisecond), limit)
	if enforcesTiming && measured > limit {
		s.t.Errorf("%s exceeds the limit", name)
	}
}

// reportFailures logs the requests since startTime that needed a retry. They are errors if time limits are enforced.
func (s *scenario) reportFailures(startTime time.Duration) {
	s.t.Helper()
	failures := s.listOperations(startTime, func(operation *history.Operation) bool { return operation.IsRetryable() && operation.MinVersion == 0 })
	if len(failures) == 0 {
		return
	}
	s.t.Logf("%d requests failed, first %s", len(failures), failures[0])
	if enforcesTiming {
		s.t.Fail()
	}
}

// startSigner creates and signs envelopes with the retrying client, starting at alternating sites. The
// returned function stops it, requires that no call has failed, and returns the longest call.
func (s *scenario) startSigner() (stop func() time.Duration) {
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
		ctx, document := context.Background(), history.NewFile(smallFileSize).GetContent()
		var created client.Receipt
		_ = timeCall(func() (err error) {
			created, err = creator.CreateEnvelope(ctx, client.CreateRequest{Parties: workload.NewParties(1), Documents: []client.File{client.NewFile("document", document)}})
			return err
		}) && timeCall(func() error {
			_, err := signer.ApplyAction(ctx, created.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
			return err
		})
	}
	stopLoop := s.runInBackground(func(ctx context.Context) {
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

// auditSite stops the load and audits one site in the cluster's present state.
func (s *scenario) auditSite(site string) {
	s.t.Helper()
	s.stopLoad()
	workload.Audit(s.t.Context(), s.recorder, testcluster.Timeout, site)
	requireNoViolations(s.t, s.recorder.GetHistory())
}

// finishScenario requires that both sites sign again, that they converge, and that the history has no violation.
func (s *scenario) finishScenario() {
	s.t.Helper()
	s.waitForRecovery()
	s.viewEnvelope("b", s.createEnvelope("a"))
	s.viewEnvelope("a", s.createEnvelope("b"))
	s.stopLoad()
	trial.AuditTogether(s.t.Context(), s.recorder, testcluster.Timeout)
	requireNoViolations(s.t, s.recorder.GetHistory())
}

func requireNoViolations(t *testing.T, recorded *history.History) {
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
