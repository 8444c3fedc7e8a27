package shard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// A forwarded merge omits the steps that both sites have. The home's leader adds them before it evaluates
// the request, and omits the steps of its own chain from the Raft command.

// canOmitSteps reports whether the action of r takes a chain. r may be nil.
func (r *MergeRequest) canOmitSteps() bool {
	return r.GetAction() == MergeAction_MERGE_ACTION_EXTEND || r.GetAction() == MergeAction_MERGE_ACTION_FORK
}

// omitCommonSteps returns request without the steps that this site's chain of key has. It does not modify request.
func (m *machine) omitCommonSteps(key ids.EnvelopeKey, request *MergeRequest) *MergeRequest {
	if !request.canOmitSteps() {
		return request
	}
	hashes := getStepHashes(request.Steps)
	count := m.histories.getHistory(key).countCommonSteps(hashes)
	if count == 0 {
		return request
	}
	shortened := cloneMessage(request)
	shortened.Steps, shortened.OmittedStepCount, shortened.LastOmittedHash = shortened.Steps[count:], count, hashes[count-1]
	return shortened
}

// prependOmittedSteps returns request with the chain from version 1, or nil if target lacks the omitted steps. It does not modify request.
func prependOmittedSteps(target *history, request *MergeRequest) *MergeRequest {
	count := request.OmittedStepCount
	if count == 0 {
		return request
	}
	if !target.hasStep(count, request.LastOmittedHash) {
		return nil
	}
	complete := cloneMessage(request)
	complete.Steps, complete.OmittedStepCount, complete.LastOmittedHash = slices.Concat(getEncodedSteps(target.steps[:count]), request.Steps), 0, nil
	return complete
}

// addOmittedSteps evaluates the request with its whole chain, or answers with NeedsAllSteps.
func (e mergeOperation) addOmittedSteps() {
	o := e.operation
	request := prependOmittedSteps(e.evaluator.machine.histories.getHistory(o.key), o.MergeRequest)
	if !request.isValid() {
		e.answerNow(&MergeResult{NeedsAllSteps: true})
		return
	}
	o.Operation = o.NewAttempt(false) // The caller may still read the original.
	o.MergeRequest = request
	e.evaluateRequest()
}
