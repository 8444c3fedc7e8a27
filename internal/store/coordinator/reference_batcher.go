package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

const (
	// searchInterval is the least time between the starts of two searches of a node.
	searchInterval = 10 * time.Millisecond
	// maxConcurrentSearches makes slow shards lead to larger batches and not to more searches.
	maxConcurrentSearches = 4
)

// referenceBatcher lets concurrent lookups of unknown files share one search of all shards. A key joins only
// a search that has not started, so the result is as fresh as its own would be.
type referenceBatcher struct {
	findReferenced func(context.Context, []ids.FileKey) (*shard.FileReply, error)
	searchSlots    chan struct{}
	// startSlot has capacity 1, and is held for searchInterval.
	startSlot chan struct{}

	mutex sync.Mutex
	open  *referenceBatch
}

type referenceBatch struct {
	keys     []ids.FileKey
	finished chan struct{}
	reply    *shard.FileReply
	err      error
}

func newReferenceBatcher(findReferenced func(context.Context, []ids.FileKey) (*shard.FileReply, error)) *referenceBatcher {
	return &referenceBatcher{findReferenced: findReferenced, searchSlots: make(chan struct{}, maxConcurrentSearches), startSlot: make(chan struct{}, 1)}
}

// referenceLookups holds the lookups of one request, so that they can start before their results are needed.
type referenceLookups struct {
	batcher *referenceBatcher
	// isThrottled charges the search to the tenant's rate.
	isThrottled bool
	mutex       sync.Mutex
	started     map[ids.FileKey]referenceLookup
}

type referenceLookup struct {
	batch *referenceBatch
	index int
}

// hasStarted reports whether this site has lacked the proof or the copies of any file.
func (l *referenceLookups) hasStarted() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.started) > 0
}

func (l *referenceLookups) startLookup(key ids.FileKey) referenceLookup {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lookup, isStarted := l.started[key]
	if !isStarted {
		if l.started == nil {
			l.started = map[ids.FileKey]referenceLookup{}
		}
		lookup.batch, lookup.index = l.batcher.addKey(key)
		l.started[key] = lookup
	}
	return lookup
}

func (l referenceLookup) waitForResult(ctx context.Context) (isReferenced bool, err error) {
	batch, index := l.batch, l.index
	select {
	case <-batch.finished:
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
	if found := batch.reply.GetIsReferenced(); index < len(found) && found[index] {
		return true, nil // One reference needs no answer from the other shards.
	}
	if batch.err != nil {
		return false, batch.err
	}
	if slices.Contains(batch.reply.UncertainIndexes, uint32(index)) {
		err = problem.Unavailablef(problem.ReasonFileUnavailable, "the only copies of file %s may be damaged, or on a node that is down, or a site in doubt may have lost them", batch.keys[index].GetHash())
	}
	return false, err
}

func (b *referenceBatcher) addKey(key ids.FileKey) (batch *referenceBatch, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.open == nil || len(b.open.keys) == shard.MaxCleanupKeys {
		b.open = &referenceBatch{finished: make(chan struct{})}
		go b.runBatch(b.open)
	}
	b.open.keys = append(b.open.keys, key)
	return b.open, len(b.open.keys) - 1
}

// runBatch counts the wait for earlier searches toward the timeout, which bounds the queue.
func (b *referenceBatcher) runBatch(batch *referenceBatch) {
	ctx, cancel := context.WithTimeout(context.Background(), fileRequestTimeout)
	defer cancel()
	b.searchSlots <- struct{}{}
	defer func() { <-b.searchSlots }()
	defer close(batch.finished)
	if ctx.Err() == nil {
		b.startSlot <- struct{}{}
		time.AfterFunc(searchInterval, func() { <-b.startSlot })
	}
	b.mutex.Lock()
	if b.open == batch {
		b.open = nil
	}
	b.mutex.Unlock()
	if ctx.Err() != nil {
		batch.err = problem.Unavailablef(problem.ReasonNoQuorum, "the shards did not tell within %s whether an envelope lists the file", fileRequestTimeout)
		return
	}
	batch.reply, batch.err = b.findReferenced(ctx, batch.keys)
}
