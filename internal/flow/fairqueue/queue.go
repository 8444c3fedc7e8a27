// Package fairqueue shares a capacity among tenants.
package fairqueue

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

// Queue is a weighted semaphore that serves the waiting tenants in turn. The zero value admits one holder at a time.
type Queue struct {
	mutex              sync.Mutex
	capacity, usedCost int
	// waitingTenants holds the keys of waiters, in the order in which they are served.
	waitingTenants []ids.Tenant
	waiters        map[ids.Tenant][]*queueWaiter
}

type queueWaiter struct {
	cost     int
	admitted chan struct{}
}

func (q *Queue) SetCapacity(capacity int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.capacity = capacity
	q.admitWaitersLocked()
}

// AcquireCost waits until cost fits, or nothing else is held. The cost is released by the returned function or after
// maxHoldTime, so that calls to an unavailable shard do not block the others.
func (q *Queue) AcquireCost(ctx context.Context, tenant ids.Tenant, cost int, maxHoldTime time.Duration) (releaseCost func(), err error) {
	waiter := &queueWaiter{cost: cost, admitted: make(chan struct{})}
	q.addWaiter(tenant, waiter)
	removeWaiter := sync.OnceFunc(func() { q.removeWaiter(waiter) })
	select {
	case <-waiter.admitted:
	case <-ctx.Done():
		removeWaiter()
		return nil, context.Cause(ctx)
	}
	timer := time.AfterFunc(maxHoldTime, removeWaiter)
	return func() {
		timer.Stop()
		removeWaiter()
	}, nil
}

func (q *Queue) addWaiter(tenant ids.Tenant, waiter *queueWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters == nil {
		q.waiters = map[ids.Tenant][]*queueWaiter{}
	}
	if q.waiters[tenant] == nil {
		q.waitingTenants = append(q.waitingTenants, tenant)
	}
	q.waiters[tenant] = append(q.waiters[tenant], waiter)
	q.admitWaitersLocked()
}

// removeWaiter takes a waiter that is queued or admitted.
func (q *Queue) removeWaiter(waiter *queueWaiter) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-waiter.admitted:
		q.usedCost -= waiter.cost
	default:
		waiter.cost = 0 // It leaves the queue at its turn.
	}
	q.admitWaitersLocked()
}

func (q *Queue) admitWaitersLocked() {
	for len(q.waitingTenants) > 0 {
		tenant := q.waitingTenants[0]
		next, rest := q.waiters[tenant][0], q.waiters[tenant][1:]
		if q.usedCost > 0 && q.usedCost+next.cost > q.capacity {
			return
		}
		q.usedCost += next.cost
		close(next.admitted)
		q.waitingTenants = slices.Delete(q.waitingTenants, 0, 1)
		if delete(q.waiters, tenant); len(rest) > 0 {
			q.waiters[tenant], q.waitingTenants = rest, append(q.waitingTenants, tenant)
		}
	}
}
