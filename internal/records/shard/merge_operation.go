package shard

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/crosssite"
)

// isValid reports whether the request can be applied without a panic. r may be nil.
func (r *MergeRequest) isValid() bool {
	if r == nil || MergeAction_name[int32(r.Action)] == "" || len(r.Checkpoints) > 2*maxLogPointCount {
		return false
	}
	if r.Action == MergeAction_MERGE_ACTION_JOIN_CUSTODY && !r.Custody.IsValid() {
		return false
	}
	if r.OmittedStepCount > 0 {
		// addOmittedSteps validates the whole chain.
		return r.canOmitSteps()
	}
	chain := &history{}
	for _, encoded := range r.Steps {
		if stored, err := decodeUntrustedStep(encoded); err != nil || chain.appendStep(stored, encoded) != nil || stored.IsPurge && !chain.isPurged {
			return false
		}
	}
	if r.Action != MergeAction_MERGE_ACTION_FORK && chain.isPurged != (r.Action == MergeAction_MERGE_ACTION_PURGE) {
		return false
	}
	return !slices.ContainsFunc(r.FeedRows, func(row []byte) bool { return new(FeedRow).UnmarshalVT(row) != nil })
}

// mergeOperation is one evaluation of an operation of kind OPERATION_KIND_MERGE. Every action can be repeated.
type mergeOperation struct {
	evaluator *operationEvaluator
	operation *operation
}

func (e mergeOperation) evaluateRequest() {
	evaluator, o, m := e.evaluator, e.operation, e.evaluator.machine
	switch request := o.MergeRequest; {
	case request.ScanRequest != nil:
		e.evaluateScan(request.ScanRequest)
	case request.Action == MergeAction_MERGE_ACTION_DESCRIBE:
		if evaluator.ensureLeadership(o) {
			e.answerWhenFinal(&MergeResult{Description: m.describeShard(request.Checkpoints)})
		}
	case request.Action == MergeAction_MERGE_ACTION_COMPARE:
		e.answerWhenFinal(&MergeResult{Comparison: m.compareEnvelope(e.readTarget(), request)})
	case request.Action == MergeAction_MERGE_ACTION_JOIN_CUSTODY:
		e.evaluateCustodyMerge()
	case request.Action == MergeAction_MERGE_ACTION_LIST_FORKS:
		e.answerNow(&MergeResult{ForkedKeys: m.listForks(nil, append(o.key[:], 0), MaxPageLength)})
	case request.Action == MergeAction_MERGE_ACTION_READ_STEPS:
		e.answerNow(&MergeResult{Steps: m.readForkSteps(e.readTarget()), AwaitedVersion: m.getAwaitedVersion(o.key)})
	case request.Action == MergeAction_MERGE_ACTION_RECORD_VOIDED_CREATE && VoidedCreate{o.key, request.CreateTimeUnixMicro}.isRecorded(m.storage):
		if evaluator.ensureLeadership(o) {
			e.answerNow(&MergeResult{})
		}
	case request.OmittedStepCount > 0:
		e.addOmittedSteps()
	case request.Action.isPerformedByHome():
		e.evaluateAtHome(m.histories.getHistory(o.key))
	case m.isConditional(request) && request.LossToken != m.header.getLossToken():
		if evaluator.ensureLeadership(o) {
			e.answerLossRequest(nil)
		}
	default:
		loss := cloneMessage(m.header.Loss)
		e.proposeRequest(func() { e.answerLossRequest(loss) })
	}
}

// answerLossRequest answers with the current token instead of loss if the request is conditional and has not applied.
func (e mergeOperation) answerLossRequest(loss *LossReport) {
	if m, request := e.evaluator.machine, e.operation.MergeRequest; m.isConditional(request) && m.header.LossRequestId != request.LossRequestId {
		e.answerNow(&MergeResult{LossToken: m.header.getLossToken()})
		return
	}
	e.answerNow(&MergeResult{Loss: loss})
}

// readTarget bypasses the cache, so that a merge does not evict the envelopes in use.
func (e mergeOperation) readTarget() *history {
	return e.evaluator.machine.histories.readWithoutCaching(e.operation.key)
}

