package pack

import (
	"fmt"
	"sync"

	"serafin.example/store/internal/base/eventloop"
)

// requestOverheadBytes is charged for each request besides its payload, which bounds their number.
const requestOverheadBytes = 4 << 10

// request is one change on its way through the committer.
type request struct {
	logRecord
	// done receives whether the file is new, or for kindDelete whether it is deleted.
	done func(result bool, err error)
	// task is set instead of the record. It runs on the committer, between two batches.
	task func(*committer) error
	// condition applies to kindDelete.
	condition DeleteCondition
	// verifiedLocation is that of a copy that was found intact after the request was made.
	verifiedLocation location
	// previous is the index entry from before the request's batch.
	previous entry
	// superseded is the pack of the copy that the request has replaced or deleted, if any.
	superseded packID
	result     bool
}

func (r *request) getCost() int64 { return int64(r.getHeldLength()) + requestOverheadBytes }

// writeQueue is the bounded queue of the committer. A request counts against the bound from
// addRequest to completeRequests.
type writeQueue struct {
	maxBytes int64
	// consumer is scheduled after each change.
	consumer *eventloop.Job

	mutex   sync.Mutex
	waiting []*request
	// usedBytes is the cost of all incomplete requests.
	usedBytes int64
	isClosed  bool
}

func (q *writeQueue) addRequest(r *request) error {
	defer q.consumer.Schedule()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return ErrClosed
	}
	if q.usedBytes+r.getCost() > q.maxBytes {
		return fmt.Errorf("%w: the write queue holds %d of at most %d bytes", ErrBusy, q.usedBytes, q.maxBytes)
	}
	q.usedBytes += r.getCost()
	q.waiting = append(q.waiting, r)
	return nil
}

// requeueRequest returns an incomplete request to the queue.
func (q *writeQueue) requeueRequest(r *request) {
	q.updateState(func() { q.waiting = append(q.waiting, r) })
}

// completeRequests releases the requests' share of the bound and calls their callbacks.
func (q *writeQueue) completeRequests(err error, requests ...*request) {
	q.mutex.Lock()
	for _, r := range requests {
		q.usedBytes -= r.getCost()
	}
	isClosed := q.isClosed
	q.mutex.Unlock()
	if isClosed {
		q.consumer.Schedule()
	}
	for _, r := range requests {
		r.done(r.result && err == nil, err)
	}
}

// wakeConsumer makes the consumer run even if no request is waiting.
func (q *writeQueue) wakeConsumer() { q.consumer.Schedule() }

func (q *writeQueue) close() { q.updateState(func() { q.isClosed = true }) }

func (q *writeQueue) updateState(update func()) {
	q.mutex.Lock()
	update()
	q.mutex.Unlock()
	q.consumer.Schedule()
}

// takeBatch appends about maxBytes of the waiting requests to batch. isOpen is false once the
// queue is closed and every request is complete.
func (q *writeQueue) takeBatch(batch []*request, maxBytes int) (_ []*request, isOpen bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for byteCount := 0; count < len(q.waiting) && byteCount < maxBytes; count++ {
		byteCount += headerLength + q.waiting[count].getHeldLength()
	}
	batch = append(batch, q.waiting[:count]...)
	remainingCount := copy(q.waiting, q.waiting[count:])
	clear(q.waiting[remainingCount:])
	q.waiting = q.waiting[:remainingCount]
	if remainingCount > 0 {
		q.consumer.Schedule()
	}
	return batch, !q.isClosed || q.usedBytes > 0
}
