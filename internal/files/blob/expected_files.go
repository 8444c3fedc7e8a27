package blob

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
)

// expectedArrivalWait is short, because Ensure's own wait for a file that does not arrive follows it.
const expectedArrivalWait = 50 * time.Millisecond

// waiterTable has the waiters of each file for which an operation is running.
type waiterTable struct {
	mutex   sync.Mutex
	waiters map[ids.FileKey][]func()
}

// ExpectFile starts the lookup of a file in flight before Ensure needs its result. It does not block.
// isSmall means that its size is at most MaxSimultaneousSize, or that it has probably arrived.
func (r *Resolver) ExpectFile(key ids.FileKey, isSmall bool) {
	if r.expected.addFile(key) {
		options := queryOptions{mode: modePin, keys: []ids.FileKey{key}, arrivalWait: expectedArrivalWait}
		if !isSmall {
			options.extraAskCount = replicaCount - writeQuorum
		}
		r.quorum.startQuery(options, func([]location) { r.expected.removeFile(key) })
	}
}

// PrefetchPins starts to pin the files that this site holds, so that Resolve and Ensure send no message within recentLifetime.
func (r *Resolver) PrefetchPins(files []ids.FileInfo, checkID ids.Check) {
	keys := slices.DeleteFunc(getKeys(files), func(key ids.FileKey) bool { return !r.expected.addFile(key) })
	if len(keys) > 0 {
		r.quorum.startQuery(queryOptions{mode: modePin, keys: keys, checkID: checkID}, func([]location) {
			for _, key := range keys {
				r.expected.removeFile(key)
			}
		})
	}
}

// runAfterFiles calls resume once each of keys has been outside the table. It does not block.
func (t *waiterTable) runAfterFiles(keys []ids.FileKey, resume func()) {
	for index, key := range keys {
		if t.addWaiter(key, func() { t.runAfterFiles(keys[index+1:], resume) }) {
			return
		}
	}
	resume()
}

// waitForFiles is the blocking form of runAfterFiles.
func (t *waiterTable) waitForFiles(ctx context.Context, keys []ids.FileKey) error {
	finished := make(chan struct{})
	t.runAfterFiles(keys, func() { close(finished) })
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *waiterTable) addFile(key ids.FileKey) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiters == nil {
		t.waiters = map[ids.FileKey][]func(){}
	}
	waiters, isRunning := t.waiters[key]
	t.waiters[key] = waiters
	return !isRunning
}

func (t *waiterTable) addWaiter(key ids.FileKey, resume func()) (isRunning bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waiters, isRunning := t.waiters[key]
	if isRunning {
		t.waiters[key] = append(waiters, resume)
	}
	return isRunning
}

func (t *waiterTable) removeFile(key ids.FileKey) {
	t.mutex.Lock()
	waiters := t.waiters[key]
	delete(t.waiters, key)
	t.mutex.Unlock()
	for _, resume := range waiters {
		resume()
	}
}
