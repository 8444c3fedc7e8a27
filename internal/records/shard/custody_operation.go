package shard

import (
	"bytes"
	"cmp"
	"math"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/crosssite"
)

// custodyProgress is what an operation has learned since it appended its change.
type custodyProgress struct {
	// position is at or after that of the change.
	position uint64
	// peerLogPosition is the end of the peer's log at a moment when the peer had the change, or nil.
	peerLogPosition *uint64
}

// isValid reports whether the request can be applied. r may be nil.
func (r *CustodyRequest) isValid() bool {
	switch r.GetAction() {
	case CustodyAction_CUSTODY_ACTION_READ:
		return r != nil
	case CustodyAction_CUSTODY_ACTION_PLACE_HOLD:
		return custody.CheckHoldName(r.HoldName) == nil && (r.Placement == nil || r.Placement.IsValid())
	case CustodyAction_CUSTODY_ACTION_JOIN:
		return r.Change.IsValid() && (r.Placement == nil || r.Placement.IsValid())
	case CustodyAction_CUSTODY_ACTION_RELEASE_HOLD:
		// With placements, the request waits until the shard has cluster version 6.
		return r.Change.IsValid() && r.Change.HasPlacements()
	default:
		return false
	}
}

// ComputeChange returns the change that a valid request makes to policy, or its rejection.
func (r *CustodyRequest) ComputeChange(policy *custody.Policy, timeUnixMicro int64) (*custody.Policy, *problem.Error) {
	switch seenRevision := *cmp.Or(r.SeenRevision, new(int64(math.MaxInt64))); {
	case r.Action == CustodyAction_CUSTODY_ACTION_PLACE_HOLD:
		return policy.PlaceHold(r.HoldName, r.Placement, seenRevision, timeUnixMicro)
	case r.Action == CustodyAction_CUSTODY_ACTION_RELEASE_HOLD:
		return policy.AdmitReleases(r.Change), nil
	case r.Placement != nil:
		return policy.AdmitPlacement(r.Change, r.Placement, seenRevision)
	default:
		return r.Change, nil
	}
}

// getCustodyChange returns nil unless the operation changes a policy.
func (o *Operation) getCustodyChange() *CustodyRequest {
	if o.Kind != OperationKind_OPERATION_KIND_CUSTODY || o.Custody.GetAction() == CustodyAction_CUSTODY_ACTION_READ {
		return nil
	}
	return o.Custody
}

func (e *operationEvaluator) evaluateCustody(o *operation) {
	// A Takeover by either site, after which a purge may precede the change, also changes the failover position.
	if o.hasBeenAppended && o.failoverPosition == e.protocol.GetFailoverPosition() {
		e.confirmCustodyChange(o)
		return
	}
	o.isAmbiguous, o.hasBeenAppended, o.custodyProgress = o.isAmbiguous || o.hasBeenAppended, false, custodyProgress{}
	switch {
	case !IsTenantSubject(o.key):
		e.evaluateEnvelopeCustody(o, e.machine.histories.getCompactHistory(o.key))
	case o.getCustodyChange() == nil:
		e.answerPolicy(o)
	default:
		e.queueCustodyChange(o)
	}
}

func (e *operationEvaluator) evaluateEnvelopeCustody(o *operation, target *history) {
	switch {
	case target.isPurgeOrdered():
		e.answerPurged(o, target)
	case !target.exists():
		e.rejectOperation(o, target, e.machine.newUnknownEnvelopeError(o.key))
	case o.IsDryRun && e.peer.isAbsent:
		e.rejectUnconfirmableChange(o)
	case o.IsDryRun && e.protocol.IsDetached:
		e.operations.parkOperation(o)
	case o.getCustodyChange() == nil && e.canAnswerForHolds(target):
		e.operations.awaitFinality(o, target, 1, func() { e.answerPolicy(o) })
	case e.protocol.GetHome(target.getBirth()) != e.machine.options.Site:
		e.forwarder.forwardOperation(o)
	default:
		e.queueCustodyChange(o)
	}
}

// canAnswerForHolds is false at a former home with an unsettled change of its own, which the new home may have applied after a purge.
// Otherwise the local row is current, because no change is shown or acknowledged before both sites have it.
func (e *operationEvaluator) canAnswerForHolds(target *history) bool {
	site := e.machine.options.Site
	return e.protocol.GetHome(target.getBirth()) == site || e.machine.readCustodyRow(target.key).getReadPosition(site) <= e.peer.getSettledCustodyPosition()
}

func (e *operationEvaluator) answerPolicy(o *operation) {
	if row := e.machine.readCustodyRow(o.key); e.ensureLeadership(o) {
		e.awaitConfirmation(o, row.getReadPosition(e.machine.options.Site), func() { e.operations.finishOperation(o, &Result{Custody: custody.Join(row.Policy)}) })
	}
}

