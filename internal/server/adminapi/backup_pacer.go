package adminapi

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/server/api"
)

const (
	// maxBackupRequestCount bounds the buffers of a node, because operators pass no admission control.
	maxBackupRequestCount = 256
	// maxPacingDelay keeps a response within the client's timeout.
	maxPacingDelay = 5 * time.Second
	// A read that takes longer than these has waited for the other site, an archive or its client, which costs the node nothing.
	maxRequestCharge, maxByteCharge = 2 * time.Millisecond, 10 * time.Nanosecond
	// Only the reads of changes must keep up with the signers.
	comparisonWeight pacing.WorkWeight = 2
)

// BackupPacer slows backups and restores down while the node has live traffic. It is safe for concurrent use.
type BackupPacer struct {
	background *pacing.BackgroundBudget
	// comparisons is a further budget, so that the queue of a comparison's reads delays no repair.
	comparisons  *pacing.BackgroundBudget
	requestSlots *semaphore.Weighted
}

// NewBackupPacer returns a pacer that charges requests to background.
func NewBackupPacer(background *pacing.BackgroundBudget) *BackupPacer {
	return &BackupPacer{background: background, comparisons: pacing.NewBackgroundBudget(nil), requestSlots: semaphore.NewWeighted(maxBackupRequestCount)}
}

func (p *BackupPacer) limitRequests(handle api.Handler) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if !p.requestSlots.TryAcquire(1) {
			return problem.Errorf(problem.Overloaded, "this node has %d requests of backups and restores in progress", maxBackupRequestCount)
		}
		defer p.requestSlots.Release(1)
		return handle(writer, request)
	}
}

type countingWriter struct {
	http.ResponseWriter
	byteCount int
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	return w.ResponseWriter.Write(data)
}

// paceRead charges the elapsed time of handle, and delays the end of the response.
func (p *BackupPacer) paceRead(handle api.Handler) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		startTime, counter := time.Now(), &countingWriter{ResponseWriter: writer}
		err := handle(counter, request)
		if err == nil {
			p.waitForBudget(request.Context(), func(ctx context.Context) error {
				charge := min(time.Since(startTime), maxRequestCharge+time.Duration(counter.byteCount)*maxByteCharge)
				if request.Header.Get(backupapi.ComparisonHeader) != "" {
					_ = p.comparisons.ChargeWork(ctx, comparisonWeight, charge) // The next call returns the error of ctx.
				}
				return p.background.ChargeWork(ctx, pacing.WeightRepair, charge)
			})
		}
		return err
	}
}

// paceUpload charges an upload by its size, because its elapsed time is mostly that of the link.
func (p *BackupPacer) paceUpload(ctx context.Context, size int64) {
	p.waitForBudget(ctx, func(ctx context.Context) error {
		return p.background.WaitForBytes(ctx, int(size)+pacing.BytesPerFileCost)
	})
}

func (p *BackupPacer) waitForBudget(ctx context.Context, wait func(context.Context) error) {
	if p.background.HasLiveSteps() {
		ctx, cancel := context.WithTimeout(ctx, maxPacingDelay)
		defer cancel()
		_ = watchdog.RunUntimed(ctx, func() error { return wait(ctx) }) // The request has succeeded either way.
	}
}
