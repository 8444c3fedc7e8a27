package shard

import (
	"bytes"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

// canAppendPurge needs an attached site, because a purge becomes final only by the peer's confirmation.
func (m *machine) canAppendPurge(target *history) bool {
	protocol := m.header.Protocol
	return !target.isPurgeOrdered() && target.state.IsTerminal() && !protocol.IsDetached && protocol.GetHome(target.getBirth()) == m.options.Site
}

// appendPurge deletes nothing yet, since a takeover may still void the purge.
func (m *machine) appendPurge(key ids.EnvelopeKey, timeUnixMicro int64) (isAppended bool) {
	target := m.histories.getHistory(key)
	if !m.canAppendPurge(target) {
		return false
	}
	stored := &StoredStep{
		Step:     &envelope.Step{Version: target.getVersion() + 1, Site: uint32(m.options.Site), TimeUnixMicro: timeUnixMicro},
		Position: m.header.Protocol.AppendEntry(), IsPurge: true, LogicalTime: m.header.LogicalTime + 1,
	}
	entry := &Entry{EnvelopeKey: key[:], Step: mustEncode(stored)}
	m.mustWriteStep(target, stored, entry.Step)
	m.writeEntry(entry)
	m.addPendingPurge(key, stored.Position)
	return true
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
		target := m.histories.getHistory(ids.EnvelopeKey(key[len(key)-ids.EnvelopeKeyLength:]))
		if target.purge != nil && (target.purge.Site != m.options.Site || target.purge.Position <= protocol.ConfirmedPosition) {
			m.completePurge(target)
		}
	}
}

// completePurge replaces an envelope whose purge is final by a tombstone, which holds no personal data.
func (m *machine) completePurge(target *history) {
	create := target.steps[0]
	m.deleteSteps(target, 0)
	tombstone := &StoredStep{
		Step:     &envelope.Step{Version: 1, Site: uint32(create.location.Site), Request: &envelope.Request{Fingerprint: create.fingerprint[:]}},
		Position: create.location.Position, IsPurge: true,
	}
	m.mustWriteStep(target, tombstone, mustEncode(tombstone))
}

func (l *leader) evaluatePurge(o *operation) {
	target := l.machine.histories.getHistory(o.key)
	switch {
	case target.isPurgeOrdered():
		l.answerPurged(o, target)
	case !target.exists():
		l.rejectOperation(o, target, newNotFoundError(o.key))
	case !target.state.IsTerminal():
		l.rejectOperation(o, target, problem.Errorf(problem.InvalidTransition,
			"envelope %s has status %q; only a completed, declined, voided or expired envelope can be purged", o.key.GetID(), target.state.GetStatus().GetName()))
	case l.peer.isAbsent:
		l.failOperation(o, problem.Unavailablef(problem.ReasonPeerUnreachable, "site %s cannot confirm the purge", l.machine.getPeerSite()))
	case l.protocol.GetHome(target.getBirth()) != l.machine.options.Site:
		l.forwardOperation(o)
	case l.machine.canAppendPurge(target):
		l.queueAppend(o)
	default:
		l.parkOperation(o)
	}
}

// answerPurged answers any operation on an envelope that has a purge, once the purge is final.
func (l *leader) answerPurged(o *operation, target *history) {
	failure := problem.Permanentf(problem.Purged, "envelope %s was purged", target.key.GetID())
	if isCreate(o.Request) && target.steps[0].fingerprint != newRequestDigest(o.Request.Fingerprint) {
		failure = newKeyReusedError(o)
	}
	if target.isPurged {
		l.failOperation(o, failure)
		return
	}
	l.addFinalityWaiter(finalityWaiter{suspension: o.suspend(), location: *target.purge, isPurge: true, onFinal: func() { l.failOperation(o, failure) }})
}
