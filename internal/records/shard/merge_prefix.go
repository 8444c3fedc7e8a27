package shard

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// A forwarded merge omits the steps that both sites have. The home's leader adds them before it evaluates
// the request, and omits the steps of its own chain from the Raft command.

// maxMergePieceSize bounds the steps of a forwarded extension, apart from its last one.
const maxMergePieceSize = 256 << 10

// mergeProgress describes the forwarding of one merge.
type mergeProgress struct {
	// needsAllSteps is set once the home has answered with MergeResult.NeedsAllSteps.
	needsAllSteps bool
	// sentVersion ends the pieces that the home has answered. pieceVersion ends the one in flight, and is 0 for the last.
	sentVersion, pieceVersion uint32
}

// advance takes the home's result, which may be nil, and reports whether another request must follow.
func (p *mergeProgress) advance(result *MergeResult) (hasNextRequest bool) {
	switch {
	case result.GetNeedsAllSteps():
		// After a piece, this means that the home has not appended it. The caller then compares again.
		hasNextRequest, p.needsAllSteps, result.NeedsAllSteps = p.sentVersion == 0, true, false
	case result != nil && p.pieceVersion != 0:
		hasNextRequest, p.sentVersion = true, p.pieceVersion
	}
	return hasNextRequest
}

// selectMergePiece returns the next request that forwards o. Between two pieces the envelope is a partial chain, which
// only a merge extends. An unacknowledged create is not split, because a repeat of its key would leave it partial.
func (m *machine) selectMergePiece(o *operation) *MergeRequest {
	request, progress := o.MergeRequest, &o.mergeProgress
	if progress.sentVersion > 0 {
		request = omitSteps(request, progress.sentVersion)
	} else if !progress.needsAllSteps {
		request = m.omitCommonSteps(o.key, request)
	}
	size, canSplit := 0, request.Action == MergeAction_MERGE_ACTION_EXTEND && !request.IsCreateUnacknowledged && m.isVersionActive(clusterversion.CorrectedRules)
	lastIndex := slices.IndexFunc(request.Steps, func(step []byte) bool {
		size += len(step)
		return size >= maxMergePieceSize
	})
	if progress.pieceVersion = 0; !canSplit || lastIndex < 0 || lastIndex == len(request.Steps)-1 {
		return request
	}
	piece, last := cloneMessage(request), mustDecode[StoredStep](request.Steps[lastIndex])
	last.Restoration = cmp.Or(last.Restoration, &Restoration{})
	last.Restoration.ChainVersion = m.getChainVersion(o.key, mustDecode[StoredStep](request.Steps[len(request.Steps)-1]))
	piece.Steps, progress.pieceVersion = append(piece.Steps[:lastIndex], mustEncode(last)), last.Step.Version
	return piece
}

// canOmitSteps reports whether the action of r takes a chain. r may be nil.
func (r *MergeRequest) canOmitSteps() bool {
	return r.GetAction() == MergeAction_MERGE_ACTION_EXTEND || r.GetAction() == MergeAction_MERGE_ACTION_FORK
}

// omitCommonSteps returns request without the steps that this site's chain of key has. It does not modify request.
func (m *machine) omitCommonSteps(key ids.EnvelopeKey, request *MergeRequest) *MergeRequest {
	if !request.canOmitSteps() {
		return request
	}
	return omitSteps(request, m.histories.getHistory(key).countCommonSteps(getStepHashes(request.Steps)))
}

// omitSteps takes a request with the chain from version 1, and does not modify it.
func omitSteps(request *MergeRequest, count uint32) *MergeRequest {
	if count == 0 {
		return request
	}
	shortened := cloneMessage(request)
	shortened.Steps, shortened.OmittedStepCount, shortened.LastOmittedHash = shortened.Steps[count:], count, mustDecodeStep(request.Steps[count-1]).Hash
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
