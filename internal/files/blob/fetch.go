package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// UnknownSize is the FileInfo.Size of a file that is known only by its key.
const UnknownSize = -1

// searchRetryTimeout covers a node that joins, starts or pauses, and meanwhile cannot confirm that it lacks a file.
const searchRetryTimeout = 2 * time.Second

// minFetchCost limits fetchBudget to 256 transfers at a time, however small the files.
const minFetchCost = maxFetchBytes / 256

func getFetchCost(size int64) int64 {
	if size == UnknownSize {
		return pack.ChunkSize
	}
	return min(max(size, minFetchCost), pack.ChunkSize)
}

// startFetch makes a file durable at this site at live priority, from a hot copy here or at the peer
// site, or else from an archive. The flight ends with errAbsent if none of these has the file.
func (p *PeerReplicator) startFetch(file ids.FileInfo) *flight {
	return p.startFlight(&p.fetches, file.Key, func(ctx context.Context, state *flight) error {
		err := p.fetchHotCopy(ctx, file, state)
		if miss, isMiss := errors.AsType[*hotMissError](err); isMiss {
			return p.promoteFile(ctx, file.Key, state, miss)
		}
		return err
	})
}

func (p *PeerReplicator) fetchHotCopy(ctx context.Context, file ids.FileInfo, state *flight) error {
	if file.Size > pack.ChunkSize {
		if err := state.acquireBudget(ctx, p.largeFetchSlots, 1); err != nil {
			return err
		}
		defer p.largeFetchSlots.Release(1)
	}
	first, isAtPeer, err := p.fetchFirstChunk(ctx, file, state)
	if err != nil || first.answer <= pack.ChunkSize {
		return err
	}
	source := func(ctx context.Context, read *chunkRead) error {
		switch {
		case read.index == 0:
			read.answer, read.data = state.firstChunk.answer, state.firstChunk.data
			return nil
		case isAtPeer:
			return p.fetchFromPeer(ctx, transport.ChannelBulkStream, read)
		default:
			return p.downloader.readLiveChunk(ctx, read)
		}
	}
	file.Size = int64(first.answer)
	copyFile := func() error {
		return p.storeFetchedFile(ctx, file.Key, isAtPeer, func(origin pack.Origin) error {
			return p.downloader.copyLargeFile(ctx, file, state.observeReads(source), func() transfer.Sink {
				return p.quorum.openVerifiedCopy(transport.ChannelBulk, file.Key, origin)
			})
		})
	}
	if !isAtPeer {
		return copyFile()
	}
	return p.runClaimedTransfer(ctx, state.newClaimedTransfer(ctx, file.Key, p.options.GetSiteNodes(), func() bool {
		locations, err := p.quorum.runQuery(ctx, queryOptions{mode: modePin, keys: []ids.FileKey{file.Key}})
		return err == nil && locations[0].isDurable()
	}, copyFile))
}

// fetchFirstChunk publishes the first chunk in state, and stores it if it is the whole file.
func (p *PeerReplicator) fetchFirstChunk(ctx context.Context, file ids.FileInfo, state *flight) (read *chunkRead, isAtPeer bool, err error) {
	cost := getFetchCost(file.Size)
	if err := state.acquireBudget(ctx, p.fetchBudget, cost); err != nil {
		return nil, false, err
	}
	defer p.fetchBudget.Release(cost)
	read = newChunkRead(file.Key, 0)
	p.quorum.readFromSite(ctx, transport.ChannelBulk, []*chunkRead{read})
	if isAtPeer = !read.answer.isHeld(); isAtPeer {
		siteAnswer := read.answer
		if err := p.fetchFromPeer(ctx, transport.ChannelBulk, read); err != nil {
			return nil, false, &hotMissError{err, answerUnknown, err}
		}
		if siteAnswer == answerAbsent && read.answer == answerAbsent {
			return nil, false, &hotMissError{errAbsent, read.answer, nil}
		}
		if !read.answer.isHeld() {
			return nil, false, &hotMissError{newFileUnavailableError(file.Key, errUncertain), read.answer, nil}
		}
		if read.answer <= pack.ChunkSize && sha256.Sum256(read.data) != file.Key.GetHash() {
			return nil, false, newFileUnavailableError(file.Key, nil)
		}
	}
	state.firstChunk = read
	close(state.located)
	if read.answer <= pack.ChunkSize {
		err = p.storeFetchedFile(ctx, file.Key, isAtPeer, func(origin pack.Origin) error { return p.quorum.writeToSite(ctx, file.Key, origin, read.data) })
	}
	return read, isAtPeer, err
}

// fetchForRequest is startFetch for a caller that reports errAbsent to a client. A flight that began
// before requestTime may have looked before the file's upload was acknowledged, so only a later
// flight's errAbsent counts. An inconclusive search is repeated for searchRetryTimeout. wait returns the outcome of a flight.
func (p *PeerReplicator) fetchForRequest(ctx context.Context, key ids.FileKey, requestTime time.Time, wait func(*flight) error) error {
	var retryStartTime time.Time
	for {
		state := p.startFetch(ids.FileInfo{Key: key, Size: UnknownSize})
		switch err := wait(state); {
		case isOutdatedFailure(err, state.startTime, requestTime):
		case errors.Is(err, errUncertain):
			retryStartTime = cmp.Or(retryStartTime, time.Now())
			if time.Since(retryStartTime) > searchRetryTimeout || clock.Sleep(ctx, min(transfer.GetCheckDelay(retryStartTime), maxRetryDelay)) != nil {
				return err
			}
		default:
			return err
		}
	}
}

// isOutdatedFailure reports whether a flight that began at startTime has failed for a cause that a later flight may not meet.
func isOutdatedFailure(err error, startTime, requestTime time.Time) bool {
	// The copies that an earlier flight has read or stored may have been found damaged since, even by this request.
	failure, isProblem := errors.AsType[*problem.Error](err)
	hasOtherCause := errors.Is(err, errUncertain) || errors.Is(err, errArchiveFailed) || errors.Is(err, ErrPeerGone)
	hasLostCopies := isProblem && !hasOtherCause && (failure.Reason == problem.ReasonNoQuorum || failure.Reason == problem.ReasonFileUnavailable)
	return (errors.Is(err, errAbsent) || hasLostCopies) && !startTime.After(requestTime)
}

// fetchFiles returns each file's error. As in fetchForRequest, errAbsent comes from a search after requestTime.
func (p *PeerReplicator) fetchFiles(ctx context.Context, files []ids.FileInfo, requestTime time.Time) []error {
	var startTimes []time.Time
	errs := runFlights(ctx, files, func(file ids.FileInfo) *flight {
		state := p.startFetch(file)
		startTimes = append(startTimes, state.startTime)
		return state
	})
	// startTimes is shorter than errs if ctx ended before every flight had started.
	for index, startTime := range startTimes {
		if isOutdatedFailure(errs[index], startTime, requestTime) {
			errs[index] = p.fetchForRequest(ctx, files[index].Key, requestTime, func(state *flight) error { return state.waitUntilFinished(ctx) })
		}
	}
	return errs
}
