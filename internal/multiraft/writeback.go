package multiraft

import (
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxQueuedWriteBytes is the backlog above which a submitter commits by itself.
const maxQueuedWriteBytes = 32 << 20

// writeBack commits writes to the DB in the background, in the order of their submission, so that no
// request waits for the memtable. A crash loses a suffix of them: the write-ahead log restores the Raft
// logs, and those restore the state machines. See journal/write-ahead-log.md.
type writeBack struct {
	db      *pebble.DB
	onFatal func(error)
	workers sync.WaitGroup
	// commitMutex is held from taking sets out of the queue until they are committed.
	commitMutex sync.Mutex
	// failure keeps any set from following one that was lost.
	failure error

	mutex sync.Mutex
	// logWrites collects the writes of group commits. They precede every set that is submitted later.
	logWrites   *writeSet
	queue       []*writeSet
	queuedBytes int
	hasWorker   bool
	isClosed    bool
}

func (w *writeBack) addLogWrites(batch *pebble.Batch) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.logWrites == nil {
		w.logWrites = &writeSet{}
	}
	return w.logWrites.addBatch(batch.Repr())
}

// submitWrites reports whether the queue is so long that the caller must call commitQueued.
func (w *writeBack) submitWrites(set *writeSet) (isFull bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queueLogWrites()
	w.queue, w.queuedBytes = append(w.queue, set), w.queuedBytes+set.byteCount
	if !w.hasWorker && !w.isClosed {
		w.hasWorker = true
		w.workers.Go(w.runWorker)
	}
	return w.queuedBytes > maxQueuedWriteBytes
}

func (w *writeBack) queueLogWrites() {
	if set := w.logWrites; set != nil {
		w.queue, w.queuedBytes, w.logWrites = append(w.queue, set), w.queuedBytes+set.byteCount, nil
	}
}

func (w *writeBack) runWorker() {
	for hasWork := true; hasWork; {
		if err := w.commitQueued(); err != nil {
			w.onFatal(err)
			return
		}
		w.mutex.Lock()
		hasWork = len(w.queue) > 0
		w.hasWorker = hasWork
		w.mutex.Unlock()
	}
}

// commitQueued returns once all submitted writes are readable.
func (w *writeBack) commitQueued() error {
	w.commitMutex.Lock()
	defer w.commitMutex.Unlock()
	w.mutex.Lock()
	w.queueLogWrites()
	sets := w.queue
	w.queue, w.queuedBytes = nil, 0
	w.mutex.Unlock()
	for _, set := range sets {
		if w.failure == nil {
			w.failure = commitBatch(w.db, pebble.NoSync, set.addToBatch)
		}
		if w.failure != nil {
			return fmt.Errorf("write to the records DB: %w", w.failure)
		}
		set.isCommitted.Store(true)
	}
	return w.failure
}

// syncQueued returns once all submitted writes are durable. It fails after close.
func (w *writeBack) syncQueued() error {
	w.mutex.Lock()
	if w.isClosed {
		w.mutex.Unlock()
		return ErrStopped
	}
	w.workers.Add(1)
	defer w.workers.Done()
	w.mutex.Unlock()
	if err := w.commitQueued(); err != nil {
		return err
	}
	return w.db.LogData(nil, pebble.Sync)
}

// close syncs all writes. The DB is not used afterwards.
func (w *writeBack) close() error {
	err := w.syncQueued()
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.workers.Wait()
	return err
}
