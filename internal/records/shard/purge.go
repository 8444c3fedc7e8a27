package shard

import (
	"bytes"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

// CodePurgeAllowed is the result of a dry run in place of an append. No client sees it.
const CodePurgeAllowed problem.Code = "purge_allowed"

// canAppendPurge needs an attached site, because a purge becomes final only by the peer's confirmation.
func (m *machine) canAppendPurge(target *history) bool {
	protocol := m.header.Protocol
	return !target.isPurgeOrdered() && target.state.IsTerminal() && !protocol.IsDetached && protocol.GetHome(target.getBirth()) == m.options.Site
}

// appendPurge deletes nothing yet, since a takeover may still void the purge.
func (m *machine) appendPurge(key ids.EnvelopeKey, timeUnixMicro int64) (isAppended bool) {
	target := m.histories.getCompactHistory(key)
	if !m.canAppendPurge(target) || m.isRetained(target) {
		return false
	}
	stored := &StoredStep{
		Step:     &envelope.Step{Version: target.getVersion() + 1, Site: uint32(m.options.Site), TimeUnixMicro: timeUnixMicro},
		Position: m.header.Protocol.AppendEntry(), IsPurge: true, LogicalTime: m.header.LogicalTime + 1,
		HasExtendedEventId: m.isVersionActive(clusterversion.FinalRules),
	}
	if m.isVersionActive(clusterversion.Recovery) {
		stored.PreviousTimeUnixMicro = target.state.GetLastTime()
	}
	entry := &Entry{EnvelopeKey: key[:], Step: mustEncode(stored)}
	m.mustWriteStep(target, stored, entry.Step)
	m.writeEntry(entry)
	m.addPendingPurge(key, stored.Position)
	return true
}

// newPurgeEvent returns the feed row with which a merge restores purge.
func newPurgeEvent(purge *StoredStep, status envelope.Status) *FeedRow {
	return &FeedRow{
		Version: purge.Step.Version, Status: status, TimeUnixMicro: purge.Step.TimeUnixMicro, PreviousTimeUnixMicro: purge.PreviousTimeUnixMicro,
		OriginalSite: purge.Step.Site, OriginalPosition: purge.Position, HasExtendedEventId: purge.HasExtendedEventId,
	}
}

func (m *machine) addPendingPurge(key ids.EnvelopeKey, position uint64) {
	m.batch.Set(append(makeNumberedKey(prefixPurge, position), key[:]...), nil)
	m.header.PendingPurgeCount++
}

// completeConfirmedPurges carries out the purges up to the confirmed position, unless they were voided.
func (m *machine) completeConfirmedPurges() {
	if m.header.PendingPurgeCount == 0 {
		return
	}
	protocol := m.header.Protocol
	var keys [][]byte
	m.storage.Scan([]byte{prefixPurge}, makeNumberedKey(prefixPurge, protocol.ConfirmedPosition+1), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		m.batch.Delete(key)
		m.header.PendingPurgeCount--
		target := m.histories.getCompactHistory(ids.EnvelopeKey(key[len(key)-ids.EnvelopeKeyLength:]))
		if target.purge != nil && (target.purge.Site != m.options.Site || target.purge.Position <= protocol.ConfirmedPosition) {
			m.completePurge(target)
		}
	}
}

// completePurge replaces an envelope whose purge is final by a tombstone, which holds no personal data.
func (m *machine) completePurge(target *history) {
	if m.isForked(target.key) {
		// The fork opened while the purge awaited its confirmation.
		m.reportLostSteps(target.key, m.readBranchSteps(target.key))
	}
	create := target.steps[0]
	tombstone := newTombstone(create.fingerprint[:], create.location.Site, target.birthPosition)
	m.recordPurgeTime(target)
	m.deleteSteps(target, 0)
	m.writeTombstone(target, tombstone)
}

func newTombstone(createFingerprint []byte, site ids.Site, birthPosition uint64) *StoredStep {
	return &StoredStep{
		Step:     &envelope.Step{Version: 1, Site: uint32(site), Request: &envelope.Request{Fingerprint: createFingerprint}},
		Position: birthPosition, IsPurge: true,
	}
}

// writeTombstone takes an envelope whose chain is deleted.
func (m *machine) writeTombstone(target *history, tombstone *StoredStep) {
	m.deleteBranchSteps(target.key)
	m.deleteCustody(target.key)
	m.releaseBundles(target.key)
	m.mustWriteStep(target, tombstone, mustEncode(tombstone))
}

func (e *operationEvaluator) evaluatePurge(o *operation) {
	target := e.machine.histories.getCompactHistory(o.key)
	if !target.isPurgeOrdered() {
		o.recordVoidedStep()
	}
	switch {
	case target.isPurgeOrdered():
		e.answerPurged(o, target)
	case !target.exists():
		e.rejectOperation(o, target, e.machine.newUnknownEnvelopeError(o.key))
	case !target.state.IsTerminal():
		e.rejectOperation(o, target, problem.Errorf(problem.InvalidTransition,
			"envelope %s has status %q; only a completed, declined, voided or expired envelope can be purged", o.key.GetID(), target.state.GetStatus().GetName()))
	case e.rejectRetainedPurge(o, target):
	case e.peer.isAbsent:
		e.operations.failOperation(o, problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s cannot confirm the purge", e.machine.getPeerSite()))
	case e.protocol.GetHome(target.getBirth()) != e.machine.options.Site:
		e.forwarder.forwardOperation(o)
	case e.operations.awaitCreate(o, target):
		// An import is terminal while it can still be withdrawn.
	case !e.machine.canAppendPurge(target):
		e.operations.parkOperation(o)
	case o.IsDryRun:
		e.operations.failOperation(o, &problem.Error{Code: CodePurgeAllowed})
	case o.probeResult == nil:
		// An unconfirmed purge blocks its envelope, so none is appended in an outage that this site has yet to detect.
		e.lease.waiters = append(e.lease.waiters, o.suspend())
	default:
		e.queueAppend(o)
	}
}

// isPurgeDecidedByDeclaration reports whether the only group that could void purge, or serve its envelope, is declared destroyed.
// The next group of the peer is seeded with the purge. protocol may be nil.
func isPurgeDecidedByDeclaration(protocol *crosssite.State, purge crosssite.StepLocation) bool {
	return protocol.GetRecovery().GetIsPeerDestroyed() && purge.Position <= protocol.LogFloor
}

// answerPurged answers any operation on an envelope that has a purge, once the purge is final.
func (e *operationEvaluator) answerPurged(o *operation, target *history) {
	failure := problem.Permanentf(problem.Purged, "envelope %s was purged", target.key.GetID())
	if isCreate(o.Request) && target.steps[0].fingerprint != newRequestDigest(o.Request.Fingerprint) {
		failure = e.newKeyReusedError(o)
	}
	// The 204 of a purge promises a copy at the peer, so it still waits after a declaration.
	if target.isPurged || isPurgeDecidedByDeclaration(e.protocol, *target.purge) && o.Kind != OperationKind_OPERATION_KIND_PURGE {
		e.operations.failOperation(o, failure)
		return
	}
	e.operations.addFinalityWaiter(finalityWaiter{suspension: o.suspend(), location: *target.purge, needsBothSites: true, onFinal: func() { e.operations.failOperation(o, failure) }})
}
