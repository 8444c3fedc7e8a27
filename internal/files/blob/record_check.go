package blob

// This file holds the search for intact copies that precedes the return of a record. It relies on no earlier check,
// so its duration grows with the size of the files.

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/admission"
)

const (
	// maxCheckBatchSize bounds the bytes of one query, unless it has a single file.
	maxCheckBatchSize = 32 << 20
	// The checks with several batches run maxCheckBatches per node and tenant at a time, and maxBatchesPerCheck each.
	maxCheckBatches, maxBatchesPerCheck = 8, 4
	sharedBatchCount                    = 1024
	// A query asks further nodes once it is slower than usualReadRate, and fails below minReadRate. Both are in bytes per second.
	usualReadRate, minReadRate = 256 << 20, 1 << 20
)

// getReadTime returns the time that the query needs at bytesPerSecond, beyond that of an ordinary lookup.
func (o *queryOptions) getReadTime(bytesPerSecond int64) time.Duration {
	return time.Duration(max(o.readSize-pack.ChunkSize, 0)) * time.Second / time.Duration(bytesPerSecond)
}

// findIntactCopies returns the location of each file. A holder has read the file's bytes since the call began.
func (r *Resolver) findIntactCopies(ctx context.Context, files []ids.FileInfo) ([]location, error) {
	batches := splitBatchesBySize(files, maxCheckBatchSize)
	if len(batches) <= 1 {
		return r.checkBatch(ctx, files)
	}
	admission.ReleaseTicket(ctx) // No step may queue behind a long check.
	locations, minRun := make([]location, len(files)), r.batchChecks.GetNextNumber()
	slots, releaseSlots := r.checkSlots.getSlots(files[0].Key.GetTenant())
	defer releaseSlots()
	err := watchdog.RunUntimed(ctx, func() error {
		var checks errgroup.Group
		checks.SetLimit(maxBatchesPerCheck)
		remainder := locations
		for _, batch := range batches {
			results := remainder[:len(batch)]
			remainder = remainder[len(batch):]
			checks.Go(func() error {
				found, err := r.shareBatchCheck(ctx, batch, minRun, slots)
				copy(results, found)
				return err
			})
		}
		return checks.Wait()
	})
	return locations, err
}

// batchResult is the result of checkBatch, whose only errors are those of its context.
type batchResult struct {
	locations []location
	err       error
}

// shareBatchCheck lets the readers of one record use one slot and one query, which ends only with the last of them.
func (r *Resolver) shareBatchCheck(ctx context.Context, batch []ids.FileInfo, minRun syncutil.RunNumber, slots *semaphore.Weighted) ([]location, error) {
	digest := ids.Hash(sha256.Sum256(ids.JoinFileKeys(getKeys(batch))))
	runCtx, removeWaiter := r.batchContexts.addWaiter(digest)
	defer removeWaiter()
	runCheck := func() (result batchResult) {
		if result.err = slots.Acquire(runCtx, 1); result.err == nil {
			defer slots.Release(1)
			result.locations, result.err = r.checkBatch(runCtx, batch)
		}
		return result
	}
	results := make(chan []location, 1)
	go func() {
		for ctx.Err() == nil {
			if result, err := r.batchChecks.GetResult(ctx, digest, minRun, runCheck); err == nil && result.err == nil {
				results <- result.locations
				return
			}
			minRun = r.batchChecks.GetNextNumber() // The run had lost its last waiter before this request arrived.
		}
	}()
	select {
	case locations := <-results:
		return locations, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// checkSlotTable has an entry for each tenant with a running check, so that no tenant waits for another. The zero value is ready for use.
type checkSlotTable struct {
	mutex   sync.Mutex
	tenants map[ids.Tenant]*tenantCheckSlots
}

type tenantCheckSlots struct {
	slots     *semaphore.Weighted
	userCount int
}

func (t *checkSlotTable) getSlots(tenant ids.Tenant) (slots *semaphore.Weighted, release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.tenants == nil {
		t.tenants = map[ids.Tenant]*tenantCheckSlots{}
	}
	entry := t.tenants[tenant]
	if entry == nil {
		entry = &tenantCheckSlots{slots: semaphore.NewWeighted(maxCheckBatches)}
		t.tenants[tenant] = entry
	}
	entry.userCount++
	return entry.slots, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if entry.userCount--; entry.userCount == 0 {
			delete(t.tenants, tenant)
		}
	}
}

func (r *Resolver) checkBatch(ctx context.Context, files []ids.FileInfo) (locations []location, err error) {
	options := queryOptions{mode: modeVerify, keys: getKeys(files)}
	for _, file := range files {
		options.readSize += max(file.Size, 0)
	}
	// Many small files take longer than their size implies. That wait ends with a negative answer, so it delays no fetch.
	options.checkTimeout = computeCheckTimeout(files) - options.getReadTime(minReadRate)
	isLong := options.readSize > pack.ChunkSize || options.checkTimeout > 0
	// No check of a small file is ever reused, but without forbidsReuse a node abandons it after queryTimeout.
	options.forbidsReuse = isLong && r.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules)
	if !isLong {
		return r.quorum.runQuery(ctx, options)
	}
	err = watchdog.RunUntimed(ctx, func() error {
		locations, err = r.quorum.runQuery(ctx, options)
		return err
	})
	return locations, err
}
