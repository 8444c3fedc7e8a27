package shard

import (
	"cmp"
	"math"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/crosssite"
)

// A read of a large record costs its leader and its API node time and memory in proportion to its size.
// Without a limit on their rate, the reads of one envelope delay every request on those nodes.
const (
	maxUnpacedRecordSize    = 256 << 10
	largeReadBytesPerSecond = 256 << 20
	// largeReadBurstDuration is how far reads may be ahead of that rate: 16 MiB, half of a connection's queue.
	largeReadBurstDuration = time.Second / 16
)

// RecordPageSize is the size after which the answer to a read with a RecordRange ends. It takes a leader about 1 ms.
const RecordPageSize = 512 << 10

// readPacer is a token bucket for the reads of large records.
type readPacer struct {
	// idleTime is when the admitted reads have been paid for.
	idleTime time.Time
}

func (p *readPacer) admitRead(now time.Time, size int) bool {
	if size <= maxUnpacedRecordSize {
		return true
	}
	debt := max(p.idleTime.Sub(now), 0)
	if debt >= largeReadBurstDuration {
		return false
	}
	p.idleTime = now.Add(debt + time.Duration(size)*time.Second/largeReadBytesPerSecond)
	return true
}

func (e *operationEvaluator) evaluateRead(o *operation) {
	target := e.machine.histories.getCompactHistory(o.key)
	ignoresPurge := o.RecordRange.GetAllowsUndecidedPurge() && !o.isForwarded && e.peer.isAbsent &&
		target.purge != nil && !e.protocol.IsAtBothSites(*target.purge, e.peer.getEvidence()) && !isPurgeDecidedByDeclaration(e.protocol, *target.purge)
	if target.isPurgeOrdered() && !ignoresPurge {
		e.answerPurged(o, target)
		return
	}
	if !target.exists() {
		e.rejectOperation(o, target, e.machine.newUnknownEnvelopeError(o.key))
		return
	}
	sessionVersion := e.selectSessionVersion(o, target)
	afterVersion, lastVersion := o.RecordRange.GetAfterVersion(), cmp.Or(o.RecordRange.GetLastVersion(), sessionVersion, target.getVersion())
	maxSize := math.MaxInt
	if o.RecordRange != nil {
		maxSize = RecordPageSize
	}
	// The first page has chosen the version, and the caller checks the later ones against its hash.
	isLaterPage := o.RecordRange.GetLastVersion() != 0 && lastVersion <= target.getVersion() &&
		e.protocol.IsFinal(target.getBirth(), target.steps[lastVersion-1].location, e.peer.getEvidence())
	switch {
	case sessionVersion != 0 && !e.ensureLeadership(o):
		// A deposed leader may not know that the envelope has been purged or forked.
	case sessionVersion == 0 && !isLaterPage && !e.ensureFreshness(o, target):
	case e.expectsSessionVersion(o, target):
		e.operations.parkOperation(o)
	case afterVersion >= lastVersion || lastVersion > target.getVersion():
		e.operations.failOperation(o, problem.Unavailablef(problem.ReasonVersionUnavailable,
			"envelope %s has no versions from %d to %d", o.key.GetID(), afterVersion+1, lastVersion))
	case !e.readPacer.admitRead(e.now, min(target.size, maxSize)):
		e.operations.parkOperation(o)
	default:
		record := e.loadRecordPage(target, afterVersion, lastVersion, maxSize)
		record.HasUndecidedPurge = ignoresPurge
		// The read waits for the steps that it found, not for later ones.
		e.operations.awaitFinality(o, target, lastVersion, func() { e.operations.finishOperation(o, &Result{Record: record}) })
	}
}

// loadRecordPage returns the steps after afterVersion, up to lastVersion or until their size reaches maxSize.
func (e *operationEvaluator) loadRecordPage(target *history, afterVersion, lastVersion uint32, maxSize int) *Record {
	steps := target.mustLoadSteps(e.machine.storage, int(afterVersion), int(lastVersion), maxSize)
	record := &Record{HomeSite: uint32(e.protocol.GetHome(target.getBirth())), Steps: getEncodedSteps(steps)}
	if afterVersion+uint32(len(steps)) < lastVersion {
		last := target.mustLoadSteps(e.machine.storage, int(lastVersion-1), int(lastVersion), math.MaxInt)[0]
		record.Remainder = &RecordRemainder{LastVersion: lastVersion, LastHash: last.hash[:], EncodedSize: int64(target.encodedSize)}
	}
	return record
}

// awaitLease suspends an operation that only the peer's lease or a takeover lets this site answer.
func (e *operationEvaluator) awaitLease(o *operation) {
	switch {
	case e.peer.isGone():
		e.operations.awaitHandoff(o)
	case o.probeResult == nil:
		e.lease.waiters = append(e.lease.waiters, o.suspend())
	default:
		e.operations.parkOperation(o)
	}
}

// rejectOperation treats a rejection as a read of the state against which it was judged.
func (e *operationEvaluator) rejectOperation(o *operation, target *history, rejection *problem.Error) {
	if !target.exists() && e.protocol.MayPeerRestore(target.key.GetOrigin()) && !e.lease.hasLease(o) {
		e.awaitLease(o)
	} else if e.ensureFreshness(o, target) {
		e.operations.awaitFinality(o, target, target.getVersion(), func() { e.operations.failOperation(o, rejection) })
	}
}

// ensureLeadership reports whether this replica's state includes everything that this site had shown
// when the operation arrived. If not, it resumes the operation once that is certain.
func (e *operationEvaluator) ensureLeadership(o *operation) bool {
	if o.isLeadershipConfirmed {
		return true
	}
	resume := e.operations.awaitSuccess(o, func() { o.isLeadershipConfirmed = true })
	e.environment.ConfirmLeadership(func() { resume(nil) })
	return false
}

// isAuthoritative reports whether, even with no lease, this site has every step of the envelope that was
// final when the operation arrived.
func (e *operationEvaluator) isAuthoritative(o *operation, birth crosssite.Birth) bool {
	if e.protocol.IsInDoubt(birth, false) {
		return false
	}
	confirmation := cmp.Or(o.probeResult, o.callerConfirmation)
	return e.protocol.CanReadWithoutPeer(birth) ||
		e.protocol.GetHome(birth) == e.machine.options.Site && confirmation != nil && e.protocol.CanAccept(confirmation)
}

// ensureFreshness reports whether target includes every step that was final at either site when the
// operation arrived. If not, it has suspended, forwarded or finished the operation.
func (e *operationEvaluator) ensureFreshness(o *operation, target *history) bool {
	if !e.ensureLeadership(o) {
		return false
	}
	if target.state.IsTerminal() {
		return true
	}
	birth := target.getBirth()
	isHome := e.protocol.GetHome(birth) == e.machine.options.Site
	if e.isAuthoritative(o, birth) || (birth.IsCoveredByPartialLease() || !e.lease.isPartial) && e.lease.hasLease(o) {
		return true
	}
	switch {
	case e.peer.isGone():
		e.operations.awaitHandoff(o)
	case o.probeResult == nil && (isHome || e.lease.isProbeUseful() && !o.isForwarded):
		e.lease.waiters = append(e.lease.waiters, o.suspend())
	case isHome && !e.failover.isTakeoverBehindBacklog():
		// The peer has appended a Takeover that this site has yet to ingest.
		e.operations.parkOperation(o)
	default:
		e.forwarder.forwardOperation(o)
	}
	return false
}
