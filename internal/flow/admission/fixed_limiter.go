package admission

import (
	"sync"
	"time"
)

const (
	// maxPageCost admits two pages of 1,000 rows, or about 20 of 100.
	maxPageCost      = 2500 * RowCost
	maxPageCallCount = 24
)

// newFixedLimiter returns a Limiter whose limit only SetLimit changes, and which no tenant or class may exceed.
func newFixedLimiter(limit int64) *Limiter {
	limiter := newLimiter(CauseProcessing, "the leaders of the shards")
	limiter.isFixed, limiter.limit = true, limit
	return limiter
}

// SetLimit is for Controller.BulkRows.
func (l *Limiter) SetLimit(limit int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit = limit
	l.grantWaitersLocked()
}

func (c *Controller) listFixedLimiters() []*Limiter {
	return []*Limiter{c.Pages, c.PageCalls, c.BulkRows}
}

func (c *Controller) endFixedIntervals() (isActive bool) {
	for _, limiter := range c.listFixedLimiters() {
		isActive = limiter.endInterval(func(intervalUsage) int64 { return limiter.limit }) || isActive
	}
	return isActive
}

// ReleaseWithin releases p at the call of the result or after timeout, so that work for an unavailable shard does not block the rest.
func (p *Permit) ReleaseWithin(timeout time.Duration) (releasePermit func()) {
	releaseOnce := sync.OnceFunc(p.Release)
	timer := time.AfterFunc(timeout, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}
