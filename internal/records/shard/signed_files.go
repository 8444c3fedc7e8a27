package shard

// A signature attests to the earlier files of its envelope. Both sites read their bytes before its receipt,
// because an index entry does not show that a copy has rotted.

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// peerFileCheck is one call that makes the peer read files, and fetch those that it has lost.
type peerFileCheck struct {
	isConfirmed bool
	// onResult is nil unless the operation waits for the call.
	onResult func(error)
}

func (o *operation) isSignature() bool { return IsSignature(o.Request.GetType()) }

// IsSignature reports whether a step of stepType needs a check of its envelope's earlier files.
func IsSignature(stepType envelope.StepType) bool {
	return stepType == envelope.StepType_STEP_TYPE_SIGN || stepType == envelope.StepType_STEP_TYPE_APPROVE || stepType == envelope.StepType_STEP_TYPE_SEAL
}

func (c *fileChecks) findFilesToVerify(e *operationEvaluator, o *operation, key ids.EnvelopeKey, steps []historyStep) []ids.FileInfo {
	if o.isSignature() && !c.isVerified {
		return getStepFiles(key, steps)
	}
	return findDoubtfulFiles(e.peer, key, steps)
}

func needsPeerCheck(e *operationEvaluator, o *operation) bool {
	return o.isSignature() && !e.peer.isAbsent
}

// startPeerCheck does not suspend the operation, so the call shares the round trip of the step.
func (c *fileChecks) startPeerCheck(e *operationEvaluator, o *operation, key ids.EnvelopeKey, steps []historyStep) {
	if c.peerCheck != nil || !needsPeerCheck(e, o) {
		return
	}
	check := &peerFileCheck{}
	c.peerCheck = check
	request := &Express{Files: newFileReferences(getStepFiles(key, steps), false), CheckId: uint64(o.Request.ComputeCheckID(key))}
	e.peer.callPeer(&Call{Express: request}, func(_ *Reply, err error) {
		if check.isConfirmed = err == nil; err != nil {
			// The next attempt finds out whether this site has lost a file too.
			c.peerCheck, c.isVerified = nil, false
		}
		if check.onResult != nil {
			check.onResult(err)
		}
	})
}

// ensureCheckedFiles is EnsureFiles for an Express. That may rely on another write's check of a large file, so it verifies those again for a signature.
func (x *expressReplicator) ensureCheckedFiles(files []ids.FileInfo, request *Express, done func(error)) {
	x.environment.EnsureFiles(files, !request.FetchesImmediately, ids.Check(request.CheckId), func(err error) {
		if err != nil || request.CheckId == 0 || x.isStopped || !slices.ContainsFunc(files, isLargeFile) {
			done(err)
			return
		}
		x.environment.VerifyFiles(slices.DeleteFunc(slices.Clone(files), func(file ids.FileInfo) bool { return !isLargeFile(file) }), ids.Check(request.CheckId), done)
	})
}

func isLargeFile(file ids.FileInfo) bool { return file.Size > MaxGatedSize }

// selectCheckID lets the repeats of a write rely on its check of many small files. A check of a large file is anonymous,
// so that the rows of a bulk send can rely on one.
func (o *operation) selectCheckID(files []ids.FileInfo) ids.Check {
	if o.Kind != OperationKind_OPERATION_KIND_WRITE || o.Request.GetIsBulk() || slices.ContainsFunc(files, isLargeFile) {
		return ids.AnonymousCheck
	}
	return o.Request.ComputeCheckID(o.key)
}

// awaitPeerCheck returns false if it has suspended the operation.
func (c *fileChecks) awaitPeerCheck(e *operationEvaluator, o *operation, key ids.EnvelopeKey, steps []historyStep) bool {
	// The home of a forwarded signature has read the files before the append.
	isVerifiedByHome := o.awaitsPeer && steps[len(steps)-1].location.Site == e.machine.getPeerSite()
	if isVerifiedByHome || !needsPeerCheck(e, o) {
		return true
	}
	switch c.startPeerCheck(e, o, key, steps); {
	case c.peerCheck == nil:
		e.operations.parkOperation(o)
	case c.peerCheck.isConfirmed:
		return true
	default:
		c.peerCheck.onResult = e.operations.awaitSuccess(o, func() {})
	}
	return false
}