func (e mergeOperation) evaluateAtHome(target *history) {
	evaluator, o, m := e.evaluator, e.operation, e.evaluator.machine
	o.isMergeLookup = false
	switch {
	case e.awaitsFormerVoter(target):
		evaluator.operations.failOperation(o, problem.Unavailablef(problem.ReasonStarting,
			"shard %d at site %s waits for former voters that may have later steps of envelope %s", m.options.Shard, m.options.Site, o.key.GetID()))
	case evaluator.protocol.GetHome(target.getMergeBirth()) != m.options.Site:
		o.Operation = o.NewAttempt(false) // The caller may still read the original.
		o.MergeRequest = cloneMessage(o.MergeRequest)
		o.MergeRequest.IsUnknownAtOrigin = !target.exists() && o.key.GetOrigin() == m.options.Site
		o.MergeRequest.OriginMirrorPosition = evaluator.protocol.MirrorPosition
		evaluator.forwarder.forwardOperation(o)
	case o.MergeRequest.IsCreateUnacknowledged && m.hasOtherID(target):
		e.answerWhenFinal(&MergeResult{Comparison: &Comparison{HasOtherId: true}})
	case !m.canMerge(target, o.MergeRequest):
		evaluator.operations.awaitHandoff(o)
	case o.MergeRequest.Action == MergeAction_MERGE_ACTION_RESOLVE:
		e.evaluateResolution(target)
	case !e.ensureKeyIsDeniedAtPeer(target):
	default:
		// The caller compares again, which also waits for finality.
		e.proposeRequest(func() { e.answerNow(&MergeResult{}) })
	}
}

// awaitsFormerVoter applies crosssite.State.MayFormerVoterExtend to a request that would restore target.
func (e mergeOperation) awaitsFormerVoter(target *history) bool {
	return e.operation.MergeRequest.MayBePrivate && !target.exists() &&
		e.evaluator.protocol.MayFormerVoterExtend(target.key.GetOrigin(), e.evaluator.peer.confirmer.getRequiredConfirmation())
}

func (e mergeOperation) evaluateResolution(target *history) {
	evaluator, o, m, lastHash := e.evaluator, e.operation, e.evaluator.machine, e.operation.MergeRequest.LastHash
	_, isBranch := m.findBranch(target, lastHash)
	isChosen := target.isPurged && len(lastHash) == 0 || slices.ContainsFunc(target.steps, func(step historyStep) bool { return bytes.Equal(step.hash[:], lastHash) })
	switch isForked := m.isForked(o.key); {
	case !evaluator.ensureLeadership(o):
	case !isForked && isChosen && o.hasBeenProposed:
		e.answerWhenFinal(&MergeResult{})
	case evaluator.protocol.IsMirrorOpen || target.purge != nil:
		// The peer's backlog may still extend a branch.
		evaluator.operations.parkOperation(o)
	case !isForked && !isChosen:
		evaluator.operations.failOperation(o, problem.Errorf(problem.InvalidTransition, "envelope %s has no open fork", o.key.GetID()))
	case isForked && !isBranch:
		evaluator.operations.failOperation(o, problem.Errorf(problem.InvalidTransition, "no branch of envelope %s ends with step %x", o.key.GetID(), lastHash))
	case isForked && len(lastHash) == 0 && !evaluator.hasUndisputedTime():
		evaluator.operations.parkOperation(o)
	case isForked && len(lastHash) == 0 && evaluator.rejectRetainedPurge(o, target):
	default:
		e.proposeRequest(func() { evaluator.operations.parkOperation(o) })
	}
}

func (e *operationEvaluator) hasUndisputedTime() bool {
	_, isCertain := e.readStepTime()
	return isCertain && !e.machine.options.Clocks.isTimeDisputed()
}

// proposeRequest calls onApplied unless the operation has timed out. It first pins the staged files, because a
// running cleanup round may have found them unreferenced.
func (e mergeOperation) proposeRequest(onApplied func()) {
	o := e.operation
	if len(o.StagedFiles) > 0 && o.pinEpoch < e.evaluator.cleanupEpoch {
		e.evaluator.pinOperationFiles(o, getDistinctFiles(o.StagedFiles), false)
		return
	}
	o.isProposed, o.hasBeenProposed = true, true
	merge := &Merge{Request: e.evaluator.machine.omitCommonSteps(o.key, o.MergeRequest), EnvelopeKey: o.EnvelopeKey, Uploads: o.StagedFiles}
	e.evaluator.proposer.proposeCommand(&Command{Merge: merge}, func(*outcome) {
		if o.isProposed = false; !o.isFinished {
			onApplied()
		}
	})
}

func (e mergeOperation) answerNow(result *MergeResult) {
	e.evaluator.operations.finishOperation(e.operation, &Result{MergeResult: result})
}

// answerWhenFinal waits until no takeover can void an entry on which result depends.
func (e mergeOperation) answerWhenFinal(result *MergeResult) {
	evaluator := e.evaluator
	evaluator.operations.addFinalityWaiter(finalityWaiter{
		suspension: e.operation.suspend(), location: crosssite.StepLocation{Site: evaluator.machine.options.Site, Position: evaluator.protocol.LogPosition},
		onFinal: func() { e.answerNow(result) },
	})
}
