package shard

import (
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// This file applies the rules of crosssite/creates.go to the stored envelopes.

// advanceIDEpoch runs when a Takeover voids creates. An old disk may still hold one, so its id is never used again.
func (m *machine) advanceIDEpoch() {
	if m.isVersionActive(clusterversion.Recovery) {
		m.header.IdEpoch++
	}
}

// decideCreate looks for the idempotency key of requested under both origins and all id epochs.
func (m *machine) decideCreate(requested ids.EnvelopeKey) writeDecision {
	found := m.histories.findCreated(m.newEnvelopeKey(requested))
	switch {
	case found != nil && found.isPurgeOrdered():
		return writeDecision{verdict: verdictPurged, history: found}
	case found != nil:
		return writeDecision{verdict: verdictRepeat, history: found, repeatedVersion: 1}
	case m.hasExpressCopy(requested.GetCreateKey()):
		// The peer has acknowledged this key as two_site, ahead of its log.
		return writeDecision{verdict: verdictNotHome}
	default:
		return writeDecision{verdict: verdictAppend}
	}
}

// hasExpressCopy is exact for an envelope whose Create the mirror has not reached.
func (m *machine) hasExpressCopy(key ids.CreateKey) bool {
	if m.header.ExpressPosition <= m.header.Protocol.MirrorPosition {
		return false
	}
	start, end := getCreateKeyRange(prefixExpressEnvelope, key)
	isFound := false
	m.storage.Scan(start, end, func(_, _ []byte) bool {
		isFound = true
		return false
	})
	return isFound
}

// markWithdrawable takes the entry of a create that is being appended. A backlog entry is not withdrawable,
// because no site ever voids or skips one.
func (m *machine) markWithdrawable(entry *Entry) {
	if m.isVersionActive(clusterversion.Recovery) {
		m.header.Protocol.EnableWithdrawal()
		entry.IsWithdrawable = !entry.IsBacklog
	}
	entry.HasPrecedence = m.isVersionActive(clusterversion.RevisedRules) && m.header.Protocol.HasCreatePrecedence()
}

// newConfirmation omits the fields that an older replica of the peer would ignore in its verdict on a create.
func (m *machine) newConfirmation() *crosssite.Confirmation {
	confirmation := m.header.Protocol.NewConfirmation()
	if !m.isVersionActive(clusterversion.RevisedRules) {
		confirmation.DetachPosition, confirmation.HasPrecedence, confirmation.PeerWatermark = 0, false, nil
	}
	confirmation.VoidsCreates = confirmation.VoidsCreates && m.isVersionActive(clusterversion.FinalRules)
	return confirmation
}

// judgeCreate takes a withdrawable create that is the next entry of the mirror.
func (m *machine) judgeCreate(entry *Entry, peer *crosssite.Confirmation) crosssite.CreateVerdict {
	protocol, conflictPosition := m.header.Protocol, uint64(0)
	mayHavePrecedence := m.isVersionActive(clusterversion.RevisedRules) && protocol.DetachPosition != 0
	if (protocol.WinsTieBreak() || mayHavePrecedence) && peer.GetMirrorPosition() < protocol.LogPosition {
		for _, own := range m.histories.listCreated(ids.EnvelopeKey(entry.EnvelopeKey).GetCreateKey()) {
			if birth := own.steps[0].location; protocol.MayCauseWithdrawal(birth) && (mayHavePrecedence || !birth.IsBacklog) && birth.Position <= protocol.LogPosition {
				conflictPosition = max(conflictPosition, birth.Position)
			}
		}
	}
	return protocol.JudgeCreate(peer, conflictPosition)
}

// withdrawCreates voids this site's tentative create with the key of winner, a create of the peer.
func (m *machine) withdrawCreates(winner *Entry, peer *crosssite.Confirmation) {
	protocol := m.header.Protocol
	if protocol.WinsTieBreak() && !winner.HasPrecedence && peer.GetDetachPosition() < protocol.MirrorPosition || protocol.ConfirmedPosition == protocol.LogPosition {
		return
	}
	canWithdraw := func(create crosssite.StepLocation) bool { return protocol.LosesAgainstMirrored(create, peer) }
	if winner.HasPrecedence {
		canWithdraw = protocol.CanYieldToPrecedence
	}
	for _, own := range m.histories.listCreated(ids.EnvelopeKey(winner.EnvelopeKey).GetCreateKey()) {
		if own.getVersion() == 1 && !own.isPurged && canWithdraw(own.steps[0].location) {
			birth := own.getBirth()
			protocol.WithdrawCreate(birth.Position)
			m.recordVoidedCreate(own.key, own.steps[0].encoded)
			// A restart of all operations would make the forwarded ones ambiguous.
			hasRemovedSteps := m.outcome.hasRemovedSteps
			m.removeSteps(own, 0)
			m.outcome.hasRemovedSteps = hasRemovedSteps
			m.outcome.withdrawnCreates = append(m.outcome.withdrawnCreates, withdrawnCreate{own.key, birth})
		}
	}
}

// voidReplacedCreates takes an express copy that a re-seeding adopts. It voids this site's tentative creates with the
// same key, as the Takeover that freed the key would have done if it had arrived.
func (m *machine) voidReplacedCreates(expressCopy *ExpressCopy) {
	if expressCopy.VoidsCreatesAfter == nil {
		return
	}
	for _, own := range m.histories.listCreated(ids.EnvelopeKey(expressCopy.EnvelopeKey).GetCreateKey()) {
		birth := own.getBirth()
		wasFinal := func(step historyStep) bool { return m.header.Protocol.WasFinal(birth, step.location) }
		if !own.isPurged && birth.Origin == m.options.Site && birth.Position > *expressCopy.VoidsCreatesAfter && !slices.ContainsFunc(own.steps, wasFinal) {
			m.voidStep(m.histories.getHistory(own.key), birth.Position)
			m.advanceIDEpoch()
		}
	}
}

// maxExcludedBirthCount bounds the header, which every command writes. The position of a partial grant covers any further births.
const maxExcludedBirthCount = 256

// applyPartialGrant raises position above every envelope of which the peer's Takeover will void an entry.
func (m *machine) applyPartialGrant(detachNumber, position uint64) {
	protocol := m.header.Protocol
	position = max(position, protocol.ConfirmedPosition)
	var excludedBirths []uint64
	if position < protocol.DetachPosition {
		m.storage.Scan(makeLogKey(position+1), makeLogKey(protocol.DetachPosition+1), func(_, record []byte) bool {
			if entry := mustDecode[Entry](record[recordHashSize:]); len(entry.EnvelopeKey) > 0 && !entry.IsWithdrawable {
				if birth := m.histories.getCompactHistory(ids.EnvelopeKey(entry.EnvelopeKey)).getBirth(); birth.Origin == m.options.Site && birth.Position > position {
					excludedBirths = append(excludedBirths, birth.Position)
				}
			}
			return true
		})
	}
	slices.Sort(excludedBirths)
	excludedBirths = slices.Compact(excludedBirths)
	maxCount := 0
	if m.isVersionActive(clusterversion.CorrectedRules) {
		maxCount = maxExcludedBirthCount
	}
	if excessCount := len(excludedBirths) - maxCount; excessCount > 0 {
		position, excludedBirths = excludedBirths[excessCount-1], excludedBirths[excessCount:]
	}
	protocol.CommitPartialGrant(detachNumber, position, excludedBirths...)
}
