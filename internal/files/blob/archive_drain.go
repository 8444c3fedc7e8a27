package blob

// This file holds what the drain of a site with an archive needs beyond Drain.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
)

type purgeCheckKey struct{}

// WithPurgeCheck makes a drain report no loss of a file for which isPurged is true. A purge removes an evicted file at once, also during a catch-up.
func WithPurgeCheck(ctx context.Context, isPurged func(ids.FileKey) bool) context.Context {
	return context.WithValue(ctx, purgeCheckKey{}, isPurged)
}

func isOwedForPurge(ctx context.Context, key ids.FileKey) bool {
	isPurged, isSet := ctx.Value(purgeCheckKey{}).(func(ids.FileKey) bool)
	return isSet && isPurged(key)
}

// DrainBundled takes files that an intact bundle of this site contains, and promotes those that the peer site has not evicted.
// With needsAnswer, a file fails if the peer site cannot tell.
func (f *BacklogFetcher) DrainBundled(ctx context.Context, files []ids.FileInfo, needsAnswer bool) (failures []storeapi.DrainFailure) {
	for page := range slices.Chunk(files, maxBatchFiles) {
		missing, _ := f.resolver.findUnpinned(ctx, page) // An error gives all files.
		existences, _ := f.resolver.peer.fetchExistences(ctx, getKeys(missing))
		var unevicted []ids.FileInfo
		for index, file := range missing {
			if existences[index] == existenceProven {
				unevicted = append(unevicted, file)
			} else if needsAnswer && (existences[index] == existenceUnknown || existences[index] == existenceUncertain) {
				failures = append(failures, storeapi.DrainFailure{Key: file.Key})
			}
		}
		failures = append(failures, f.promoteFiles(ctx, unevicted)...)
	}
	return failures
}

// PromoteFromBundle stores file as an upload, unless it is durable at this site. readRange returns verified bytes from a bundle
// that no locator names, and its error is the result.
func (f *BacklogFetcher) PromoteFromBundle(ctx context.Context, file ids.FileInfo, readRange func(ctx context.Context, offset, length int64) ([]byte, error)) error {
	if err := f.promotionBatches.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.promotionBatches.Release(1)
	var firstReadErr atomic.Pointer[error]
	source := func(ctx context.Context, reads []*chunkRead) error {
		for _, read := range reads {
			offset := int64(read.index) * pack.ChunkSize
			data, err := readRange(ctx, offset, min(file.Size-offset, pack.ChunkSize))
			if err != nil {
				firstReadErr.CompareAndSwap(nil, &err)
				return err
			}
			read.answer, read.data = answer(file.Size), data
		}
		return nil
	}
	if len(f.drainBatch(ctx, []ids.FileInfo{file}, source, f.copyBatchToSite, time.Time{})) == 0 {
		return nil
	}
	if err := firstReadErr.Load(); err != nil {
		return *err
	}
	return newNoAnswerError(file.Key)
}
