package coordinator

import (
	"context"
	"sync"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/timing"
)

const (
	// maxBatchHoldTime is how long a batch counts against the window.
	maxBatchHoldTime = 500 * time.Millisecond
	// minLinkWait separates the batches that have waited for the peer site from the others.
	minLinkWait = 2 * time.Millisecond
)

// bulkScheduler shares one bulkWindow among a node's bulk sends, by tenant. The zero value is ready for use.
type bulkScheduler struct {
	queue  fairQueue
	mutex  sync.Mutex
	window bulkWindow
}

// batchPermit allows one call of runBatch.
type batchPermit struct {
	scheduler   *bulkScheduler
	cost        int
	releaseCost func()
}

func (s *bulkScheduler) updateWindow(update func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(time.Now())
	s.queue.setCapacity(s.window.getSize())
}

func (s *bulkScheduler) recordSigners() {
	s.updateWindow(func(now time.Time) { s.window.signerTime = now })
}

// waitForPermit fails with the cause of ctx.
func (s *bulkScheduler) waitForPermit(ctx context.Context, tenant ids.Tenant, cost int) (batchPermit, error) {
	releaseCost, err := s.queue.acquireCost(ctx, tenant, cost, maxBatchHoldTime)
	if err != nil {
		return batchPermit{}, err
	}
	var delay time.Duration
	s.updateWindow(func(now time.Time) { delay = s.window.reserveStart(now, cost) })
	if ctxtime.Sleep(ctx, delay) != nil {
		releaseCost()
		return batchPermit{}, context.Cause(ctx)
	}
	return batchPermit{s, cost, releaseCost}, nil
}

func (p batchPermit) runBatch(ctx context.Context, submit func(context.Context)) {
	defer p.releaseCost()
	recorder, startTime := timing.NewRecorder(ctx), time.Now()
	submit(recorder)
	stages := recorder.GetBreakdown(time.Since(startTime))
	if ctx.Err() == nil {
		p.scheduler.updateWindow(func(now time.Time) {
			p.scheduler.window.recordLatency(now, p.cost, stages.Total, stages.Durations[timing.StageConfirmation] >= minLinkWait)
		})
	}
}
