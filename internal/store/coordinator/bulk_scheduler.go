package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/records/shard"
)

// maxBatchHoldTime is how long a batch counts against the window.
const maxBatchHoldTime = 500 * time.Millisecond

// bulkScheduler shares one bulkWindow among a node's bulk sends, by tenant.
type bulkScheduler struct {
	limiter *admission.Limiter
	mutex   sync.Mutex
	window  bulkWindow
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
	s.limiter.SetLimit(int64(s.window.getSize()))
}

func (s *bulkScheduler) recordSigners() {
	s.updateWindow(func(now time.Time) { s.window.signerTime = now })
}

// waitForPermit fails with the cause of ctx.
func (s *bulkScheduler) waitForPermit(ctx context.Context, tenant ids.Tenant, cost int) (batchPermit, error) {
	permit, err := s.limiter.WaitForPermit(ctx, admission.Account{Tenant: tenant, Class: admission.ClassBulk}, int64(cost))
	if err != nil {
		return batchPermit{}, context.Cause(ctx)
	}
	releaseCost := permit.ReleaseWithin(maxBatchHoldTime)
	var delay time.Duration
	s.updateWindow(func(now time.Time) { delay = s.window.reserveStart(now, cost) })
	if clock.Sleep(ctx, delay) != nil {
		releaseCost()
		return batchPermit{}, context.Cause(ctx)
	}
	return batchPermit{s, cost, releaseCost}, nil
}

func (p batchPermit) runBatch(ctx context.Context, submit func() ([]*shard.Result, error)) ([]*shard.Result, error) {
	defer p.releaseCost()
	startTime := time.Now()
	results, err := submit()
	if ctx.Err() == nil {
		hasCrossedLink := slices.ContainsFunc(results, (*shard.Result).GetHasCrossedLink)
		p.scheduler.updateWindow(func(now time.Time) { p.scheduler.window.recordLatency(now, p.cost, now.Sub(startTime), hasCrossedLink) })
	}
	return results, err
}