// awaitConfirmation runs onConfirmed once the peer has ingested this site's log up to position.
func (e *operationEvaluator) awaitConfirmation(o *operation, position uint64, onConfirmed func()) {
	location := crosssite.StepLocation{Site: e.machine.options.Site, Position: position}
	e.operations.addFinalityWaiter(finalityWaiter{suspension: o.suspend(), location: location, needsBothSites: true, onFinal: onConfirmed})
}

func (e *operationEvaluator) rejectUnconfirmableChange(o *operation) {
	e.operations.failOperation(o, problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s cannot confirm the change", e.machine.getPeerSite()))
}

func (e *operationEvaluator) queueCustodyChange(o *operation) {
	var rejection *problem.Error
	if o.Custody.Action == CustodyAction_CUSTODY_ACTION_PLACE_HOLD || o.Custody.Placement != nil {
		_, rejection = o.Custody.ComputeChange(e.machine.readCustodyRow(o.key).Policy, 0)
	}
	switch {
	case e.peer.isAbsent:
		e.rejectUnconfirmableChange(o)
	case !e.machine.canAppendCustodyRequest(o.key) || e.lacksVersion(o.Custody.Placement != nil || o.Custody.Change.HasPlacements()):
		e.operations.parkOperation(o)
	case o.probeResult == nil:
		// An unconfirmed change blocks the reads of its policy, so none is appended in an outage that this site has yet to detect.
		e.lease.waiters = append(e.lease.waiters, o.suspend())
	case rejection == nil:
		e.queueAppend(o)
	case e.ensureLeadership(o):
		e.operations.failOperation(o, rejection)
	}
}

// lacksVersion reports whether a change must wait until the shard has committed the cluster version of its sender.
func (e *operationEvaluator) lacksVersion(hasPlacements bool) bool {
	return hasPlacements && !e.machine.isVersionActive(clusterversion.CorrectedRules)
}

// confirmCustodyChange answers once both sites have the change, and every purge that either site ordered without it has
// been carried out. The confirmation covers this site's purges, and the mirror must reach those of the peer.
func (e *operationEvaluator) confirmCustodyChange(o *operation) {
	progress := &o.custodyProgress
	progress.position = cmp.Or(progress.position, e.protocol.LogPosition)
	if e.peer.confirmedPosition < progress.position {
		e.awaitConfirmation(o, progress.position, func() { e.operations.evaluateOperation(o) })
		return
	}
	if progress.peerLogPosition == nil && e.peer.report != nil {
		progress.peerLogPosition = new(e.peer.report.Confirmation.LogPosition)
	}
	if IsTenantSubject(o.key) && (progress.peerLogPosition == nil || e.protocol.MirrorPosition < *progress.peerLogPosition) {
		e.operations.parkOperation(o)
		return
	}
	result := &Result{}
	if policy := e.machine.readCustodyRow(o.key).Policy; !bytes.Equal(policy.ComputeDigest(), o.Custody.KnownPolicyDigest) {
		result.Custody = custody.Join(policy)
	}
	e.operations.finishOperation(o, result)
}

// rejectRetainedPurge reports whether it has suspended or finished the purge o. The rejection is a read of both policies.
func (e *operationEvaluator) rejectRetainedPurge(o *operation, target *history) bool {
	timeUnixMicro, _ := e.readStepTime()
	rejection := e.machine.checkRetention(target, timeUnixMicro)
	if rejection == nil || !e.canAnswerForHolds(target) {
		return false
	}
	if m, site := e.machine, e.machine.options.Site; e.ensureLeadership(o) {
		position := max(m.readCustodyRow(o.key).getReadPosition(site), m.readCustodyRow(GetTenantSubject(o.key.GetTenant())).Positions[site])
		e.awaitConfirmation(o, position, func() { e.operations.failOperation(o, rejection) })
	}
	return true
}

// evaluateCustodyMerge answers with the stored policy once the shard includes that of the request.
func (e mergeOperation) evaluateCustodyMerge() {
	evaluator, o, m := e.evaluator, e.operation, e.evaluator.machine
	answer := func() {
		result := &Result{MergeResult: &MergeResult{}, Custody: custody.Join(m.readCustodyRow(o.key).Policy)}
		evaluator.operations.addFinalityWaiter(finalityWaiter{
			suspension: o.suspend(), location: crosssite.StepLocation{Site: m.options.Site, Position: evaluator.protocol.LogPosition},
			onFinal: func() { evaluator.operations.finishOperation(o, result) },
		})
	}
	switch {
	case !m.isVersionActive(clusterversion.ExtendedRules) || evaluator.lacksVersion(o.MergeRequest.Custody.HasPlacements()):
		evaluator.operations.parkOperation(o)
	case m.getMergedCustody(o.key, o.MergeRequest.Custody) != nil:
		e.proposeRequest(answer)
	default:
		answer()
	}
}
