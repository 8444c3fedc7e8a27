package shard

import (
	"slices"
	"time"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
)

// maxForwardBatch bounds the operations of one forwarded call.
const maxForwardBatch = 64

// watchKey identifies the step for which a forwarded action waits in the mirror.
type watchKey struct {
	envelope  ids.EnvelopeKey
	requestID requestDigest
}

func (o *operation) getWatchKey() watchKey {
	return watchKey{o.key, newRequestDigest(o.Request.GetRequestId())}
}

// mayWriteAtPeer is false for a create of this site's origin, which is forwarded only to look up its key.
func (o *operation) mayWriteAtPeer() bool {
	return o.changesEnvelope() && (!isCreate(o.Request) || o.isCreateForPeer)
}

// forwardCreate lets the peer order a create that it may have in progress already. It returns false, and
// makes the create this site's own, if the peer is unreachable or this site knows the key.
func (l *leader) forwardCreate(o *operation) bool {
	if l.peer.isAbsent || l.peer.isGone() || l.peer.isEmpty() || l.machine.decideWrite(o.key, o.Request, 0).verdict != verdictAppend {
		l.adoptCreate(o)
		return false
	}
	l.forwardOperation(o)
	return true
}

func (l *leader) adoptCreate(o *operation) {
	l.stopWatchingMirror(o) // The watch has the old key.
	key := o.key.WithOrigin(l.machine.options.Site)
	o.Operation = o.NewAttempt(false) // The caller may still read the original.
	o.key, o.EnvelopeKey, o.isCreateForPeer = key, key[:], false
}

// forwardOperation sends an operation to the peer, unless it came from there.
func (l *leader) forwardOperation(o *operation) {
	table := &l.operations
	switch {
	case o.isForwarded:
		l.finishOperation(o, &Result{NeedsRetry: true})
	case l.peer.isGone() || l.peer.isEmpty():
		l.awaitHandoff(o)
	default:
		table.forwardQueue = append(table.forwardQueue, o.suspend())
		if o.mayWriteAtPeer() {
			// The step reaches the mirror one round trip before the home's reply.
			if table.mirrorWatchers == nil {
				table.mirrorWatchers, table.forwardedFiles = map[watchKey]*operation{}, map[ids.FileKey]*operation{}
			}
			table.mirrorWatchers[o.getWatchKey()], o.isMirrorWatching = o, true
			for _, file := range o.Request.GetFiles() {
				table.forwardedFiles[o.getFileKey(file)] = o
			}
		}
	}
}

func (l *leader) stopWatchingMirror(o *operation) {
	if o.isMirrorWatching {
		o.isMirrorWatching = false
		if key := o.getWatchKey(); l.operations.mirrorWatchers[key] == o {
			delete(l.operations.mirrorWatchers, key)
		}
		for _, file := range o.Request.GetFiles() {
			if key := o.getFileKey(file); l.operations.forwardedFiles[key] == o {
				delete(l.operations.forwardedFiles, key)
			}
		}
	}
}

func (o *operation) getFileKey(file *envelope.File) ids.FileKey {
	return ids.NewFileKey(o.key.GetTenant(), ids.Hash(file.Sha256))
}

// findUnpinnedFiles returns files without those that a forwarded action has pinned at epoch or later.
func (l *leader) findUnpinnedFiles(files []ids.FileInfo, epoch uint64) []ids.FileInfo {
	return slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool {
		o := l.operations.forwardedFiles[file.Key]
		return o != nil && o.pinEpoch >= epoch
	})
}

// wakeMirrorWatchers resumes the forwarded actions whose steps were just mirrored.
func (l *leader) wakeMirrorWatchers(mirrored []watchKey) {
	for _, key := range mirrored {
		if o := l.operations.mirrorWatchers[key]; o != nil {
			l.evaluateOperation(o)
		}
	}
}

// sendForwards batches the queued operations. Reads go apart from writes, because a call is answered
// only when all its operations are, and a write takes the home a round trip.
func (l *leader) sendForwards() {
	var writes, reads []suspension
	for _, waiter := range l.operations.forwardQueue {
		switch {
		case !waiter.isCurrent():
		case waiter.operation.mayWriteAtPeer():
			writes = append(writes, waiter)
		default:
			reads = append(reads, waiter)
		}
	}
	l.operations.forwardQueue = nil
	for _, waiters := range [...][]suspension{writes, reads} {
		for batch := range slices.Chunk(waiters, maxForwardBatch) {
			l.sendForwardBatch(batch)
		}
	}
}

func (l *leader) sendForwardBatch(waiters []suspension) {
	request, timeout := &Operations{}, time.Duration(0)
	for _, waiter := range waiters {
		o := waiter.operation
		o.isAtPeer, timeout = true, max(timeout, o.deadline.Sub(l.now))
		forwarded := o.NewAttempt(o.isAmbiguous)
		forwarded.PinEpoch = 0
		if isCreate(o.Request) && !o.isCreateForPeer {
			forwarded.Kind = OperationKind_OPERATION_KIND_FIND_CREATE
		}
		request.Operations = append(request.Operations, forwarded)
	}
	request.TimeoutMilliseconds = uint32(timeout.Milliseconds())
	call := &Call{Operations: request}
	acceptReply := l.preparePeerCall(call)
	l.environment.CallPeer(call, timeout+sweepInterval, func(reply *Reply, err error) {
		results := reply.GetResults()
		if len(results) != len(waiters) {
			results = make([]*Result, len(waiters))
		}
		isAccepted := !l.isStopped && acceptReply(reply, err) == nil
		for index, waiter := range waiters {
			if !waiter.isCurrent() {
				continue
			}
			o, result := waiter.operation, results[index]
			o.endForwarding(result)
			switch {
			case l.isStopped:
				l.abortOperation(o)
			case isAccepted && result != nil:
				l.handleForwardResult(o, result)
			default:
				l.parkOperation(o)
			}
		}
	})
}

// endForwarding records the peer's result for the forwarded copy, which is nil if it is unknown.
func (o *operation) endForwarding(result *Result) {
	o.isAtPeer, o.isAmbiguous = false, o.isAmbiguous || o.mayWriteAtPeer() && !result.isNotApplied()
}

func (l *leader) handleForwardResult(o *operation, result *Result) {
	switch {
	case result.NeedsRetry && !result.IsAmbiguous && o.isCreateForPeer:
		// The peer cannot create without asking this site, as during a catch-up.
		l.adoptCreate(o)
		l.evaluateOperation(o)
	case result.NeedsRetry:
		l.parkOperation(o)
	case result.Receipt == nil && result.Record == nil && result.Problem == nil:
		o.isKeyFreeAtPeer = true
		l.evaluateOperation(o)
	default:
		l.finishOperation(o, result)
	}
}
