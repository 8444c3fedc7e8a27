package blob

// This file copies archived files back to the hot tier.

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// Promotions have their own limits, so that a hung archive delays no transfer of a hot file.
const (
	maxLivePromotions   = 16
	maxPromotionBatches = maxDrainBatches / 2
)

// errArchiveFailed means that no hot tier has delivered a file, and that an archive which may hold it has failed.
var errArchiveFailed = errors.New("an archive that may hold the file cannot be read")

// hotMissError is the failure of a fetch that has found no hot copy. It wraps the result for a cluster without archives.
type hotMissError struct {
	error
	// peerAnswer is answerUnknown if peerErr is set.
	peerAnswer answer
	peerErr    error
}

// StartPromotions takes referenced files of which both sites have just ruled out a hot copy. A following Resolve joins their
// flights, which skip the reads of both hot tiers.
func (r *Resolver) StartPromotions(keys []ids.FileKey) {
	if !r.hasArchive() {
		return
	}
	for _, key := range keys[:min(len(keys), maxLivePromotions)] {
		r.startFlight(&r.peer.fetches, key, func(ctx context.Context, state *flight) error {
			return r.peer.promoteFile(ctx, key, state, &hotMissError{errAbsent, answerNotHot, nil})
		})
	}
}

// promoteFile continues the flight of a fetch after miss.
func (p *PeerReplicator) promoteFile(ctx context.Context, key ids.FileKey, state *flight, miss *hotMissError) error {
	if miss.peerAnswer != answerNotHot && !p.mayHaveBundles() {
		return miss.error
	}
	if err := state.acquireBudget(ctx, p.promotionSlots, 1); err != nil {
		return err
	}
	defer p.promotionSlots.Release(1)
	source, first := p.newArchiveSource(), newChunkRead(key, 0)
	if miss.peerAnswer != answerNotHot {
		source.readAtPeer = func(_ context.Context, read *chunkRead) error {
			read.answer = miss.peerAnswer
			return miss.peerErr
		}
	}
	switch err := source.readChunk(ctx, first); {
	case err != nil:
		return err
	case first.answer == answerAbsent:
		return errAbsent
	case first.answer == answerArchiveFailed:
		return newFileUnavailableError(key, errArchiveFailed)
	case !first.answer.isHeld():
		return newFileUnavailableError(key, errUncertain)
	case first.answer <= pack.ChunkSize && sha256.Sum256(first.data) != key.GetHash():
		return newFileUnavailableError(key, nil)
	}
	state.firstChunk = first
	close(state.located)
	return p.storeFetchedFile(ctx, key, false, func(origin pack.Origin) error {
		if first.answer <= pack.ChunkSize {
			return p.quorum.writeToSite(ctx, key, origin, first.data)
		}
		file := ids.FileInfo{Key: key, Size: int64(first.answer)}
		return p.downloader.copyLargeFile(ctx, file, state.observeReads(reuseFirstChunk(first, source.readChunk)), func() transfer.Sink {
			return p.quorum.openVerifiedCopy(transport.ChannelBulk, key, origin)
		})
	})
}

// DrainWithBases is DrainHot, followed by the promotion of the files that only an archive holds.
func (f *BacklogFetcher) DrainWithBases(ctx context.Context, files []ids.FileInfo, bases storeapi.Bases) []storeapi.DrainFailure {
	failures, misses := f.drainHotFiles(ctx, files, bases)
	if len(misses) == 0 {
		return failures
	}
	isMissed := map[ids.FileKey]bool{}
	for _, file := range misses {
		isMissed[file.Key] = true
	}
	failures = slices.DeleteFunc(failures, func(failure storeapi.DrainFailure) bool { return isMissed[failure.Key] })
	return append(failures, f.promoteFiles(ctx, misses)...)
}

func (f *BacklogFetcher) promoteFiles(ctx context.Context, files []ids.FileInfo) []storeapi.DrainFailure {
	source, lookupTime := &peerSource{fetcher: f}, time.Now()
	var failures failureList
	var running sync.WaitGroup
	for _, batch := range splitBatches(files) {
		if f.promotionBatches.Acquire(ctx, 1) != nil {
			failures.addFiles(batch...)
			continue
		}
		running.Go(func() {
			defer f.promotionBatches.Release(1)
			failures.addFiles(f.drainBatch(ctx, batch, source.pullFromArchives, f.promoteBatch, lookupTime)...)
		})
	}
	running.Wait()
	return source.classifyFailures(f.losses.dropAcceptedLosses(ctx, failures.files))
}

// pullFromArchives is a batchSource for files of which this site has no hot copy.
func (p *peerSource) pullFromArchives(ctx context.Context, reads []*chunkRead) error {
	for _, read := range reads {
		read.answer = answerAbsent
	}
	p.fetcher.readMissesFromArchive(ctx, ids.EnvelopeKey{}, reads)
	var misses, absent []*chunkRead
	for _, read := range reads {
		if read.answer == answerAbsent {
			absent = append(absent, read)
		}
		if !read.answer.isHeld() {
			p.fetcher.includeArchive(read, ids.EnvelopeKey{})
			read.answer, misses = answerUnknown, append(misses, read)
		}
	}
	if len(misses) == 0 {
		return nil
	}
	err := p.pullFromPeer(ctx, misses)
	p.recordLosses(ctx, absent)
	if len(misses) < len(reads) {
		return nil // The files that this site's archive has delivered are stored.
	}
	return err
}
