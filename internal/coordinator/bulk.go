package coordinator

import (
	"context"
	"iter"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/progress"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/shard"
)

const (
	maxBatchRows = 64
	maxBatchSize = 256 << 10
)

// rowBatch holds rows of one shard.
type rowBatch struct {
	shard      ids.Shard
	rowIndexes []int
	operations []*shard.Operation
	size       int
}

// SendBulk implements service.Store. Row 0 goes first and alone: it shares the key space of single
// creates, so its result decides for the whole request whether the key or the documents are refused.
// Its origin also orders the other rows, so a repeat at the other site cannot race the rows still in flight.
func (c *Coordinator) SendBulk(ctx context.Context, tenant ids.Tenant, bulk service.BulkSend, emit func([]service.RowResult) error) error {
	pins, err := c.pinFiles(ctx, tenant, bulk.Documents, nil)
	if err != nil {
		return err
	}
	origin, startTime := c.site, time.Now()
	for batch := range c.batchRows(tenant, bulk, origin, 0, 1, pins) {
		first := c.submitBatch(ctx, batch)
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
	window := newBulkWindow(c.options.ShardCount, time.Since(startTime))
	for results := range c.submitBatches(ctx, window, c.batchRows(tenant, bulk, origin, 1, bulk.RowCount, pins)) {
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
func (c *Coordinator) submitBatches(ctx context.Context, window *bulkWindow, batches iter.Seq[*rowBatch]) <-chan []service.RowResult {
	results := make(chan []service.RowResult)
	go func() {
		defer close(results)
		runningCount, latencies := 0, make(chan time.Duration, maxBatchCount)
		for batch := range batches {
			for ; len(latencies) > 0 || runningCount >= window.getBatchCount(); runningCount-- {
				window.recordLatency(<-latencies)
			}
			if ctxtime.Sleep(ctx, window.reserveStart(time.Now())) != nil {
				break
			}
			runningCount++
			go func() {
				startTime := time.Now()
				rows := c.submitBatch(ctx, batch)
				latency := time.Since(startTime)
				results <- rows
				latencies <- latency
			}()
		}
		for range runningCount {
			<-latencies
		}
	}()
	return results
}

func (c *Coordinator) submitBatch(ctx context.Context, batch *rowBatch) []service.RowResult {
	results, err := c.submitOperations(ctx, batch.shard, batch.operations)
	rows := make([]service.RowResult, len(batch.rowIndexes))
	for index, rowIndex := range batch.rowIndexes {
		rows[index] = service.RowResult{RowIndex: rowIndex, Err: err}
		if err == nil {
			rows[index].Receipt, rows[index].Err = decodeReceipt(ids.EnvelopeKey(batch.operations[index].EnvelopeKey), results[index])
		}
	}
	return rows
}
