package coordinator

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
)

const (
	maxBatchRows        = 32
	maxBatchSize        = 64 << 10
	maxUnreadBatchCount = 512
	// voidsPerRowCost lets a bulk void finish in time although signers hold the window at its minimum; see journal/bulk-void.md.
	voidsPerRowCost = 4
	// maxBulkAdmissionWait is how long the first row may wait behind the node's other bulk sends.
	maxBulkAdmissionWait = time.Second
)

var errBulkQueueFull = problem.Errorf(problem.Overloaded, "the bulk sends in progress on this node leave no capacity for another")

// BulkSender creates the envelopes of bulk sends, at a rate that leaves room for signers.
type BulkSender struct {
	*shardClient
	envelopes     *EnvelopeService
	bulkScheduler *bulkScheduler
}

// rowBatch holds rows of one shard.
type rowBatch struct {
	shard      ids.Shard
	rowIndexes []int
	operations []*shard.Operation
	size       int
}

func (b *rowBatch) getCost() int {
	rowCount := len(b.operations)
	if b.operations[0].Request.Type == envelope.StepType_STEP_TYPE_VOID {
		rowCount = (rowCount + voidsPerRowCost - 1) / voidsPerRowCost
	}
	return rowCount + b.size/bytesPerRowCost
}

func newRowOperation(key ids.EnvelopeKey, request *envelope.Request, pins pinResult, bulk *storeapi.BulkSend) *shard.Operation {
	operation := newWriteOperation(key, request, pins, bulk.PeerAttempt)
	operation.QuotaDetail = bulk.QuotaDetail
	return operation
}

// SendBulk implements storeapi.Store. Row 0 goes first and alone: it shares the key space of single
// creates, so its result decides for the whole request whether the key or the documents are refused.
// If its origin may be the peer, the other rows may exist there too.
func (s *BulkSender) SendBulk(ctx context.Context, tenant ids.Tenant, bulk storeapi.BulkSend, emit func([]storeapi.RowResult) error) error {
	if err := s.envelopes.checkPeerAttempt(bulk.PeerAttempt); err != nil {
		return err
	}
	// The last row stands for all: it is in purgedKeys once every row of a request has got problem.Purged.
	lastKey, purgedKeys := s.envelopes.newCreateKey(tenant, bulk.GetRow(bulk.RowCount-1), bulk.RowCount-1), s.envelopes.purgedKeys.getCache()
	isKnownPurged, purgedCount := len(bulk.Documents) > 0 && purgedKeys.Contains(lastKey), 0
	var pins pinResult
	var err error
	if isKnownPurged {
		pins.missingHash = bulk.Documents[0].Sha256 // A pin would postpone the deletion of the documents.
	} else if pins, err = s.envelopes.pinFiles(blob.WithCheckID(ctx, bulk.GetRow(0).ComputeCheckID(lastKey)), tenant, bulk.Documents, nil); err != nil {
		return problem.MarkNotApplied(err)
	}
	// A row that needs the documents after all is repeated, and then takes the usual path.
	checkUnpinned := func(err error) error {
		if !isKnownPurged || !problem.HasCode(err, problem.FileNotFound) {
			return err
		}
		purgedKeys.Remove(lastKey)
		return problem.Unavailablef(problem.ReasonFileUnavailable, "the documents were not checked; repeat the request").WithNotApplied()
	}
	err = s.sendRows(ctx, tenant, bulk, pins, func(results []storeapi.RowResult) error {
		for index, result := range results {
			if results[index].Err = checkUnpinned(result.Err); problem.HasCode(result.Err, problem.Purged) {
				purgedCount++
			}
		}
		return emit(results)
	})
	if purgedCount == bulk.RowCount {
		purgedKeys.Add(lastKey, struct{}{})
	}
	return checkUnpinned(err)
}

func (s *BulkSender) sendRows(ctx context.Context, tenant ids.Tenant, bulk storeapi.BulkSend, pins pinResult, emit func([]storeapi.RowResult) error) error {
	// A site that loses its peer may have lost the client too, which then repeats the rows at the peer.
	// A client that selects rows can resume, so it must show that it still reaches this site.
	stopsWithoutPeer := bulk.SelectedRows != nil && !s.options.Liveness.IsPeerSiteGone()
	origin, err := s.sendFirstRow(ctx, tenant, &bulk, pins, emit)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isStopped := false
	batches := func(yield func(*rowBatch) bool) {
		for batch := range s.batchRows(tenant, bulk, origin, pins) {
			if isStopped = stopsWithoutPeer && s.options.Liveness.IsPeerSiteGone(); isStopped || !yield(batch) {
				return
			}
		}
	}
	for results := range s.submitBatches(ctx, tenant, batches) {
		watchdog.ReportProgress(ctx)
		if err == nil {
			if err = emit(results); err != nil {
				cancel()
			}
		}
	}
	if err != nil {
		return err
	}
	if isStopped {
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s lost site %s during the bulk send; repeat the request for this row", s.site, s.site.GetPeer()).WithNotApplied()
	}
	return ctx.Err()
}

