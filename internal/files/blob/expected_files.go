package blob

import (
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
func (r *Resolver) ExpectFile(key ids.FileKey) {
	if r.expected.addFile(key) {
		options := queryOptions{mode: modePin, keys: []ids.FileKey{key}, arrivalWait: expectedArrivalWait, extraAskCount: replicaCount - writeQuorum}
		r.quorum.startQuery(options, func([]location) { r.expected.removeFile(key) })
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
