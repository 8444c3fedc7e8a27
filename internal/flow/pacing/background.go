package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/clock"
)

// WorkWeight is the budget time that one unit of working time costs. Work that has the budget to itself runs
// 1/weight of the time, summed over its goroutines.
type WorkWeight float64

// The weights of the kinds of background work.
const (
	// WeightRepair is for work that restores or moves copies.
	WeightRepair WorkWeight = 0.5
	// WeightFetch is for work that fetches lost copies from the peer site, on the connections of live traffic.
	WeightFetch WorkWeight = 2
	// WeightMaintenance is for the scrub and for compaction, and WeightCompactionBacklog for compaction while further packs are due.
	WeightMaintenance       WorkWeight = 4
	WeightCompactionBacklog WorkWeight = 2
	// WeightVerification is for the reads of all copies that precede the removal of a node that is down.
	WeightVerification WorkWeight = 2
	// WeightArchive is for the batches of the archiver, of which a node runs one at a time.
	WeightArchive WorkWeight = 1
	// WeightAudit is for the audit of references, whose pages occupy all nodes of a site at once.
	WeightAudit WorkWeight = 16
)

const (
	// backgroundBurst is the budget time that an idle node saves up.
	backgroundBurst = 250 * time.Millisecond
	// maxWorkCost bounds the pause after work that has mostly waited for a timeout.
	maxWorkCost = 2 * time.Second
)

// BackgroundBudget is the token bucket that a node's background work shares. It gains one second of budget time per
// second, and work is charged for its elapsed time, so whatever slows requests down also lowers the rate of that work.
// It is safe for concurrent use. A nil BackgroundBudget delays nothing.
type BackgroundBudget struct {
	limiter *rate.Limiter
	// throttle charges a backlog by its size, because its elapsed time is mostly that of the link.
	throttle     *Throttle
	throttleTurn *semaphore.Weighted

	liveStepUnixNano atomic.Int64

	mutex sync.Mutex
	// owedListEndTime is when the reads of owed lists have been paid for.
	owedListEndTime time.Time
}

// NewBackgroundBudget returns a full bucket. One token is a microsecond. A nil throttle delays no backlog.
func NewBackgroundBudget(throttle *Throttle) *BackgroundBudget {
	return &BackgroundBudget{
		limiter:  rate.NewLimiter(rate.Every(time.Microsecond), int(backgroundBurst.Microseconds())),
		throttle: throttle, throttleTurn: semaphore.NewWeighted(1),
	}
}

// RunWork calls work, and if that succeeds, ChargeWork.
func (b *BackgroundBudget) RunWork(ctx context.Context, weight WorkWeight, work func() error) error {
	startTime := time.Now()
	if err := work(); err != nil {
		return err
	}
	return b.ChargeWork(ctx, weight, time.Since(startTime))
}

// ChargeWork returns once the bucket has paid for workDuration, or with the error of ctx. It pays in parts of at most
// backgroundBurst, between which other callers are served.
func (b *BackgroundBudget) ChargeWork(ctx context.Context, weight WorkWeight, workDuration time.Duration) error {
	if b == nil {
		return ctx.Err()
	}
	for cost := getCost(weight, workDuration); cost > 0; cost -= backgroundBurst {
		if err := clock.Sleep(ctx, b.reserveCost(cost)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ReserveWork is ChargeWork for a caller that cannot block. It returns the pause before that caller's next work. b must not be nil.
func (b *BackgroundBudget) ReserveWork(weight WorkWeight, workDuration time.Duration) (pause time.Duration) {
	for cost := getCost(weight, workDuration); cost > 0; cost -= backgroundBurst {
		pause = b.reserveCost(cost)
	}
	return pause
}

func getCost(weight WorkWeight, workDuration time.Duration) time.Duration {
	return min(time.Duration(float64(workDuration)*float64(weight)), maxWorkCost)
}

// reserveCost takes at most backgroundBurst of cost, and returns the time until the bucket has it.
func (b *BackgroundBudget) reserveCost(cost time.Duration) time.Duration {
	return b.limiter.ReserveN(time.Now(), int(min(cost, backgroundBurst).Microseconds())).Delay()
}
