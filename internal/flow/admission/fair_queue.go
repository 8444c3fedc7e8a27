package admission

import (
	"container/list"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// A tenant is light, and skips the queue, if its recent usage is below 1/lightUsageDivisor of the highest.
	lightUsageDivisor = 5
	// Below 1/shareUsageDivisor of the highest offered cost, a tenant is not the cause of an overload.
	shareUsageDivisor = 1.25
)

// The lanes of a tenant, in the order in which they are served.
const (
	laneSteps = iota
	laneUploads
	laneOthers
	laneCount
)

func getLane(class Class) int {
	switch class {
	case ClassReplica, ClassStep:
		return laneSteps
	case ClassUpload, ClassCreate:
		return laneUploads
	default:
		return laneOthers
	}
}

// waiter is a request for a Permit.
type waiter struct {
	tenant      *tenantQueue
	lane        int
	cost        int64
	arrivalTime time.Time
	// element is nil once the waiter has left the queue.
	element *list.Element
	// decided is closed at the grant, or after isRefused is set.
	decided              chan struct{}
	mayRefuse, isRefused bool
}

type tenantQueue struct {
	// usage is the granted cost and offeredCost the requested one, with exponential decay.
	usage, offeredCost float64
	lanes              [laneCount]list.List
	queuedCost         [laneCount]int64
}

// fairQueue serves the tenant with the lowest recent usage first. It reads no clock and has no lock.
type fairQueue struct {
	tenants map[ids.Tenant]*tenantQueue
	// waiting holds the tenants that have a waiter.
	waiting                          map[*tenantQueue]struct{}
	highestUsage, highestOfferedCost float64
	waiterCount                      int
	queuedCost                       int64
}

func newFairQueue() fairQueue {
	return fairQueue{tenants: map[ids.Tenant]*tenantQueue{}, waiting: map[*tenantQueue]struct{}{}}
}

func (q *fairQueue) getTenant(id ids.Tenant) *tenantQueue {
	tenant := q.tenants[id]
	if tenant == nil {
		tenant = &tenantQueue{}
		q.tenants[id] = tenant
	}
	return tenant
}

func (q *fairQueue) addUsage(tenant *tenantQueue, cost int64) {
	tenant.usage += float64(cost)
	q.highestUsage = max(q.highestUsage, tenant.usage)
}

func (q *fairQueue) addOfferedCost(tenant *tenantQueue, cost int64) {
	tenant.offeredCost += float64(cost)
	q.highestOfferedCost = max(q.highestOfferedCost, tenant.offeredCost)
}

func (q *fairQueue) isBelowHighest(tenant *tenantQueue, divisor float64) bool {
	return tenant.usage*divisor < q.highestUsage
}

// isWithinShare reports whether tenant offers less than another one is granted. Its own usage is misleading while a backlog is served.
func (q *fairQueue) isWithinShare(tenant *tenantQueue) bool {
	return tenant.offeredCost*shareUsageDivisor < q.highestOfferedCost && tenant.offeredCost < q.highestUsage
}

// decayUsage also removes the tenants that have been idle for long.
func (q *fairQueue) decayUsage(factor float64) {
	q.highestUsage *= factor
	q.highestOfferedCost *= factor
	for id, tenant := range q.tenants {
		tenant.usage *= factor
		tenant.offeredCost *= factor
		if _, isWaiting := q.waiting[tenant]; !isWaiting && tenant.usage < 1 {
			delete(q.tenants, id)
		}
	}
}

func (q *fairQueue) addWaiter(w *waiter) {
	w.element = w.tenant.lanes[w.lane].PushBack(w)
	w.tenant.queuedCost[w.lane] += w.cost
	q.waiting[w.tenant] = struct{}{}
	q.waiterCount, q.queuedCost = q.waiterCount+1, q.queuedCost+w.cost
}

func (q *fairQueue) removeWaiter(w *waiter) {
	w.tenant.lanes[w.lane].Remove(w.element)
	w.element = nil
	w.tenant.queuedCost[w.lane] -= w.cost
	q.waiterCount, q.queuedCost = q.waiterCount-1, q.queuedCost-w.cost
	if w.tenant.getFirstWaiter() == nil {
		delete(q.waiting, w.tenant)
	}
}

func (t *tenantQueue) getFirstWaiter() *waiter {
	for lane := range t.lanes {
		if first := t.lanes[lane].Front(); first != nil {
			return first.Value.(*waiter)
		}
	}
	return nil
}

// getNextWaiter requires a waiter.
func (q *fairQueue) getNextWaiter() *waiter {
	var best *tenantQueue
	for tenant := range q.waiting {
		if best == nil || tenant.usage < best.usage {
			best = tenant
		}
	}
	return best.getFirstWaiter()
}

// getSuccessorToServe returns the first waiter behind w that continues admitted work, or else the newest of its lane.
func (w *waiter) getSuccessorToServe() *waiter {
	element := w.element
	for element.Value.(*waiter).mayRefuse && element.Next() != nil {
		element = element.Next()
	}
	return element.Value.(*waiter)
}

// wouldBeLongest reports whether no other tenant has queued more in the lane of w.
func (q *fairQueue) wouldBeLongest(w *waiter) bool {
	for tenant := range q.waiting {
		if tenant.queuedCost[w.lane] > w.tenant.queuedCost[w.lane]+w.cost {
			return false
		}
	}
	return true
}

// measureAhead estimates the waiters of its lane that would precede w, given that tenants are served equally.
func (q *fairQueue) measureAhead(w *waiter) (count int, cost int64) {
	for tenant := range q.waiting {
		count += min(tenant.lanes[w.lane].Len(), w.tenant.lanes[w.lane].Len()+1)
		cost += min(tenant.queuedCost[w.lane], w.tenant.queuedCost[w.lane]+w.cost)
	}
	return count, cost
}

// getOldestAge returns the longest current wait in the lane that w would join.
func (w *waiter) getOldestAge() time.Duration {
	if first := w.tenant.lanes[w.lane].Front(); first != nil {
		return w.arrivalTime.Sub(first.Value.(*waiter).arrivalTime)
	}
	return 0
}

// listRefusableWaiters returns the new requests of the heaviest tenants that arrived before cutoffTime.
func (q *fairQueue) listRefusableWaiters(cutoffTime time.Time) (waiters []*waiter) {
	for tenant := range q.waiting {
		// While a light tenant's backlog is served first, its usage is briefly the highest.
		if q.isWithinShare(tenant) || tenant.offeredCost*lightUsageDivisor < q.highestOfferedCost {
			continue
		}
		for lane := range tenant.lanes {
			for element := tenant.lanes[lane].Front(); element != nil; element = element.Next() {
				if w := element.Value.(*waiter); w.mayRefuse && w.arrivalTime.Before(cutoffTime) {
					waiters = append(waiters, w)
				}
			}
		}
	}
	return waiters
}
