package shard

import (
	"bytes"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/crosssite"
)

// maxExpressVersions bounds expressReplicator.confirmedVersions. Forgetting one only repeats a transfer.
const maxExpressVersions = 1 << 14

type receivedCopy struct {
	copy  *ExpressCopy
	reply func(*Reply)
}

// answerFromStep answers a write from the step that has its request id.
func (e *operationEvaluator) answerFromStep(o *operation, target *history, version uint32) {
	key, steps := target.key, target.steps[:version]
	e.operations.awaitFinality(o, target, version, func() {
		if o.isExpiry() {
			e.operations.finishOperation(o, &Result{})
			return
		}
		if steps[version-1].fingerprint == newRequestDigest(o.Request.Fingerprint) {
			e.issueReceipt(o, key, steps)
			return
		}
		// A deposed leader may not know that the envelope has been purged.
		if e.ensureLeadership(o) {
			e.operations.failOperation(o, e.newKeyReusedError(o))
		}
	})
}

// newKeyReusedError is not permanent for a row of a bulk send, which an earlier attempt may append at the other site.
func (e *operationEvaluator) newKeyReusedError(o *operation) *problem.Error {
	err := problem.Errorf(problem.IdempotencyKeyReused, "Idempotency-Key %q was already used for a different request", o.Request.IdempotencyKey)
	err.IsPermanent = !o.Request.IsBulk
	return err
}

// issueReceipt answers with the receipt of the last of steps, which is final. two_site means that the
// steps and all their files are at both sites; single_site needs an absent peer.
func (e *operationEvaluator) issueReceipt(o *operation, key ids.EnvelopeKey, steps []historyStep) {
	last, version := &steps[len(steps)-1], uint32(len(steps))
	isTwoSite := e.isReplicated(last.location) || e.express.confirmedVersions[key] >= version
	isTwoSite = isTwoSite && len(o.fileChecks.findMissingAtPeer(e.peer, key, steps)) == 0
	// The peer may have lost its disks since a confirmation that is older than the request.
	o.awaitsPeer = o.awaitsPeer || !isTwoSite
	isConfirmationOld := !o.awaitsPeer && !o.hasBeenAppended && !o.isForwarded && o.probeResult == nil
	isTwoSite = isTwoSite && !isConfirmationOld
	switch {
	case !isTwoSite && e.operations.refuseIfFenced(o):
	case !e.ensureLeadership(o):
	case isConfirmationOld && !e.peer.isAbsent:
		e.lease.waiters = append(e.lease.waiters, o.suspend())
	case o.checkedVersion < version && e.machine.mayOweFiles(last):
		e.ensureStepFiles(o, key, steps)
	case !isTwoSite && !e.peer.isAbsent:
		if e.pushFilesBeforeExpress(o, key, steps) && o.fileChecks.checkBeforeExpress(e, o, key, steps) {
			e.express.sendExpress(o, key, steps)
		}
	case o.fileChecks.checkBeforeReceipt(e, o, key, steps):
		e.operations.finishOperation(o, &Result{Receipt: &Receipt{
			Origin: uint32(key.GetOrigin()), EpochMask: uint32(key.GetMask(o.key)), Version: version, Status: last.status, StepHash: last.hash[:], IsTwoSite: isTwoSite,
		}, Record: e.loadReceiptRecord(o, key, steps)})
	}
}

// isReplicated reports whether the log alone shows that the peer holds a step and the envelope's files up to it.
func (e *operationEvaluator) isReplicated(step crosssite.StepLocation) bool {
	if step.Site != e.machine.options.Site {
		return !e.protocol.IsSeeded(step)
	}
	return e.protocol.IsGated(step) && e.protocol.IsAtBothSites(step, e.peer.getEvidence())
}

// answerFromCopy answers the forwarded action whose step ends a committed copy. The step is final and at
// both sites with its files, so the home's reply, one round trip later, would say the same.
func (e *operationEvaluator) answerFromCopy(expressCopy *ExpressCopy) {
	var last StoredStep
	if len(expressCopy.Steps) == 0 || last.UnmarshalVT(expressCopy.Steps[len(expressCopy.Steps)-1]) != nil {
		return
	}
	key, step := ids.EnvelopeKey(expressCopy.EnvelopeKey), last.Step
	o := e.forwarder.mirrorWatchers[newWatchKey(key, step.GetRequest())]
	if o != nil && o.Request != nil && bytes.Equal(o.Request.Fingerprint, step.GetRequest().GetFingerprint()) && expressCopy.Position > e.protocol.MirrorPosition {
		e.operations.finishOperation(o, &Result{Receipt: &Receipt{
			Origin: uint32(key.GetOrigin()), EpochMask: uint32(key.GetMask(o.key)), Version: step.Version, Status: step.Status, StepHash: step.Hash, IsTwoSite: true,
		}})
	}
}
