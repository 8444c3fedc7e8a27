package pack

import (
	"errors"
	"sync"

	"serafin.example/store/internal/ids"
)

// maxBatchBytes bounds the time for which one batch occupies the disk.
const maxBatchBytes = 8 << 20

// committer is the goroutine that orders all changes. For each batch it decides which records to
// write, makes them durable with one sync, applies them to the index and completes the requests.
type committer struct {
	store        *Store
	log          logWriter
	checkpointer *checkpointer
	verifiers    sync.WaitGroup

	// The state of the current batch.
	accepted []*request
	records  []*logRecord
	// uploadTimes holds the upload time, in Unix microseconds, of each accepted upload.
	uploadTimes map[ids.FileKey]int64
}

// runUntilClosed returns once the queue is closed and empty and the index is durable.
func (c *committer) runUntilClosed() error {
	var batch []*request
	for {
		var isOpen bool
		if batch, isOpen = c.store.queue.takeBatch(batch[:0], maxBatchBytes); !isOpen {
			break
		}
		c.commitBatch(batch)
		clear(batch)
	}
	c.verifiers.Wait()
	c.log.sealPack()
	return c.checkpointer.flushChanges()
}

func (c *committer) commitBatch(batch []*request) {
	s := c.store
	if err := errors.Join(s.disk.getFatalError(), c.checkpointer.startIfDue()); err != nil {
		s.queue.completeRequests(err, batch...)
		return
	}
	spaceErr := s.disk.checkFreeSpace()
	var tasks []*request
	for _, r := range batch {
		if r.task != nil {
			tasks = append(tasks, r)
			continue
		}
		var err error
		switch r.previous, err = s.index.getEntry(r.key); {
		case err != nil:
			s.queue.completeRequests(err, r)
		case r.kind == kindDelete:
			c.planDelete(r)
		case spaceErr != nil:
			s.queue.completeRequests(spaceErr, r)
		default:
			c.planUpload(r)
		}
	}
	s.queue.completeRequests(c.writeAccepted(), c.accepted...)
	clear(c.accepted)
	clear(c.records)
	clear(c.uploadTimes)
	c.accepted, c.records = c.accepted[:0], c.records[:0]
	for _, r := range tasks {
		s.queue.completeRequests(r.task(c), r)
	}
}

func (c *committer) planUpload(r *request) {
	batchUploadTime, isInBatch := c.uploadTimes[r.key]
	if r.kind == kindFile && (isInBatch || r.previous.isPresent()) {
		if !isInBatch && r.verifiedLocation != r.previous.location {
			c.verifiers.Go(func() { c.verifyHeldCopy(r) })
			return
		}
		r.kind = kindRenewal
	}
	r.result = !isInBatch && !r.previous.isPresent()
	// Each record carries the latest upload time, so that replay needs no superseded record.
	if r.previous.isPresent() {
		r.uploadUnixMicro = max(r.uploadUnixMicro, r.previous.uploadUnixMicro)
	}
	if isInBatch {
		r.uploadUnixMicro = max(r.uploadUnixMicro, batchUploadTime)
	}
	c.uploadTimes[r.key] = r.uploadUnixMicro
	c.accepted = append(c.accepted, r)
}

// verifyHeldCopy reads the held copy outside the committer, which must not wait for a disk read,
// and returns r to the queue. A corrupt copy has left the index by then, so r replaces it.
func (c *committer) verifyHeldCopy(r *request) {
	verified, err := c.store.verifyFile(r.key)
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
	_, isInBatch := c.uploadTimes[r.key]
	r.result = !isInBatch && c.store.meetsCondition(r.previous, r.condition) &&
		c.store.index.removeUnlessPinned(r.key, r.condition.Epoch, r.previous)
	if r.result {
		r.setDeletedCopy(r.previous.location)
		r.superseded = r.previous.pack
		c.accepted = append(c.accepted, r)
	} else {
		c.store.queue.completeRequests(nil, r)
	}
}

func (c *committer) writeAccepted() error {
	if len(c.accepted) == 0 {
		return nil
	}
	for _, r := range c.accepted {
		c.records = append(c.records, &r.logRecord)
	}
	logEnd, byteCount, err := c.log.appendBatch(c.records)
	for _, r := range c.accepted {
		switch {
		case r.kind == kindDelete && err != nil:
			c.store.index.packs.markUntrackedCopy(r.previous.pack)
		case r.kind != kindDelete && err == nil:
			r.superseded = c.store.index.applyRecord(&r.header, r.location, r.previous)
		}
	}
	if err != nil {
		return err
	}
	c.checkpointer.advanceLog(logEnd, byteCount)
	return c.store.disk.getFatalError()
}
