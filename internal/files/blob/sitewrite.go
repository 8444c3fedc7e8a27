package blob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// substituteDelay is the wait after which a write without a quorum starts to look for stalled nodes.
const substituteDelay = 50 * time.Millisecond

// targetState is the progress of a write on one node.
type targetState uint8

const (
	targetUnused targetState = iota
	targetPending
	targetStored
	targetFailed
)

// siteWrite is the transfer.Sink that makes a file durable and pinned at this site. It forwards each segment
// to three nodes, and succeeds with the second commit. Repair supplies the copy of a node that fails.
type siteWrite struct {
	quorum  *QuorumClient
	channel transport.Channel
	writeHeader
	origin      pack.Origin
	description []byte
	order       nodeOrder
	// streams has the first targets of order.nodes.
	streams []*transfer.Stream
	size    int64
	// onRemoteCopy, unless nil, is called for each other node that has stored the file, also after the write has succeeded.
	onRemoteCopy func(ids.NodeID)
	// onFirstTargetReply, unless nil, is called when the commit of streams[0] has ended.
	onFirstTargetReply func()

	// The fields below are set by Commit.
	ctx       context.Context
	done      func([]byte, error)
	span      timing.Span
	startTime time.Time

	mutex sync.Mutex
	// retained holds the bytes for substitutes while isRetained.
	retained iobuffer.Sequence
	// states is parallel to order.nodes.
	states  [maxListLength]targetState
	outcome writeOutcome
	// holder is the last node that has stored the file.
	holder                   ids.NodeID
	isFinished, isRepetition bool
	timer                    *eventloop.Timer
	// hedgeTime is when the write becomes late. It is zero if the write may not hedge, or has done so.
	hedgeTime time.Time
	// waiters are called when the write has stopped.
	waiters []func()
}

// siteWriteTable is a direct-mapped table of the writes that are committing. A collision hides the earlier one.
type siteWriteTable [recentSlotCount]atomic.Pointer[siteWrite]

