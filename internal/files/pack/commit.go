package pack

import (
	"errors"
	"sync"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/wal"
)

// maxBatchBytes bounds the time for which one batch occupies the disk.
const maxBatchBytes = 8 << 20

// committer is the job that orders all changes. For each batch it decides which records to
// write, makes them durable with one sync, applies them to the index and completes the requests.
type committer struct {
	store           *Store
	log             logWriter
	checkpointer    *checkpointer
	backgroundTasks sync.WaitGroup
	job             *eventloop.Job
	writeAheadLog   *wal.Log
	// logResults has the answer of writeAheadLog while isLogging, and result that of the last run.
	logResults, result    chan error
	isLogging, isFinished bool

	// The state of the current batch.
	batch, accepted, tasks []*request
	records                []*logRecord
	// uploads describes the accepted uploads and renewals.
	uploads map[ids.FileKey]provenance
}

// runOnce finishes the current batch and starts the next. Once the queue is closed and empty, it makes
// the index durable.
func (c *committer) runOnce() {
	if c.isLogging {
		select {
		case err := <-c.logResults:
			c.isLogging = false
			c.finishBatch(c.applyAccepted(c.log.finishLoggedBatch(c.records, err)))
		default:
			return
		}
	}
	var isOpen bool
	if c.batch, isOpen = c.store.queue.takeBatch(c.batch[:0], maxBatchBytes); isOpen {
		c.startBatch(c.batch)
		clear(c.batch)
	} else if !c.isFinished {
		c.isFinished = true
		c.job.LeaveLoop()
		c.backgroundTasks.Wait()
		c.log.sealPack()
		c.result <- c.checkpointer.flushChanges()
	}
}

func (c *committer) startBatch(batch []*request) {
	s := c.store
	if err := errors.Join(s.disk.getFatalError(), c.checkpointer.startIfDue()); err != nil {
		s.queue.completeRequests(err, batch...)
		return
	}
	if len(batch) == 0 {
		return
	}
	spaceErr := s.disk.checkFreeSpace(0)
	for _, r := range batch {
		if r.task != nil {
			c.tasks = append(c.tasks, r)
			continue
		}
		var err error
		switch r.previous, err = s.index.getEntry(r.key); {
		case err != nil:
			s.queue.completeRequests(err, r)
		case r.kind == kindDelete:
			c.planDelete(r)
		case r.kind == kindRenewal:
			c.planRenewal(r)
		case s.waiveReserve(r.key, spaceErr) != nil:
			s.queue.completeRequests(spaceErr, r)
		default:
			c.planUpload(r)
		}
	}
	c.writeAccepted()
}

// finishBatch completes the accepted requests with err, and runs the batch's tasks.
func (c *committer) finishBatch(err error) {
	c.store.queue.completeRequests(err, c.accepted...)
	for _, r := range c.tasks {
		c.job.LeaveLoop()
		c.store.queue.completeRequests(r.task(c), r)
	}
	clear(c.accepted)
	clear(c.records)
	clear(c.tasks)
	clear(c.uploads)
	c.accepted, c.records, c.tasks = c.accepted[:0], c.records[:0], c.tasks[:0]
}

func (c *committer) planUpload(r *request) {
	accepted, isInBatch := c.uploads[r.key]
	if r.kind == kindFile && (isInBatch || r.previous.isPresent()) {
		if !isInBatch && r.verifiedLocation != r.previous.location {
			c.backgroundTasks.Go(func() { c.verifyHeldCopy(r) })
			return
		}
		r.kind = kindRenewal
	}
	r.result = !isInBatch && !r.previous.isPresent()
	// Each record carries the merged provenance, so that replay needs no superseded record.
	merged := r.getProvenance()
	if isInBatch {
		merged = mergeProvenance(accepted, merged)
	} else if r.previous.isPresent() {
		merged = mergeProvenance(c.store.applyWatermark(r.previous).getProvenance(), merged)
	}
	r.uploadUnixMicro, r.origin, c.uploads[r.key] = merged.uploadUnixMicro, merged.origin, merged
	c.accepted = append(c.accepted, r)
}

// planRenewal ignores the reserve of free space, as deletes do, because the deletes of other nodes wait for it.
func (c *committer) planRenewal(r *request) {
	switch _, isInBatch := c.uploads[r.key]; {
	case isInBatch:
		c.store.queue.requeueRequest(r)
	case r.previous.isPresent() && (r.uploadUnixMicro > r.previous.uploadUnixMicro || r.origin < r.previous.origin):
		r.size = r.previous.size
		c.planUpload(r)
	default:
		c.store.queue.completeRequests(nil, r)
	}
}

// verifyHeldCopy reads the held copy outside the committer, which must not wait for a disk read,
// and returns r to the queue. A corrupt copy has left the index by then, so r replaces it.
func (c *committer) verifyHeldCopy(r *request) {
	var verified entry
	err := (*c.store.putGuard.Load())(r.key, func() (err error) {
		verified, err = c.store.BeginCheck(true).verifyCopy(r.key)
		return err
	})
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrNotFound) {
		c.store.queue.completeRequests(err, r)
		return
	}
	r.verifiedLocation = verified.location
	c.store.queue.requeueRequest(r)
}

// planDelete removes the entry before the tombstone is written, and does not restore it if the write
// fails. A tombstone may reach the disk despite an error, so no later Pin may rely on the file.
func (c *committer) planDelete(r *request) {
	_, isInBatch := c.uploads[r.key]
	if r.result = !isInBatch && c.store.meetsCondition(r.previous, r.condition); r.result {
		c.store.recordDeletedCopy(r.previous, r.condition)
		r.result = c.store.index.removeUnlessPinned(r.key, r.condition.Epoch, r.previous)
	}
	if r.result {
		r.setDeletedCopy(r.previous.location)
		r.superseded = r.previous.pack
		c.accepted = append(c.accepted, r)
	} else {
		c.store.queue.completeRequests(nil, r)
	}
}

func (c *committer) writeAccepted() {
	if len(c.accepted) == 0 {
		c.finishBatch(nil)
		return
	}
	for _, r := range c.accepted {
		c.records = append(c.records, &r.logRecord)
	}
	if c.writeAheadLog == nil || !c.log.canLogBatch(c.records) {
		c.job.LeaveLoop()
		c.finishBatch(c.applyAccepted(c.log.appendBatch(c.records)))
		return
	}
	redo, err := c.log.beginLoggedBatch(c.records)
	if err != nil {
		c.job.LeaveLoop()
		c.finishBatch(c.applyAccepted(c.log.retryIfDetached(c.records, err)))
		return
	}
	c.isLogging = true
	c.writeAheadLog.Append(wal.StreamPack, redo, func(err error) {
		c.logResults <- err
		c.job.Schedule()
	})
}

// applyAccepted takes the result of writing the batch.
func (c *committer) applyAccepted(logEnd location, byteCount int64, err error) error {
	for _, r := range c.accepted {
		switch {
		case r.kind == kindDelete && err != nil:
			c.store.index.packs.markUntrackedCopy(r.previous.pack)
		case r.kind != kindDelete && err == nil:
			r.superseded = c.store.index.applyRecord(&r.header, r.location, r.previous)
			if r.result && !r.origin.IsConfirmed() {
				c.store.unconfirmedKeys.addKeys(r.key)
			}
		}
	}
	if err != nil {
		return err
	}
	c.checkpointer.advanceLog(logEnd, byteCount)
	return c.store.disk.getFatalError()
}
