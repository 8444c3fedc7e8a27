package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/timing"
	"serafin.example/store/internal/transport"
)

// liveReader reads single chunks from this site for requests that wait for them.
type liveReader struct {
	quorum *QuorumClient
	cache  *chunkCache
	hedger hedger
}

// isLiveRead reports whether reads is one chunk that a request waits for.
func isLiveRead(channel transport.Channel, reads []*chunkRead) bool {
	return len(reads) == 1 && channel != transport.ChannelBulkBacklog
}

// readCached is readFromSite for a whole chunk. A cached chunk is returned only after a replica has checked
// its own copy, so a deleted or damaged file gets the same answer as without the cache.
func (l *liveReader) readCached(ctx context.Context, channel transport.Channel, read *chunkRead) {
	key := chunkKey{read.key, read.index}
	result := l.cache.requestChunk(key)
	if result.transferEnded != nil {
		select {
		case <-result.transferEnded:
			result = l.cache.getChunk(key)
		case <-ctx.Done():
			read.answer = answerUnknown
			return
		}
	}
	if result.isHit {
		locations, err := l.quorum.runQuery(ctx, queryOptions{mode: modeVerify, keys: []ids.FileKey{read.key}})
		if err == nil && locations[0].holderCount > 0 {
			read.answer = answer(result.chunk.fileSize)
			read.setShared(result.chunk.Shared)
			return
		}
		result.chunk.Release()
	}
	if result.ownsTransfer {
		defer l.cache.finishTransfer(read)
	}
	l.quorum.readFromSite(ctx, channel, []*chunkRead{read})
}

// readHedged is readFromNode for a node of this site. If that is late it also asks another replica, and takes the first copy.
func (l *liveReader) readHedged(ctx context.Context, node ids.NodeID, channel transport.Channel, read *chunkRead) error {
	if read.index == 0 {
		defer timing.StartSpan(ctx).EndSpan(timing.StageFileRead, node)
	}
	attemptCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, second := time.Now(), *read
	secondResults := make(chan *chunkRead, 1)
	timer := time.AfterFunc(l.hedger.getDelay(), func() {
		other, isFound := l.quorum.selector.selectOtherReplica(second.key.GetGroup(), node)
		if isFound && l.hedger.tryHedge(second.estimateSize(), time.Since(startTime)) &&
			l.quorum.readStoredBytes(attemptCtx, other, channel, []*chunkRead{&second}) == nil && second.answer.isHeld() {
			secondResults <- &second
			cancel()
		}
	})
	err := l.quorum.readStoredBytes(attemptCtx, node, channel, []*chunkRead{read})
	timer.Stop()
	select {
	case result := <-secondResults:
		*read, err = *result, nil
	default:
	}
	if read.answer.isHeld() {
		l.hedger.recordCompletion(read.estimateSize(), time.Since(startTime))
	}
	l.quorum.completeReads(ctx, channel, []*chunkRead{read})
	return err
}
