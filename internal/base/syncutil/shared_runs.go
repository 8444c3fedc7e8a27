package syncutil

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// RunNumber orders the runs of a SharedRuns by their start. A clock could give a run and a later request the same time.
type RunNumber uint64

// SharedRuns lets concurrent requests share the runs of a function, such as the check of a file. Unlike with
// singleflight, a request gets only the result of a run that began after it.
type SharedRuns[K comparable, V any] struct {
	startedCount atomic.Uint64
	mutex        sync.Mutex
	latestRuns   *simplelru.LRU[K, *sharedRun[V]]
}

type sharedRun[V any] struct {
	number RunNumber
	// finished is closed once result is set.
	finished chan struct{}
	result   V
}

// NewSharedRuns remembers the latest run of keyCount keys, which must be positive.
func NewSharedRuns[K comparable, V any](keyCount int) *SharedRuns[K, V] {
	latestRuns, err := simplelru.NewLRU[K, *sharedRun[V]](keyCount, nil)
	if err != nil {
		panic(err)
	}
	return &SharedRuns[K, V]{latestRuns: latestRuns}
}

// GetNextNumber returns the lowest number that a run can have which begins after the call.
func (s *SharedRuns[K, V]) GetNextNumber() RunNumber { return RunNumber(s.startedCount.Load()) }

// GetResult returns the result of a run for key whose number is at least minNumber. If there is none, it waits for the
// running one, and then calls run. The error is the cause of ctx.
func (s *SharedRuns[K, V]) GetResult(ctx context.Context, key K, minNumber RunNumber, run func() V) (result V, err error) {
	for {
		latest, isNew := s.findOrAddRun(key, minNumber)
		if isNew {
			latest.result = run()
			close(latest.finished)
			return latest.result, nil
		}
		select {
		case <-latest.finished:
		case <-ctx.Done():
			return result, context.Cause(ctx)
		}
		if latest.number >= minNumber {
			return latest.result, nil
		}
	}
}

func (s *SharedRuns[K, V]) findOrAddRun(key K, minNumber RunNumber) (latest *sharedRun[V], isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latest, isFound := s.latestRuns.Get(key); isFound && (latest.number >= minNumber || !latest.isFinished()) {
		return latest, false
	}
	latest = &sharedRun[V]{number: RunNumber(s.startedCount.Add(1) - 1), finished: make(chan struct{})}
	s.latestRuns.Add(key, latest)
	return latest, true
}

func (r *sharedRun[V]) isFinished() bool {
	select {
	case <-r.finished:
		return true
	default:
		return false
	}
}
