package shard

import (
	"slices"
	"time"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

const (
	// maxActiveOperations bounds the requests that one leader holds.
	maxActiveOperations = 16384
	// sweepInterval is the granularity of deadlines.
	sweepInterval = 100 * time.Millisecond
)

// operation is an Operation in progress. Whenever something that it waited for has happened, it is
// evaluated again from the start against the current state, so it carries only what it has learned.
type operation struct {
	*Operation
	key         ids.EnvelopeKey
	isForwarded bool
	deadline    time.Time
	call        *operationCall
	index       int

	// generation rises whenever the operation is resumed or finished, which cancels its other waits.
	generation uint32
	isFinished bool
	// isProposed is set from when the operation is queued for a command until that command has applied.
	isProposed bool
	// isAtPeer is set while a forwarded copy is unanswered.
	isAtPeer    bool
	isAmbiguous bool

	// isCreateForPeer marks a create whose key has the peer's origin, until it falls back to this site.
	isCreateForPeer bool

	hasBeenProposed       bool
	isLeadershipConfirmed bool
	// probeResult is the peer's answer to a probe that was sent after the operation arrived.
	probeResult      *crosssite.Confirmation
	isKeyFreeAtPeer  bool
	pinEpoch         uint64
	hasSealedFiles   bool
	hasPushedFiles   bool
	checkedVersion   uint32
	isMirrorWatching bool
}

// operationCall collects the results of the operations of one call.
type operationCall struct {
	results         []*Result
	unfinishedCount int
	reply           func(*Reply)
}

// suspension is one wait of an operation.
type suspension struct {
	operation  *operation
	generation uint32
}

func (o *operation) suspend() suspension { return suspension{o, o.generation} }

func (s suspension) isCurrent() bool { return s.generation == s.operation.generation }

// finalityWaiter runs onFinal when a step is final.
type finalityWaiter struct {
	suspension
	birth    crosssite.Birth
	location crosssite.StepLocation
	isPurge  bool
	onFinal  func()
}

// isFinal needs both sites for a purge: otherwise the peer could still serve the terminal envelope.
func (w *finalityWaiter) isFinal(protocol *crosssite.State, evidence crosssite.Evidence) bool {
	if w.isPurge {
		return protocol.IsAtBothSites(w.location, evidence)
	}
	return protocol.IsFinal(w.birth, w.location, evidence)
}

// finalityInputs holds everything on which the finality of an existing step depends.
type finalityInputs struct {
	evidence     crosssite.Evidence
	hasSoloGrant bool
}

type operationTable struct {
	// all holds the operations in arrival order. Finished ones are removed by the sweep.
	all           []*operation
	activeCount   int
	nextSweepTime time.Time
	// needsRestart means that every wait may refer to a removed step or to an absent peer.
	needsRestart bool

	appendQueue    []*operation
	forwardQueue   []suspension
	mirrorWatchers map[watchKey]*operation
	// forwardedFiles maps the files of mirrorWatchers to an operation that has pinned them at this site.
	forwardedFiles  map[ids.FileKey]*operation
	finalityWaiters []finalityWaiter
	finalityInputs  finalityInputs
	parked          []suspension
	unparkTime      time.Time
}

func (l *leader) startOperations(requested *Operations, isForwarded bool, reply func(*Reply)) {
	count := len(requested.GetOperations())
	if count == 0 || slices.ContainsFunc(requested.Operations, isMalformed) {
		reply(&Reply{IsRefused: true})
		return
	}
	table, call := &l.operations, &operationCall{results: make([]*Result, count), unfinishedCount: count, reply: reply}
	deadline := l.now.Add(time.Duration(requested.TimeoutMilliseconds) * time.Millisecond)
	isOverloaded := table.activeCount+count > maxActiveOperations
	l.lease.lastUseTime = l.now
	for index, message := range requested.Operations {
		started := &operation{
			Operation: message, isForwarded: isForwarded, deadline: deadline, call: call, index: index,
			isAmbiguous: message.IsAmbiguous, pinEpoch: message.PinEpoch,
		}
		copy(started.key[:], message.EnvelopeKey)
		started.isCreateForPeer = message.Kind == OperationKind_OPERATION_KIND_WRITE && isCreate(message.Request) && started.key.GetOrigin() != l.machine.options.Site
		table.activeCount++
		if isOverloaded {
			l.failOperation(started, problem.Errorf(problem.Overloaded, "shard %d has %d requests in progress", l.machine.options.Shard, maxActiveOperations))
			continue
		}
		table.all = append(table.all, started)
		l.evaluateOperation(started)
	}
}

func isMalformed(message *Operation) bool {
	hasEnvelope := len(message.EnvelopeKey) == ids.EnvelopeKeyLength
	switch message.Kind {
	case OperationKind_OPERATION_KIND_READ, OperationKind_OPERATION_KIND_PURGE:
		return !hasEnvelope
	case OperationKind_OPERATION_KIND_WRITE, OperationKind_OPERATION_KIND_FIND_CREATE:
		return !hasEnvelope || message.Request == nil || !areValidReferences(message.StagedFiles)
	case OperationKind_OPERATION_KIND_RECORD_UPLOAD:
		return !areValidReferences(message.StagedFiles)
	case OperationKind_OPERATION_KIND_LIST:
		return !message.ListQuery.isValid()
	default:
		return true
	}
}

func (l *leader) evaluateOperation(o *operation) {
	o.generation++
	l.stopWatchingMirror(o)
	if o.isAtPeer {
		o.endForwarding(nil)
	}
	switch o.Kind {
	case OperationKind_OPERATION_KIND_READ:
		l.evaluateRead(o)
	case OperationKind_OPERATION_KIND_RECORD_UPLOAD:
		l.evaluateUpload(o)
	case OperationKind_OPERATION_KIND_PURGE:
		l.evaluatePurge(o)
	case OperationKind_OPERATION_KIND_LIST:
		l.evaluateList(o)
	default:
		l.evaluateWrite(o)
	}
}

func (l *leader) resumeOperation(waiter suspension) {
	if waiter.isCurrent() {
		l.evaluateOperation(waiter.operation)
	}
}

func (l *leader) resumeOperations(waiters []suspension) {
	for _, waiter := range waiters {
		l.resumeOperation(waiter)
	}
}

// awaitSuccess returns a callback that runs onSuccess and resumes the operation, or on an error parks it.
func (l *leader) awaitSuccess(o *operation, onSuccess func()) func(error) {
	waiter := o.suspend()
	return func(err error) {
		if !waiter.isCurrent() {
			return
		}
		l.now = l.environment.GetTime()
		if err != nil {
			l.parkOperation(o)
			return
		}
		onSuccess()
		l.resumeOperation(waiter)
	}
}

// parkOperation evaluates the operation again after retryDelay, or after the next transition.
func (l *leader) parkOperation(o *operation) {
	if len(l.operations.parked) == 0 {
		l.operations.unparkTime = l.now.Add(retryDelay)
	}
	l.operations.parked = append(l.operations.parked, o.suspend())
}

// awaitHandoff parks an operation that needs the peer or the witness, unless neither is to be expected.
func (l *leader) awaitHandoff(o *operation) {
	if l.isHandoffOverdue() {
		l.failOperation(o, problem.Unavailablef(problem.ReasonHomeUnreachable,
			"site %s is unreachable, and the witness has not allowed site %s to order envelope %s", l.machine.getPeerSite(), l.machine.options.Site, o.key.GetID()))
		return
	}
	l.parkOperation(o)
}

func (l *leader) resumeParkedOperations() {
	parked := l.operations.parked
	l.operations.parked = nil
	l.resumeOperations(parked)
}

// awaitFinality runs onFinal as soon as the step of target with the given version is final.
func (l *leader) awaitFinality(o *operation, target *history, version uint32, onFinal func()) {
	if version == 0 {
		onFinal()
		return
	}
	l.addFinalityWaiter(finalityWaiter{suspension: o.suspend(), birth: target.getBirth(), location: target.steps[version-1].location, onFinal: onFinal})
}

func (l *leader) addFinalityWaiter(waiter finalityWaiter) {
	if waiter.isFinal(l.protocol, l.getEvidence()) {
		waiter.onFinal()
	} else {
		l.operations.finalityWaiters = append(l.operations.finalityWaiters, waiter)
	}
}

func (l *leader) finishOperation(o *operation, result *Result) {
	o.generation++
	o.isFinished = true
	l.stopWatchingMirror(o)
	l.operations.activeCount--
	call := o.call
	o.Operation, o.call = nil, nil
	call.results[o.index] = result
	if call.unfinishedCount--; call.unfinishedCount == 0 {
		call.reply(&Reply{Results: call.results})
	}
}

// failOperation does not claim "not applied" while an earlier attempt could still be applied.
func (l *leader) failOperation(o *operation, failure *problem.Error) {
	if o.isAmbiguous && !failure.IsPermanent && failure.Code != problem.Unavailable {
		failure = problem.Unavailablef(problem.ReasonOutcomeUnknown, "an earlier attempt of this request was interrupted and may still take effect")
	}
	l.finishOperation(o, &Result{Problem: &Problem{Code: string(failure.Code), Reason: string(failure.Reason), Detail: failure.Detail}})
}

// abortOperations hands the operations back to their callers, which retry at the next leader. A write
// that is at the peer first waits for the peer's reply, since an ambiguous retry cannot be rejected.
func (l *leader) abortOperations() {
	for _, o := range l.operations.all {
		if !o.isFinished && (!o.isAtPeer || !o.mayWriteAtPeer() || o.isAmbiguous) {
			l.abortOperation(o)
		}
	}
}

func (l *leader) abortOperation(o *operation) {
	l.finishOperation(o, &Result{NeedsRetry: true, IsAmbiguous: o.isAmbiguous || o.hasBeenProposed})
}

func (l *leader) restartOperationsIfNeeded() {
	table := &l.operations
	if !table.needsRestart {
		return
	}
	table.needsRestart = false
	for _, o := range table.all {
		if !o.isFinished && !o.isProposed {
			o.checkedVersion = 0
			l.evaluateOperation(o)
		}
	}
}

func (l *leader) advanceOperations() {
	table := &l.operations
	if len(table.parked) > 0 && l.isDue(table.unparkTime) {
		l.resumeParkedOperations()
	}
	l.releaseFinalWaiters()
	if len(table.all) > 0 && l.isDue(table.nextSweepTime) {
		l.sweepOperations()
	}
	// The calls above may have started waits that need a wake-up.
	if len(table.parked) > 0 {
		l.isDue(table.unparkTime)
	}
	if len(table.all) > 0 {
		l.isDue(table.nextSweepTime)
	}
}

func (l *leader) releaseFinalWaiters() {
	table := &l.operations
	if len(table.finalityWaiters) > 0 && l.protocol.IsDetached {
		l.isDue(l.lease.issuedExpiry)
	}
	inputs := finalityInputs{l.getEvidence(), l.protocol.HasSoloGrant}
	if inputs == table.finalityInputs {
		return
	}
	table.finalityInputs = inputs
	var released []finalityWaiter
	table.finalityWaiters = slices.DeleteFunc(table.finalityWaiters, func(waiter finalityWaiter) bool {
		isFinal := waiter.isFinal(l.protocol, inputs.evidence)
		if isFinal {
			released = append(released, waiter)
		}
		return isFinal
	})
	for _, waiter := range released {
		if waiter.isCurrent() {
			waiter.onFinal()
		}
	}
}

func (l *leader) sweepOperations() {
	table := &l.operations
	table.nextSweepTime = l.now.Add(sweepInterval)
	for _, o := range table.all {
		if !o.isFinished && !l.now.Before(o.deadline) {
			l.failOperation(o, l.describeTimeout())
		}
	}
	table.all = slices.DeleteFunc(table.all, func(o *operation) bool { return o.isFinished })
	table.finalityWaiters = slices.DeleteFunc(table.finalityWaiters, func(waiter finalityWaiter) bool { return !waiter.isCurrent() })
	l.lease.waiters = slices.DeleteFunc(l.lease.waiters, func(waiter suspension) bool { return !waiter.isCurrent() })
}

func (l *leader) describeTimeout() *problem.Error {
	if l.peer.isAbsent {
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "the answer requires site %s or the witness", l.machine.getPeerSite())
	}
	return problem.Unavailablef(problem.ReasonTimeout, "shard %d did not complete the request in time", l.machine.options.Shard)
}
