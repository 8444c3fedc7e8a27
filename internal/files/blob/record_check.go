package blob

// This file holds the search for intact copies that precedes the return of a record. It relies on no earlier check,
// so its duration grows with the size of the files.

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/flow/admission"
)

const (
	// maxCheckBatchSize bounds the bytes of one query, unless it has a single file.
	maxCheckBatchSize = 32 << 20
	// The checks with several batches run maxCheckBatches per node at a time, and maxBatchesPerCheck each.
	maxCheckBatches, maxBatchesPerCheck = 8, 4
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
	locations := make([]location, len(files))
	err := watchdog.RunUntimed(ctx, func() error {
		var checks errgroup.Group
		checks.SetLimit(maxBatchesPerCheck)
		remainder := locations
		for _, batch := range batches {
			results := remainder[:len(batch)]
			remainder = remainder[len(batch):]
			checks.Go(func() error {
				if err := r.checkBatchSlots.Acquire(ctx, 1); err != nil {
					return err
				}
				defer r.checkBatchSlots.Release(1)
				found, err := r.checkBatch(ctx, batch)
				copy(results, found)
				return err
			})
		}
		return checks.Wait()
	})
	return locations, err
}

func (r *Resolver) checkBatch(ctx context.Context, files []ids.FileInfo) (locations []location, err error) {
	options := queryOptions{mode: modeVerify, keys: getKeys(files)}
	hasLargeFile := false
	for _, file := range files {
		options.readSize += max(file.Size, 0)
		hasLargeFile = hasLargeFile || file.Size > pack.ChunkSize
	}
	// No check of a small file is ever reused.
	options.forbidsReuse = options.readSize > pack.ChunkSize && r.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules)
	if !hasLargeFile {
		return r.quorum.runQuery(ctx, options)
	}
	err = watchdog.RunUntimed(ctx, func() error {
		locations, err = r.quorum.runQuery(ctx, options)
		return err
	})
	return locations, err
}
