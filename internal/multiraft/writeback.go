package multiraft

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Writes reach the DB in the background, so that no request waits for the memtable. A crash loses a
// suffix of each queue: the write-ahead log restores the Raft logs, and those restore the state
// machines. See journal/write-ahead-log.md.

// writeQueue commits write sets in order.
type writeQueue struct {
	db *pebble.DB
	// commitMutex is held from taking sets out of the queue until they are committed.
	commitMutex sync.Mutex
	// failure keeps any set from following one that was lost.
	failure error

	mutex sync.Mutex
	sets  []*writeSet
}

// commitSets returns once all queued sets are readable. prepare, unless it is nil, runs after the sets
// have been selected and before they are committed.
func (q *writeQueue) commitSets(prepare func() error) error {
	q.commitMutex.Lock()
	defer q.commitMutex.Unlock()
	q.mutex.Lock()
	sets := q.sets
	q.sets = nil
	q.mutex.Unlock()
	if q.failure == nil && prepare != nil {
		q.failure = prepare()
	}
	for index := 0; index < len(sets) && q.failure == nil; index++ {
		if err := commitBatch(q.db, pebble.NoSync, sets[index].addToBatch); err != nil {
			q.failure = fmt.Errorf("write to the records DB: %w", err)
		} else {
			sets[index].isCommitted.Store(true)
		}
	}
	return q.failure
}

// addSet reports whether the queue was empty.
func (q *writeQueue) addSet(set *writeSet) (wasEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sets = append(q.sets, set)
	return len(q.sets) == 1
}

// logWriteBack holds the writes of group commits until they are in the DB.
type logWriteBack struct {
	queue writeQueue
	// closeMutex is read-locked during a sync.
	closeMutex sync.RWMutex
	isClosed   bool
}

func (w *logWriteBack) addBatch(batch *pebble.Batch) error {
	q := &w.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.sets) == 0 {
		q.sets = append(q.sets, &writeSet{})
	}
	return q.sets[0].addBatch(batch.Repr())
}

// commitWrites returns once all added writes are readable.
func (w *logWriteBack) commitWrites() error { return w.queue.commitSets(nil) }

// syncWrites returns once all added writes, and all earlier commits of the DB, are durable. It fails after close.
func (w *logWriteBack) syncWrites() error {
	w.closeMutex.RLock()
	defer w.closeMutex.RUnlock()
	if w.isClosed {
		return ErrStopped
	}
	if err := w.commitWrites(); err != nil {
		return err
	}
	return w.queue.db.LogData(nil, pebble.Sync)
}

// close syncs all writes. The DB is not used afterwards.
func (w *logWriteBack) close() error {
	if err := w.syncWrites(); err != nil {
		return err
	}
	w.closeMutex.Lock()
	defer w.closeMutex.Unlock()
	w.isClosed = true
	return nil
}