// sendFirstRow returns the origin for the other rows. It only looks row 0 up unless that is selected.
// If row 0 exists, it clears bulk.QuotaDetail, because the other rows add no file.
func (s *BulkSender) sendFirstRow(ctx context.Context, tenant ids.Tenant, bulk *storeapi.BulkSend, pins pinResult, emit func([]storeapi.RowResult) error) (ids.Site, error) {
	request, isSelected := bulk.GetRow(0), bulk.IsRowSelected(0)
	key := s.envelopes.newCreateKey(tenant, request, 0).WithOrigin(s.envelopes.selectOrigin(bulk.PeerAttempt.NamesPeer()))
	batch := &rowBatch{shard: s.getShard(key), rowIndexes: []int{0}, operations: []*shard.Operation{newRowOperation(key, request, pins, bulk)}, size: request.SizeVT()}
	if !isSelected {
		batch.operations[0].Kind = shard.OperationKind_OPERATION_KIND_FIND_CREATE
	}
	admissionContext, cancel := context.WithTimeoutCause(ctx, maxBulkAdmissionWait, errBulkQueueFull)
	permit, err := s.bulkScheduler.waitForPermit(admissionContext, tenant, batch.getCost())
	if cancel(); err != nil {
		return s.site, err
	}
	first := s.submitBatch(ctx, permit, batch)[0]
	switch {
	case !isSelected && errors.Is(first.Err, errNoReceipt):
		return s.site.GetPeer(), nil
	case first.Err == nil || problem.HasCode(first.Err, problem.Purged):
		bulk.QuotaDetail = ""
	case isSelected:
		return s.site, first.Err
	default:
		return s.site, problem.MarkNotApplied(first.Err)
	}
	if isSelected {
		err = emit([]storeapi.RowResult{first})
	}
	// The answer for a purged row 0 names no origin.
	return s.envelopes.selectOrigin(bulk.PeerAttempt.NamesPeer() || first.Err != nil || first.Receipt.EnvelopeID.Origin != s.site), err
}

// batchRows groups the selected rows after row 0 by shard.
func (s *BulkSender) batchRows(tenant ids.Tenant, bulk storeapi.BulkSend, origin ids.Site, pins pinResult) iter.Seq[*rowBatch] {
	return s.batchOperations(func(yield func(int, *shard.Operation) bool) {
		for rowIndex := 1; rowIndex < bulk.RowCount; rowIndex++ {
			if !bulk.IsRowSelected(rowIndex) {
				continue
			}
			request := bulk.GetRow(rowIndex)
			key := s.envelopes.newCreateKey(tenant, request, rowIndex).WithOrigin(origin)
			if !yield(rowIndex, newRowOperation(key, request, pins, &bulk)) {
				return
			}
		}
	})
}

// batchOperations groups operations, each with its row index, by shard. It holds at most one unfinished batch per shard.
func (s *BulkSender) batchOperations(operations iter.Seq2[int, *shard.Operation]) iter.Seq[*rowBatch] {
	return func(yield func(*rowBatch) bool) {
		batches := map[ids.Shard]*rowBatch{}
		for rowIndex, operation := range operations {
			id := s.getShard(ids.EnvelopeKey(operation.EnvelopeKey))
			if batches[id] == nil {
				batches[id] = &rowBatch{shard: id}
			}
			batch := batches[id]
			batch.rowIndexes, batch.operations = append(batch.rowIndexes, rowIndex), append(batch.operations, operation)
			if batch.size += operation.Request.SizeVT(); len(batch.operations) == maxBatchRows || batch.size >= maxBatchSize {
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
func (s *BulkSender) submitBatches(ctx context.Context, tenant ids.Tenant, batches iter.Seq[*rowBatch]) <-chan []storeapi.RowResult {
	results := make(chan []storeapi.RowResult)
	go func() {
		defer close(results)
		var running sync.WaitGroup
		defer running.Wait()
		// unreadSlots bounds the results that a slow client leaves in memory.
		unreadSlots := make(chan struct{}, maxUnreadBatchCount)
		for batch := range batches {
			unreadSlots <- struct{}{}
			permit, err := s.bulkScheduler.waitForPermit(ctx, tenant, batch.getCost())
			if err != nil {
				return
			}
			running.Go(func() {
				results <- s.submitBatch(ctx, permit, batch)
				<-unreadSlots
			})
		}
	}()
	return results
}

func (s *BulkSender) submitBatch(ctx context.Context, permit batchPermit, batch *rowBatch) []storeapi.RowResult {
	results, err := permit.runBatch(ctx, func() ([]*shard.Result, error) { return s.submitOperations(ctx, batch.shard, batch.operations) })
	rows := make([]storeapi.RowResult, len(batch.rowIndexes))
	for index, rowIndex := range batch.rowIndexes {
		rows[index] = storeapi.RowResult{RowIndex: rowIndex, Err: err}
		if err == nil {
			rows[index].Receipt, rows[index].Err = decodeReceipt(ids.EnvelopeKey(batch.operations[index].EnvelopeKey), results[index])
		}
	}
	return rows
}
