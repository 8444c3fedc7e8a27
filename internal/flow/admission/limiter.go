package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
)

const (
	// maxBurstWait is the wait in a tenant's queue from which its further requests are refused without overload.
	maxBurstWait = 2 * time.Second
	// maxOverloadAge replaces it during overload, for when the expected wait was too low.
	maxOverloadAge = 250 * time.Millisecond
	// maxBacklogAge is the wait after which refuseBacklog refuses a queued request.
	maxBacklogAge = 120 * time.Millisecond
	// maxLinkBacklogAge replaces it on the link, whose queue pauses for calibrationDuration.
	maxLinkBacklogAge = maxOverloadAge + calibrationDuration
	// maxDelayedWait is the wait from which, during a scheduling delay, newer requests go first, since they can still finish in time.
	maxDelayedWait = 1500 * time.Millisecond
	// waitTimeout leaves time for the request before its 503 is due. It includes the request's earlier waits.
	waitTimeout = 3 * time.Second
	// minQueueLength keeps the resource busy between random arrivals.
	minQueueLength = 3
	// decayFactor per updateInterval gives a time constant of about a second.
	decayFactor = 0.9
	// lightLimitFactor is the multiple of the limit up to which light tenants do not wait.
	lightLimitFactor = 2
	// The two limits that are no cost.
	noLimit     = 0
	pausedLimit = -1
)

// maxOverloadWaits is the expected wait from which a request is refused during overload.
var maxOverloadWaits = [classCount]time.Duration{
	ClassStep: 100 * time.Millisecond, ClassUpload: 80 * time.Millisecond, ClassDownload: 80 * time.Millisecond,
	ClassCreate: 20 * time.Millisecond, ClassBulk: 15 * time.Millisecond,
}

// Limiter bounds the cost in progress on one resource, so that the queue forms here, where it is fair and
// delays nothing else. It is safe for concurrent use.
type Limiter struct {
	cause        problem.Reason
	resourceName string
	// minRefusalDemand is the cost in progress and in the queue below which nothing is refused.
	minRefusalDemand int64
	isFixed          bool
	// onUse precedes each request.
	onUse func()
	neighborExchange
	// hasSchedulingDelay is true while a request that starts after a long wait would only use the cores and then time out.
	hasSchedulingDelay atomic.Bool
	// isDisplaced becomes that of the next queueSample.
	isDisplaced atomic.Bool

	mutex       sync.Mutex
	limit, used int64
	usedByLane  [laneCount]int64
	queue       fairQueue
	overload    overloadDetector
	interval    intervalUsage
	// costPerSecond is the smoothed rate of releases.
	costPerSecond [laneCount]float64
}

// intervalUsage describes a Limiter during one updateInterval.
type intervalUsage struct {
	releasedCost [laneCount]int64
	// costPerSecond is smoothed over about a second.
	costPerSecond                         float64
	peakUsed, demand                      int64
	hasQueued, hasRefused, hasLightTenant bool
	isOverloaded                          bool
}

func (u *intervalUsage) getReleasedCost() int64 {
	return u.releasedCost[laneSteps] + u.releasedCost[laneUploads] + u.releasedCost[laneOthers]
}

func newLimiter(cause problem.Reason, resourceName string) *Limiter {
	return &Limiter{cause: cause, resourceName: resourceName, queue: newFairQueue()}
}

// Permit is cost in progress. The zero value holds nothing.
type Permit struct {
	limiter *Limiter
	lane    int
	cost    int64
}

// AcquirePermit waits for its turn, or returns an error with code Overloaded at once if that would take too long.
// During a scheduling delay, a wait of waitTimeout can end with context.DeadlineExceeded.
func (l *Limiter) AcquirePermit(ctx context.Context, account Account, cost int64) (Permit, error) {
	w, err := l.enqueueRequest(account, cost, true, time.Now)
	if w != nil {
		waitCtx, cancel := context.WithTimeout(ctx, waitTimeout-watchdog.GetUsedTime(ctx))
		defer cancel()
		if err = l.waitForGrant(waitCtx, w); err != nil && ctx.Err() == nil && !w.isRefused {
			if state := l.getState(); state.Used+state.Queued >= l.minRefusalDemand {
				err = l.newRefusal()
			} else if !l.hasSchedulingDelay.Load() {
				return l.takePermit(account, cost), nil
			}
		}
	}
	return l.newPermit(account, cost, err)
}

