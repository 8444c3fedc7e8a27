package auditlog

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"serafin.example/store/internal/domain/storeapi"
)

// A node records RefusalBurst refusals of a token, and then one per refusalInterval.
const (
	RefusalBurst    = 20
	refusalInterval = 10 * time.Minute
)

// RecordRefusal records a request that has had no effect, unless the token has exceeded its rate or the shard is unavailable.
func (l *Log) RecordRefusal(ctx context.Context, record Record) {
	omittedCount, isAdmitted := l.refusals.admitRefusal(record.TokenID)
	if !isAdmitted {
		return
	}
	record = l.completeRecord(record)
	record.Outcome, record.OmittedRefusalCount = Refused, omittedCount
	l.tryWrite(ctx, func(ctx context.Context) (storeapi.Receipt, error) { return l.writeRecord(ctx, record) })
}

type refusalLimiter struct {
	mutex   sync.Mutex
	budgets *simplelru.LRU[string, *refusalBudget]
}

type refusalBudget struct {
	limiter      *rate.Limiter
	omittedCount int
}

func newRefusalLimiter() *refusalLimiter {
	budgets, _ := simplelru.NewLRU[string, *refusalBudget](cacheCapacity, nil) // Fails only for a capacity below 1.
	return &refusalLimiter{budgets: budgets}
}

func (r *refusalLimiter) admitRefusal(tokenID string) (omittedCount int, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	budget, isKnown := r.budgets.Get(tokenID)
	if !isKnown {
		budget = &refusalBudget{limiter: rate.NewLimiter(rate.Every(refusalInterval), RefusalBurst)}
		r.budgets.Add(tokenID, budget)
	}
	if !budget.limiter.Allow() {
		budget.omittedCount++
		return 0, false
	}
	omittedCount, budget.omittedCount = budget.omittedCount, 0
	return omittedCount, true
}
