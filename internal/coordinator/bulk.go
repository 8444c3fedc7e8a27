package coordinator

import (
	"context"
	"iter"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/shard"
)

const (
	maxBatchRows        = 32
	maxBatchSize        = 64 << 10
	maxUnreadBatchCount = 512
	// maxBulkAdmissionWait is how long the first row may wait behind the node's other bulk sends.
	maxBulkAdmissionWait = time.Second
)

var errBulkQueueFull = problem.Errorf(problem.Overloaded, "the bulk sends in progress on this node leave no capacity for another")

// rowBatch holds rows of one shard.
type rowBatch struct {
	shard      ids.Shard
	rowIndexes []int
	operations []*shard.Operation
	size       int
}

func (b *rowBatch) getCost() int { return len(b.operations) + b.size/bytesPerRowCost }

// SendBulk implements service.Store. Row 0 goes first and alone: it shares the key space of single
// creates, so its result decides for the whole request whether the key or the documents are refused.
// Its origin also orders the other rows, so a repeat at the other site cannot race the rows still in flight.
func (c *Coordinator) SendBulk(ctx context.Context, tenant ids.Tenant, bulk service.BulkSend, emit func([]service.RowResult) error) error {
	pins, err := c.pinFiles(ctx, tenant, bulk.Documents, nil)
	if err != nil {
		return err
	}
	origin := c.site
	for batch := range c.batchRows(tenant, bulk, origin, 0, 1, pins) {
		admissionContext, cancel := context.WithTimeoutCause(ctx, maxBulkAdmissionWait, errBulkQueueFull)
		permit, err := c.bulkScheduler.waitForPermit(admissionContext, tenant, batch.getCost())
		if cancel(); err != nil {
			return err
		}
		first := c.submitBatch(ctx, permit, batch)
		if first[0].Err != nil && !problem.HasCode(first[0].Err, problem.Purged) {
			return first[0].Err
		}
		if first[0].Err == nil {
			origin = first[0].Receipt.EnvelopeID.Origin
		}
		if err := emit(first); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for results := range c.submitBatches(ctx, tenant, c.batchRows(tenant, bulk, origin, 1, bulk.RowCount, pins)) {
		progress.Report(ctx)
		if err == nil {
			if err = emit(results); err != nil {
				cancel()
			}
		}
	}
	if err != nil {
		return err
	}
	return ctx.Err()
}

// batchRows groups the rows in [start, end) by shard. It holds at most one unfinished batch per shard.
func (c *Coordinator) batchRows(tenant ids.Tenant, bulk service.BulkSend, origin ids.Site, start, end int, pins pinResult) iter.Seq[*rowBatch] {
	return func(yield func(*rowBatch) bool) {
		batches := map[ids.Shard]*rowBatch{}
		for rowIndex := start; rowIndex < end; rowIndex++ {
			request := bulk.GetRow(rowIndex)
			key := c.newCreateKey(tenant, request, rowIndex).WithOrigin(origin)
			id := c.getShard(key)
			if batches[id] == nil {
				batches[id] = &rowBatch{shard: id}
			}
			batch := batches[id]
			batch.rowIndexes, batch.operations = append(batch.rowIndexes, rowIndex), append(batch.operations, newWriteOperation(key, request, pins))
			if batch.size += request.SizeVT(); len(batch.operations) == maxBatchRows || batch.size >= maxBatchSize {
				delete(batches, id)
				if !yield(batch) {
					return
				}
			}
		}
		for _, batch := range batches {
			if !yield(batch) {
				return
			}
		}
	}
}

// submitBatches closes the returned channel after the last result. The caller must drain it.
func (c *Coordinator) submitBatches(ctx context.Context, tenant ids.Tenant, batches iter.Seq[*rowBatch]) <-chan []service.RowResult {
	results := make(chan []service.RowResult)
	go func() {
		defer close(results)
		var running sync.WaitGroup
		defer running.Wait()
		// unreadSlots bounds the results that a slow client leaves in memory.
		unreadSlots := make(chan struct{}, maxUnreadBatchCount)
		for batch := range batches {
			unreadSlots <- struct{}{}
			permit, err := c.bulkScheduler.waitForPermit(ctx, tenant, batch.getCost())
			if err != nil {
				return
			}
			running.Go(func() {
				results <- c.submitBatch(ctx, permit, batch)
				<-unreadSlots
			})
		}
	}()
	return results
}

func (c *Coordinator) submitBatch(ctx context.Context, permit batchPermit, batch *rowBatch) []service.RowResult {
	results, err := permit.runBatch(ctx, func() ([]*shard.Result, error) { return c.submitOperations(ctx, batch.shard, batch.operations) })
	rows := make([]service.RowResult, len(batch.rowIndexes))
	for index, rowIndex := range batch.rowIndexes {
		rows[index] = service.RowResult{RowIndex: rowIndex, Err: err}
		if err == nil {
			rows[index].Receipt, rows[index].Err = decodeReceipt(ids.EnvelopeKey(batch.operations[index].EnvelopeKey), results[index])
		}
	}
	return rows
}