// WaitForPermit is AcquirePermit for a further part of admitted work. Its error is that of ctx.
func (l *Limiter) WaitForPermit(ctx context.Context, account Account, cost int64) (Permit, error) {
	w, err := l.enqueueRequest(account, cost, false, time.Now)
	if w != nil {
		err = l.waitForGrant(ctx, w)
	}
	return l.newPermit(account, cost, err)
}

// takePermit accounts for work that has already begun.
func (l *Limiter) takePermit(account Account, cost int64) Permit {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addUsedLocked(getLane(account.Class), cost)
	return Permit{l, getLane(account.Class), cost}
}

func (l *Limiter) newPermit(account Account, cost int64, err error) (Permit, error) {
	if err != nil {
		return Permit{}, err
	}
	return Permit{l, getLane(account.Class), cost}, nil
}

func (l *Limiter) newRefusal() error {
	return newRefusal(l.cause, "requests arrive faster than %s can take them", l.resourceName)
}

// enqueueRequest returns no waiter if it has granted or refused the request.
func (l *Limiter) enqueueRequest(account Account, cost int64, mayRefuse bool, readClock func() time.Time) (*waiter, error) {
	l.onUse()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tenant, lane := l.queue.getTenant(account.Tenant), getLane(account.Class)
	l.queue.addOfferedCost(tenant, cost)
	isLight := l.queue.isBelowHighest(tenant, lightUsageDivisor)
	l.interval.hasLightTenant = l.interval.hasLightTenant || isLight
	if l.queue.waiterCount == 0 && l.hasRoomLocked(lane, cost) || l.maySkipQueueLocked(lane, isLight) {
		l.grantLocked(tenant, lane, cost)
		return nil, nil
	}
	w := &waiter{tenant: tenant, lane: lane, cost: cost, arrivalTime: readClock(), mayRefuse: mayRefuse}
	if mayRefuse && l.used+l.queue.queuedCost >= l.minRefusalDemand && l.mustRefuseLocked(w, account.Class) {
		l.interval.hasRefused = true
		return nil, l.newRefusal()
	}
	w.decided, l.interval.hasQueued = make(chan struct{}), true
	l.queue.addWaiter(w)
	l.grantWaitersLocked()
	return w, nil
}

func (l *Limiter) mustRefuseLocked(w *waiter, class Class) bool {
	if l.queue.isWithinShare(w.tenant) || !l.overload.isOverloaded() {
		return w.getOldestAge() > maxBurstWait
	}
	count, cost := l.queue.measureAhead(w)
	minCount := minQueueLength
	if class < ClassCreate {
		minCount++
	}
	isLong := count >= minCount && float64(cost) > l.costPerSecond[w.lane]*maxOverloadWaits[class].Seconds()
	return (isLong || w.getOldestAge() > maxOverloadAge) && l.queue.wouldBeLongest(w)
}

// maySkipQueueLocked keeps light tenants and small work from waiting for large files in progress.
func (l *Limiter) maySkipQueueLocked(lane int, isLight bool) bool {
	if l.isFixed {
		return false
	}
	return isLight && l.used < lightLimitFactor*max(l.limit, MaxPermitBytes) || lane != laneUploads && l.usedByLane[lane] < max(l.limit/4, minLinkLimit)
}

func (l *Limiter) hasRoomLocked(lane int, cost int64) bool {
	if l.isFixed {
		return l.used == 0 || l.used+cost <= l.limit
	}
	return l.limit == noLimit || l.limit != pausedLimit && l.usedByLane[lane] == 0 || l.used+cost/2 <= l.limit
}