// addWaiter reports whether a write of key is running, and if so calls resume when it has stopped.
func (t *siteWriteTable) addWaiter(key ids.FileKey, resume func()) bool {
	w := t[getSlotIndex(key)].Load()
	if w == nil || w.key != key {
		return false
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isFinished {
		w.waiters = append(w.waiters, resume)
	}
	return !w.isFinished
}

// writeOutcome accumulates the results of one file's writes to the nodes of its list.
type writeOutcome struct {
	storedCount int
	isRenewal   bool
	failure     error
}

func (o *writeOutcome) addResult(isNew bool, err error) {
	if err == nil || errors.Is(err, errPlacementChanged) {
		o.isRenewal = o.isRenewal || !isNew
	}
	if err == nil {
		o.storedCount++
	}
	o.failure = errors.Join(o.failure, err)
}

// getError returns nil if a write quorum has stored the file.
func (o *writeOutcome) getError(listLength int) error {
	quorum := placement.GetFileWriteQuorum(listLength)
	if o.storedCount >= quorum {
		return nil
	}
	reason := problem.ReasonNoQuorum
	if isDiskFullError(o.failure) {
		reason = problem.ReasonDiskFull
	}
	return newUnavailableError(reason, "the file could not be stored on enough nodes", o.failure)
}

// openSiteWrite takes bytes whose hash the caller verifies before Commit.
func (c *QuorumClient) openSiteWrite(channel transport.Channel, key ids.FileKey) *siteWrite {
	return c.openWriteWithOrigin(channel, key, pack.OriginUpload)
}

// openWriteWithOrigin does not verify the placement unless origin is pack.OriginUpload, so the caller must then pin the file.
func (c *QuorumClient) openWriteWithOrigin(channel transport.Channel, key ids.FileKey, origin pack.Origin) *siteWrite {
	sent, files := c.getStamp()
	if origin != pack.OriginUpload {
		sent = c.getCopyStamp(origin)
	}
	order, targetCount := c.selector.selectWriteTargets(files.Groups[key.GetGroup()].Nodes, channel)
	w := &siteWrite{quorum: c, channel: channel, writeHeader: writeHeader{key, sent}, origin: origin, order: order}
	w.description, w.streams = w.encodeHeader(), make([]*transfer.Stream, targetCount)
	for index := range w.streams {
		w.streams[index], w.states[index] = c.links.OpenStream(w.order.nodes[index], channel, w.description), targetPending
	}
	return w
}

// startSiteWrite writes a copy of a verified file of one chunk. It does not block, and done must not block.
func (c *QuorumClient) startSiteWrite(channel transport.Channel, key ids.FileKey, origin pack.Origin, data []byte, done func(error)) {
	file := iobuffer.CopyShared(data)
	defer file.Release()
	c.openWriteWithOrigin(channel, key, origin).Commit(c.ctx, file, func(_ []byte, err error) { done(err) })
}

// writeToSite is the blocking form of startSiteWrite, at live priority.
func (c *QuorumClient) writeToSite(ctx context.Context, key ids.FileKey, origin pack.Origin, data []byte) error {
	results := make(chan error, 1)
	c.startSiteWrite(transport.ChannelBulk, key, origin, data, func(err error) { results <- err })
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *siteWrite) isRetained() bool { return w.size <= transfer.InitialWindow }

func (w *siteWrite) isLive() bool { return w.channel != transport.ChannelBulkBacklog }

func (w *siteWrite) retainSegment(segment iobuffer.Shared) {
	if w.size += int64(len(segment.Data)); w.isRetained() {
		w.retained.AppendPart(segment)
	} else {
		w.retained.Release()
	}
}

func (w *siteWrite) WriteSegment(ctx context.Context, segment iobuffer.Shared) error {
	w.retainSegment(segment)
	err := transfer.WriteToQuorum(ctx, w.streams, placement.GetFileWriteQuorum(w.order.length), segment)
	if err != nil || w.isRetained() || slices.ContainsFunc(w.streams, func(stream *transfer.Stream) bool { return stream.GetFailure() == nil }) {
		return err
	}
	for _, stream := range w.streams {
		w.outcome.addResult(false, stream.GetFailure())
	}
	return w.outcome.getError(w.order.length)
}

func (w *siteWrite) Abort() {
	w.retained.Release()
	for _, stream := range w.streams {
		stream.Abort()
	}
}

// Commit never blocks. It continues after ctx has ended, except to copy a large file again.
func (w *siteWrite) Commit(ctx context.Context, last iobuffer.Shared, done func([]byte, error)) {
	if err := w.quorum.checkNoRecentStall(); err != nil {
		w.Abort()
		done(nil, newUnavailableError(problem.ReasonNoQuorum, "the file could not be stored on enough nodes", err))
		return
	}
	w.retainSegment(last)
	w.ctx, w.done, w.span, w.startTime = ctx, done, timing.StartSpan(ctx), time.Now()
	w.quorum.writes[getSlotIndex(w.key)].Store(w)
	w.mutex.Lock()
	if len(w.streams) == 0 {
		w.finishAndUnlock()
		return
	}
	if len(w.streams) < w.order.upCount && w.isRetained() {
		delay := substituteDelay
		if lateLatency, isKnown := w.quorum.copyHedges.getLateLatency(w.size); isKnown && w.isLive() {
			delay, w.hedgeTime = min(delay, lateLatency), w.startTime.Add(lateLatency)
		}
		w.timer = eventloop.AfterFunc(delay, w.replaceStalledNodes)
	}
	w.mutex.Unlock()
	for index, stream := range w.streams {
		w.commitTarget(index, stream, last)
	}
}

func (w *siteWrite) commitTarget(index int, stream *transfer.Stream, last iobuffer.Shared) {
	stream.Commit(w.ctx, last, func(reply []byte, err error) {
		isNew, err := decodeWriteResult(reply, err)
		w.receiveResult(index, isNew, err)
	})
}

// addSubstituteAndUnlock sends the retained bytes to order.nodes[index].
func (w *siteWrite) addSubstituteAndUnlock(index int) {
	w.states[index] = targetPending
	file := w.retained.TakePrefix(w.retained.Size)
	defer file.Release()
	w.retained.AppendPart(file)
	w.mutex.Unlock()
	w.commitTarget(index, w.quorum.links.OpenStream(w.order.nodes[index], w.channel, w.description), file)
}

func (w *siteWrite) receiveResult(index int, isNew bool, err error) {
	node, isMoved := w.order.nodes[index], errors.Is(err, errPlacementChanged)
	if err == nil && node != w.quorum.self && w.onRemoteCopy != nil {
		w.onRemoteCopy(node)
	}
	if index == 0 && w.onFirstTargetReply != nil {
		w.onFirstTargetReply()
	}
	w.mutex.Lock()
	if w.isFinished {
		w.mutex.Unlock()
		if err != nil {
			w.quorum.groups.addHint(w.key.GetGroup(), node)
		}
		return
	}
	if w.states[index] = targetStored; err != nil {
		w.states[index] = targetFailed
	}
	if w.outcome.addResult(isNew, err); err == nil || isMoved {
		w.holder = node
	}
	spareIndex := slices.Index(w.states[:w.order.upCount], targetUnused)
	switch {
	case w.outcome.storedCount >= placement.GetFileWriteQuorum(w.order.length):
		w.finishAndUnlock()
	case isMoved:
		w.repeatAndUnlock(true)
	case err != nil && spareIndex >= 0 && w.isRetained():
		w.addSubstituteAndUnlock(spareIndex)
	case slices.Contains(w.states[:], targetPending):
		w.mutex.Unlock()
	case !w.isRetained() && w.holder != 0 && !w.isRepetition:
		w.repeatAndUnlock(false)
	default:
		w.finishAndUnlock()
	}
}

func (w *siteWrite) stopAndUnlock() {
	w.isFinished = true
	if w.timer != nil {
		w.timer.Stop()
	}
	w.mutex.Unlock()
	w.quorum.writes[getSlotIndex(w.key)].CompareAndSwap(w, nil)
	for _, resume := range w.waiters {
		resume()
	}
}

func (w *siteWrite) finishAndUnlock() {
	err := w.outcome.getError(w.order.length)
	if err == nil {
		if w.origin == pack.OriginUpload {
			w.quorum.sitePins.addFile(ids.FileInfo{Key: w.key, Size: w.size}, w.stamp.epoch)
		}
		if w.isLive() && w.isRetained() {
			w.quorum.copyHedges.recordTransfer(w.startTime, time.Now(), w.size)
		}
	}
	w.stopAndUnlock()
	// An earlier hint could arrive before the file is on the other nodes, and find nothing to repair.
	for index, node := range w.order.nodes[:w.order.length] {
		if w.states[index] == targetUnused || w.states[index] == targetFailed {
			w.quorum.groups.addHint(w.key.GetGroup(), node)
		}
	}
	w.reportResult(err)
}

func (w *siteWrite) reportResult(err error) {
	w.retained.Release()
	if w.span.EndSpan(timing.StageLocalCopies, w.holder); err != nil {
		w.done(nil, err)
	} else {
		w.done(encodeWriteResult(!w.outcome.isRenewal, nil))
	}
}

// replaceStalledNodes writes to a substitute if the nodes that still answer writes are no quorum. A
// node that is merely slow still answers other writes, and a stalled substitute gets none, so a
// saturated disk receives no additional writes beyond the budget of hedges.
func (w *siteWrite) replaceStalledNodes() {
	w.mutex.Lock()
	expectedCount, spareIndex := w.outcome.storedCount, -1
	for index, node := range w.order.nodes[:w.order.upCount] {
		switch {
		case w.quorum.links.IsWriteStalled(node):
		case w.states[index] == targetPending:
			expectedCount++
		case w.states[index] == targetUnused && spareIndex < 0:
			spareIndex = index
		}
	}
	if !w.isFinished {
		w.timer.Reset(transfer.GetCheckDelay(w.startTime))
	}
	if !w.isFinished && spareIndex >= 0 && (expectedCount < placement.GetFileWriteQuorum(w.order.length) || w.reserveHedge(spareIndex)) {
		w.addSubstituteAndUnlock(spareIndex)
		return
	}
	w.mutex.Unlock()
}

// reserveHedge reports whether a late write may add order.nodes[spareIndex]. That node must be able to complete the quorum.
func (w *siteWrite) reserveHedge(spareIndex int) bool {
	now := time.Now()
	if w.hedgeTime.IsZero() || now.Before(w.hedgeTime) || spareIndex >= w.order.preferredCount || w.outcome.storedCount == 0 || !w.quorum.copyHedges.reserveHedge(now, w.size) {
		return false
	}
	w.hedgeTime = time.Time{}
	return true
}
