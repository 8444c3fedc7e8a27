package cleanup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/testcluster"
)

const (
	retryDelay    = 100 * time.Millisecond
	churnRowCount = 20
)

// recordedLoad sends requests through the history checker's recorder. It is safe for concurrent use.
type recordedLoad struct {
	t        *testing.T
	recorder *history.Recorder

	mutex sync.Mutex
	// longestWait is the longest time from a first attempt to a final answer, and slowestFailure that request's last 503.
	longestWait    time.Duration
	slowestFailure *history.Operation
}

// retryAttempts starts at site and alternates, until it has a final answer or the test's timeout has passed.
func (l *recordedLoad) retryAttempts(site string, attempt func(context.Context, history.Target) *history.Operation) *history.Operation {
	var failure *history.Operation
	for start := time.Now(); ; site = history.GetPeerSite(site) {
		operation := attempt(l.t.Context(), l.recorder.PickTarget(testcluster.Tenant, site))
		if !operation.IsRetryable() {
			l.recordWait(time.Since(start), failure)
			return operation
		}
		if failure = operation; time.Since(start) > testcluster.Timeout || !history.Sleep(l.t.Context(), retryDelay) {
			l.t.Errorf("no final answer after %s: %s", time.Since(start), operation)
			return operation
		}
	}
}

func (l *recordedLoad) recordWait(wait time.Duration, failure *history.Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if failure != nil && wait > l.longestWait {
		l.longestWait, l.slowestFailure = wait, failure
	}
}

// sendBulk returns the envelopes of the last attempt.
func (l *recordedLoad) sendBulk(site string, rows []*history.Request) (envelopeIDs []string) {
	var operations []*history.Operation
	l.retryAttempts(site, func(ctx context.Context, target history.Target) *history.Operation {
		operations = l.recorder.SendBulk(ctx, target, rows)
		return operations[max(slices.IndexFunc(operations, (*history.Operation).IsRetryable), 0)]
	})
	for _, operation := range operations {
		if operation.Result != nil {
			envelopeIDs = append(envelopeIDs, operation.EnvelopeID)
		}
	}
	return envelopeIDs
}

// waitForRow reports whether a list shows the envelope of row within the test's timeout.
func (l *recordedLoad) waitForRow(site string, row *history.Request) bool {
	for start := time.Now(); time.Since(start) < testcluster.Timeout && history.Sleep(l.t.Context(), retryDelay); {
		query := client.ListQuery{ExternalID: row.ID, Limit: 1}
		if len(l.recorder.ListEnvelopes(l.t.Context(), l.recorder.PickTarget(testcluster.Tenant, site), l.recorder.NewID(), query).Page.Items) > 0 {
			return true
		}
	}
	return false
}

func (l *recordedLoad) voidAndPurge(site, envelopeID string) {
	void := l.recorder.NewRequest(client.StepVoid)
	l.retryAttempts(site, func(ctx context.Context, target history.Target) *history.Operation {
		return l.recorder.SendWrite(ctx, target, envelopeID, void)
	})
	l.retryAttempts(site, func(ctx context.Context, target history.Target) *history.Operation {
		return l.recorder.PurgeEnvelope(ctx, target, envelopeID)
	})
}

// churnReferences takes the references of files from none to many and back.
func (l *recordedLoad) churnReferences(site string, files []history.File, delay time.Duration) {
	for _, file := range files {
		l.retryAttempts(site, func(ctx context.Context, target history.Target) *history.Operation {
			return l.recorder.UploadFile(ctx, target, file)
		})
	}
	time.Sleep(delay)
	var rows sync.WaitGroup
	defer rows.Wait()
	for _, envelopeID := range l.sendBulk(site, l.recorder.NewBulkRows(churnRowCount, workload.NewParties(1), files)) {
		rows.Go(func() {
			l.retryAttempts(site, func(ctx context.Context, target history.Target) *history.Operation {
				return l.recorder.ReadEnvelope(ctx, target, envelopeID, 0)
			})
			l.retryAttempts(site, func(ctx context.Context, target history.Target) *history.Operation {
				return l.recorder.DownloadFile(ctx, target, files[0].Hash, 0)
			})
			l.voidAndPurge(site, envelopeID)
		})
	}
}

// TestRecordedBulkSendsRacePurgesAndCleanup is the race of TestBulkSendsRacePurgesAndCleanup under the history
// checker, which reads every row and its files at both sites. It logs the request that waited longest.
func TestRecordedBulkSendsRacePurgesAndCleanup(t *testing.T) {
	const gracePeriod = time.Second
	f := startFixture(t, gracePeriod)
	recorder, err := history.NewRecorder(t.Context(), f.File, gracePeriod)
	require.NoError(t, err)
	t.Cleanup(recorder.Close)
	load, faults := &recordedLoad{t: t, recorder: recorder}, injector.New(f.Directory, recorder)
	documents, churned := []history.File{history.NewFile(4 << 10), history.NewFile(1<<20 + 1)}, []history.File{history.NewFile(4 << 10), history.NewFile(40 << 10)}
	create := recorder.NewRequest(client.StepCreate)
	create.Parties, create.Files, create.IsMultipart = workload.NewParties(1), documents, true
	holder := load.retryAttempts("a", func(ctx context.Context, target history.Target) *history.Operation {
		return recorder.SendWrite(ctx, target, "", create)
	})
	time.Sleep(gracePeriod)

	var isStopped atomic.Bool
	var tasks sync.WaitGroup
	stopLoad := func() {
		isStopped.Store(true)
		tasks.Wait()
	}
	t.Cleanup(stopLoad)
	var createdCount atomic.Int64
	for _, site := range history.Sites {
		rows := recorder.NewBulkRows(*rowCount, workload.NewParties(1), documents)
		tasks.Go(func() { createdCount.Add(int64(len(load.sendBulk(site, rows)))) })
		tasks.Go(func() {
			// From here on, only the rows keep the documents.
			if site == "a" && assert.True(t, load.waitForRow(site, rows[0])) {
				load.voidAndPurge(site, holder.EnvelopeID)
			}
		})
		tasks.Go(func() {
			// The longer delays let the grace period expire, so that the bulk send races the delete.
			for cycle := 0; !isStopped.Load(); cycle++ {
				load.churnReferences(site, churned, time.Duration(cycle%4)*400*time.Millisecond)
			}
		})
	}
	time.Sleep(100 * time.Millisecond)
	for _, commands := range [][2]string{{"cut a b", "heal"}, {"kill b", "start b"}} {
		require.NoError(t, faults.ApplyCommands(t.Context(), commands[0]))
		f.WaitForState("a", client.StateAlone)
		time.Sleep(time.Second)
		require.NoError(t, faults.ApplyCommands(t.Context(), commands[1]))
		t.Logf("the sites were in sync %s after %s", f.WaitUntilHealthy().Round(time.Millisecond), commands[1])
		f.waitForRounds()
	}
	stopLoad()
	t.Logf("the longest wait was %s, for %v", load.longestWait.Round(time.Millisecond), load.slowestFailure)
	require.EqualValues(t, len(history.Sites)**rowCount, createdCount.Load())
	f.waitForRounds()

	trial.AuditTogether(t.Context(), recorder, testcluster.Timeout)
	verdict := trial.CheckHistory(recorder.GetHistory(), false)
	var report strings.Builder
	verdict.PrintReport(&report)
	t.Log(report.String())
	require.Zero(t, len(verdict.Violations))
}