func (l *Limiter) addUsedLocked(lane int, cost int64) {
	l.used += cost
	l.usedByLane[lane] += cost
	l.interval.peakUsed = max(l.interval.peakUsed, l.used)
}

func (l *Limiter) grantLocked(tenant *tenantQueue, lane int, cost int64) {
	l.addUsedLocked(lane, cost)
	l.queue.addUsage(tenant, cost)
}

func (l *Limiter) grantWaitersLocked() {
	for l.queue.waiterCount > 0 {
		w := l.queue.getNextWaiter()
		if l.hasSchedulingDelay.Load() && w.mayRefuse && time.Since(w.arrivalTime) > maxDelayedWait {
			w = w.getSuccessorToServe()
		}
		if !l.hasRoomLocked(w.lane, w.cost) && !l.maySkipQueueLocked(w.lane, false) {
			return
		}
		l.queue.removeWaiter(w)
		l.grantLocked(w.tenant, w.lane, w.cost)
		close(w.decided)
	}
}

func (l *Limiter) waitForGrant(ctx context.Context, w *waiter) error {
	select {
	case <-w.decided:
	case <-ctx.Done():
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if w.isRefused {
		return l.newRefusal()
	}
	if w.element == nil {
		return nil
	}
	l.queue.removeWaiter(w)
	l.grantWaitersLocked()
	return ctx.Err()
}

// refuseBacklog removes the queue that formed before the overload was detected, or before the capacity fell.
func (l *Limiter) refuseBacklog(cutoffTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.overload.isOverloaded() {
		return
	}
	defer l.grantWaitersLocked()
	for _, w := range l.queue.listRefusableWaiters(cutoffTime) {
		if l.queue.waiterCount <= minQueueLength+1 || l.used+l.queue.queuedCost-w.cost < l.minRefusalDemand {
			return
		}
		l.queue.removeWaiter(w)
		w.isRefused, l.interval.hasRefused = true, true
		close(w.decided)
	}
}

// Release may be called repeatedly.
func (p *Permit) Release() {
	l := p.limiter
	if l == nil {
		return
	}
	p.limiter = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addUsedLocked(p.lane, -p.cost)
	l.interval.releasedCost[p.lane] += p.cost
	l.grantWaitersLocked()
}

// endInterval sets the limit to the result of computeLimit, and reports whether the Limiter was in use.
func (l *Limiter) endInterval(computeLimit func(intervalUsage) int64) (isActive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	usage := l.interval
	sample := queueSample{waiterCount: l.queue.waiterCount, demand: l.used + l.queue.queuedCost, hasRefused: usage.hasRefused, hasReleased: usage.getReleasedCost() > 0}
	for lane, cost := range usage.releasedCost {
		l.costPerSecond[lane] = decayFactor*l.costPerSecond[lane] + (1-decayFactor)*float64(cost)/updateInterval.Seconds()
		sample.costPerSecond += l.costPerSecond[lane]
	}
	sample.hasRefusingNeighbor, sample.isDisplaced = l.hasRefusingNeighbor.Swap(false), l.isDisplaced.Load()
	l.overload.addSample(sample)
	l.isRefusing.Store(sample.hasRefused && sample.hasReleased)
	l.isOverloadSuspected.Store(!l.overload.isOverloaded() && l.overload.standingDuration >= referenceDuration)
	l.queue.decayUsage(decayFactor)
	usage.costPerSecond, usage.demand, usage.isOverloaded = sample.costPerSecond, sample.demand, l.overload.isOverloaded()
	l.limit = computeLimit(usage)
	l.grantWaitersLocked()
	l.interval = intervalUsage{peakUsed: l.used, hasQueued: l.queue.waiterCount > 0}
	return usage.peakUsed > 0 || usage.hasQueued
}

func (l *Limiter) getState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return State{max(l.limit, 0), l.used, l.queue.queuedCost}
}
