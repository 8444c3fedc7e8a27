package blob

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
)

// arrivalTable holds the lookups that wait for files which are still in flight.
type arrivalTable struct {
	mutex   sync.Mutex
	waiters map[ids.FileKey][]*arrivalWaiter
}

type arrivalWaiter struct {
	keys []ids.FileKey
	// resume is called once, when all keys have arrived or the timer fires. It must not block.
	resume func()
	timer  *eventloop.Timer
	// pendingCount is the number of entries of arrivalTable.waiters that point at this waiter.
	pendingCount int
}

func (t *arrivalTable) addWaiter(keys []ids.FileKey, timeout time.Duration, resume func()) {
	waiter := &arrivalWaiter{keys: keys, resume: resume, pendingCount: len(keys)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiters == nil {
		t.waiters = map[ids.FileKey][]*arrivalWaiter{}
	}
	for _, key := range keys {
		t.waiters[key] = append(t.waiters[key], waiter)
	}
	waiter.timer = eventloop.AfterFunc(timeout, func() { t.expireWaiter(waiter) })
}

func (t *arrivalTable) expireWaiter(waiter *arrivalWaiter) {
	t.mutex.Lock()
	isPending := waiter.pendingCount > 0
	waiter.pendingCount = 0
	for _, key := range waiter.keys {
		t.waiters[key] = slices.DeleteFunc(t.waiters[key], func(other *arrivalWaiter) bool { return other == waiter })
		if len(t.waiters[key]) == 0 {
			delete(t.waiters, key)
		}
	}
	t.mutex.Unlock()
	if isPending {
		waiter.resume()
	}
}

func (t *arrivalTable) notifyWaiters(key ids.FileKey) {
	t.mutex.Lock()
	completed := slices.DeleteFunc(t.waiters[key], func(waiter *arrivalWaiter) bool {
		waiter.pendingCount--
		return waiter.pendingCount > 0
	})
	delete(t.waiters, key)
	t.mutex.Unlock()
	for _, waiter := range completed {
		waiter.timer.Stop()
		waiter.resume()
	}
}

// startLocalLookup answers a lookup from this node's disk. It does not block. A file that arrived
// within recentLifetime is answered on the caller's goroutine, with no index access.
func (r *LocalReplica) startLocalLookup(request lookup, done func([]answer, error)) {
	if answers := r.lookUpRecent(request); answers != nil {
		done(answers, nil)
		return
	}
	check := r.beginCheck(request)
	err := r.startShortTask(r.selectTaskRunner(request), func(context.Context) {
		answers := r.lookUpWithCheck(request, check)
		if lowest := slices.Min(answers); request.waitMilliseconds == 0 || lowest.isHeld() || lowest == answerOtherPlacement {
			done(answers, nil)
			return
		}
		r.waitForArrivals(request, answers, done)
	})
	if err != nil {
		done(nil, err)
	}
}

// maxShortLookupKeyCount is the number of keys above which a lookup never runs on the event loop.
const maxShortLookupKeyCount = 16

// selectTaskRunner returns nil for a lookup that is long or waits for a sync.
func (r *LocalReplica) selectTaskRunner(request lookup) *eventloop.TaskRunner {
	switch {
	case request.renewsUpload, request.forbidsReuse, request.readTime > 0, request.mode == modeVerify && request.checksBytes, len(request.keys) > maxShortLookupKeyCount:
		return nil
	case request.mode == modeVerify || request.checksBytes:
		return &r.verifyTasks
	default:
		return &r.indexTasks
	}
}

// waitForArrivals repeats request once the files without a positive answer have arrived, or its wait is over.
func (r *LocalReplica) waitForArrivals(request lookup, answers []answer, done func([]answer, error)) {
	var pendingKeys []ids.FileKey
	for index, key := range request.keys {
		if !answers[index].isHeld() {
			pendingKeys = append(pendingKeys, key)
		}
	}
	timeout := time.Duration(request.waitMilliseconds) * time.Millisecond
	request.waitMilliseconds = 0
	r.arrivals.addWaiter(pendingKeys, timeout, func() { r.startLocalLookup(request, done) })
	for _, key := range pendingKeys {
		// The file may have arrived between the lookup and addWaiter.
		if _, err := r.options.Packs.Stat(key); err == nil {
			r.arrivals.notifyWaiters(key)
		}
	}
}
