package shard

import (
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

// A forwarded call has at most maxForwardBatch operations. Their requests, or the records that they read, have at most
// maxForwardSize bytes unless there is only one, because each operation waits for all bytes of its call.
const (
	maxForwardBatch = 64
	maxForwardSize  = 256 << 10
)

// watchKey identifies the step for which a forwarded action waits in the mirror.
type watchKey struct {
	envelope  ids.EnvelopeKey
	requestID requestDigest
}

// forwarder sends operations to their home at the peer site, and watches the mirror for their steps.
type forwarder struct {
	*leadership
	peer       *peerView
	operations *operationScheduler

	forwardQueue   []suspension
	mirrorWatchers map[watchKey]*operation
	sharedReads    map[pageKey]*sharedRead
}

// newWatchKey uses only the CreateKey of a create, because the peer's id epoch is unknown.
func newWatchKey(key ids.EnvelopeKey, request *envelope.Request) watchKey {
	if isCreate(request) {
		clear(key[len(ids.CreateKey{}):])
	}
	return watchKey{key, newRequestDigest(request.GetRequestId())}
}

func (o *operation) getWatchKey() watchKey { return newWatchKey(o.key, o.Request) }

// mayWriteAtPeer is false for a create that is forwarded only to look up its key.
func (o *operation) mayWriteAtPeer() bool {
	return o.changesEnvelope() && (!isCreate(o.Request) || o.isCreateForPeer)
}

func (o *operation) isAction() bool {
	return o.Kind == OperationKind_OPERATION_KIND_WRITE && !isCreate(o.Request)
}

// forwardOperation sends an operation to the peer, unless it came from there.
func (f *forwarder) forwardOperation(o *operation) {
	switch {
	case o.isForwarded:
		f.operations.finishOperation(o, &Result{NeedsRetry: true, IsAmbiguous: o.isAmbiguous})
	case f.peer.isOutOfService():
		f.operations.awaitHandoff(o)
	case !o.isAction() && !f.operations.evaluator.ensureLeadership(o):
		// The call's report then replaces a probe of the home. For an action, deliverHomeResult confirms it afterwards.
	default:
		f.forwardQueue = append(f.forwardQueue, o.suspend())
		if o.mayWriteAtPeer() {
			// The step reaches the mirror one round trip before the home's reply.
			if f.mirrorWatchers == nil {
				f.mirrorWatchers = map[watchKey]*operation{}
			}
			f.mirrorWatchers[o.getWatchKey()], o.isMirrorWatching = o, true
			f.environment.PrefetchPins(o.Request.GetFileInfos(o.key.GetTenant()))
		}
	}
}

func (f *forwarder) stopWatchingMirror(o *operation) {
	if o.isMirrorWatching {
		o.isMirrorWatching = false
		if key := o.getWatchKey(); f.mirrorWatchers[key] == o {
			delete(f.mirrorWatchers, key)
		}
	}
}

// wakeMirrorWatchers resumes the forwarded actions whose steps the command with proposalNumber has just mirrored.
func (f *forwarder) wakeMirrorWatchers(mirrored []watchKey, proposalNumber uint64) {
	for _, key := range mirrored {
		if o := f.mirrorWatchers[key]; o != nil {
			// The commit of a command that was proposed after the operation arrived confirms leadership.
			o.awaitsPeer, o.isLeadershipConfirmed = true, o.isLeadershipConfirmed || proposalNumber > o.earlierProposalCount
			f.operations.evaluateOperation(o)
		}
	}
}

// sendForwards batches the queued operations. Reads go apart from writes, because a call is answered
// only when all its operations are, and a write takes the home a round trip.
func (f *forwarder) sendForwards() {
	var writes, reads []suspension
	for _, waiter := range f.forwardQueue {
		switch {
		case !waiter.isCurrent():
		case waiter.operation.mayWriteAtPeer():
			writes = append(writes, waiter)
		case !f.joinSharedRead(waiter):
			reads = append(reads, waiter)
		}
	}
	f.forwardQueue = nil
	for _, waiters := range [...][]suspension{writes, reads} {
		for len(waiters) > 0 {
			count := f.countBatch(waiters)
			f.sendForwardBatch(waiters[:count])
			waiters = waiters[count:]
		}
	}
}

// countBatch returns how many of the first waiters share a call.
func (f *forwarder) countBatch(waiters []suspension) int {
	size := 0
	for index, waiter := range waiters {
		o := waiter.operation
		if size += o.SizeVT(); o.Kind == OperationKind_OPERATION_KIND_READ {
			size += f.machine.histories.getCompactHistory(o.key).encodedSize
		}
		if index == maxForwardBatch || index > 0 && size > maxForwardSize {
			return index
		}
	}
	return len(waiters)
}

func (f *forwarder) sendForwardBatch(waiters []suspension) {
	request, timeout := &Operations{}, time.Duration(0)
	var finishReads []func(*Result)
	for _, waiter := range waiters {
		o := waiter.operation
		finishReads = append(finishReads, f.startSharedRead(o))
		o.isAtPeer, timeout = true, max(timeout, o.deadline.Sub(f.now))
		forwarded := o.NewAttempt(o.isAmbiguous)
		forwarded.PinEpoch, forwarded.MayExistAtReceiver = 0, o.mayExistAtPeer
		// Default reads may share the result of a forwarded read.
		forwarded.SessionVersion, forwarded.IncludesRecord = 0, false
		if o.MergeRequest.canOmitSteps() {
			forwarded.MergeRequest = f.machine.selectMergePiece(o)
		}
		switch {
		case o.isMergeLookup:
			forwarded = o.newMergeLookup()
		case o.isCreateForPeer:
			key := o.key.WithOrigin(f.machine.getPeerSite())
			forwarded.EnvelopeKey = key[:]
		case isCreate(o.Request):
			forwarded.Kind = OperationKind_OPERATION_KIND_FIND_CREATE
		}
		request.Operations = append(request.Operations, forwarded)
	}
	request.TimeoutMilliseconds = uint32(timeout.Milliseconds())
	if timeUnixMicro, isCertain := f.operations.evaluator.readStepTime(); isCertain {
		request.TimeUnixMicro = timeUnixMicro
	}
	call := &Call{Operations: request}
	acceptReply := f.peer.preparePeerCall(call)
	f.environment.CallPeer(call, timeout+sweepInterval, func(reply *Reply, err error) {
		results := reply.GetResults()
		if len(results) != len(waiters) {
			results = make([]*Result, len(waiters))
		}
		isAccepted := !f.isStopped && acceptReply(reply, err) == nil
		for index, waiter := range waiters {
			if !waiter.isCurrent() {
				continue
			}
			o, result := waiter.operation, results[index]
			o.endForwarding(result)
			switch {
			case f.isStopped:
				f.operations.abortOperation(o)
			case isAccepted && result != nil:
				f.handleForwardResult(o, result)
			default:
				f.operations.parkOperation(o)
			}
		}
		for index, finishRead := range finishReads {
			if isAccepted {
				finishRead(results[index])
			} else if !f.isStopped {
				finishRead(nil)
			}
		}
	})
}

// endForwarding records the peer's result for the forwarded copy, which is nil if it is unknown.
func (o *operation) endForwarding(result *Result) {
	o.isAtPeer, o.isAmbiguous = false, o.isAmbiguous || o.mayWriteAtPeer() && !result.isNotApplied()
}

func (f *forwarder) handleForwardResult(o *operation, result *Result) {
	switch {
	case result.NeedsRetry:
		f.operations.parkOperation(o)
	case o.mergeProgress.advance(result.MergeResult):
		f.operations.evaluateOperation(o)
	case result.Receipt == nil && result.Record == nil && result.Problem == nil && result.MergeResult == nil && result.Custody == nil:
		o.isKeyFreeAtPeer = true
		f.operations.evaluateOperation(o)
	case o.isMergeLookup:
		// The peer is unavailable, or has an envelope with the key that the mirror has yet to reach.
		f.operations.parkOperation(o)
	case isCreate(o.Request) && problem.HasCode(result.GetError(), problem.Unavailable):
		// What the peer has or has not applied says nothing about this site.
		f.operations.failOperation(o, problem.Unavailablef(problem.Reason(result.Problem.Reason), "%s", result.Problem.Detail))
	default:
		f.deliverHomeResult(o, result)
	}
}

// deliverHomeResult first confirms leadership, because the home has relied on this leader's report.
// A replica that still leads was also the only leader when it wrote that report.
func (f *forwarder) deliverHomeResult(o *operation, result *Result) {
	if o.isLeadershipConfirmed || !o.isAction() {
		f.operations.deliverResult(o, result)
		return
	}
	waiter := o.suspend()
	f.environment.ConfirmLeadership(func() {
		if waiter.isCurrent() {
			f.operations.deliverResult(o, result)
		}
	})
}
