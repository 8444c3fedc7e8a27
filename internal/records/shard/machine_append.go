package shard

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

type writeVerdict uint8

const (
	// verdictAppend means that the request can be the envelope's next step.
	verdictAppend writeVerdict = iota
	// verdictRepeat means that a step has the request's id.
	verdictRepeat
	verdictReject
	// verdictPurged means that the envelope has a purge, which may be tentative.
	verdictPurged
	verdictNotHome
	verdictNeedsGrant
	// verdictNeedsFiles means that this site may still owe files of earlier steps.
	verdictNeedsFiles
)

type writeDecision struct {
	verdict writeVerdict
	// history is nil for a create with verdictAppend or verdictNotHome.
	history *history
	// repeatedVersion is set with verdictRepeat.
	repeatedVersion uint32
	// rejection is set with verdictReject.
	rejection *problem.Error
}

func isCreate(request *envelope.Request) bool {
	return request.GetType().CreatesEnvelope()
}

// decideWrite judges a request against the current state. The leader calls it before it proposes, and
// every replica calls it again when the command applies.
func (m *machine) decideWrite(key ids.EnvelopeKey, request *envelope.Request, checkedVersion uint32) writeDecision {
	if isCreate(request) {
		return m.decideCreate(key)
	}
	protocol, target := m.header.Protocol, m.histories.getCompactHistory(key)
	decision := writeDecision{history: target, repeatedVersion: target.findRequest(m.storage, request.RequestId)}
	switch {
	case target.isPurgeOrdered():
		decision.verdict = verdictPurged
	case decision.repeatedVersion != 0:
		decision.verdict = verdictRepeat
	case !target.exists():
		decision.verdict, decision.rejection = verdictReject, m.newUnknownEnvelopeError(key)
	case !target.state.IsTerminal() && protocol.GetHome(target.getBirth()) != m.options.Site:
		decision.verdict = verdictNotHome
	default:
		decision.rejection = m.checkAction(target, request)
		switch {
		case decision.rejection != nil:
			decision.verdict = verdictReject
		case !protocol.CanAppendStep(target.getBirth()):
			decision.verdict = verdictNeedsGrant
		case target.getVersion() > checkedVersion && m.mayOweFiles(target.getLastStep()):
			decision.verdict = verdictNeedsFiles
		}
	}
	return decision
}

// mayOweFiles reports whether this site may lack a file of the envelope up to step. A site holds all
// of them when it orders a step, and when it ingests a gated one.
func (m *machine) mayOweFiles(step *historyStep) bool {
	protocol := m.header.Protocol
	isOrderedHere := step.location.Site == m.options.Site && !protocol.IsSeeded(step.location)
	return m.owesFiles() && !isOrderedHere && !protocol.IsGated(step.location)
}

// findUngatedSteps returns the steps after the last gated one. The peer may lack their files.
func (m *machine) findUngatedSteps(steps []historyStep) []historyStep {
	start := len(steps)
	for start > 0 && !m.header.Protocol.IsGated(steps[start-1].location) {
		start--
	}
	return steps[start:]
}

func (m *machine) applyAppend(requested *Append, timeUnixMicro int64) (isAppended bool) {
	protocol := m.header.Protocol
	if requested.FailoverPosition != nil && *requested.FailoverPosition != protocol.GetFailoverPosition() {
		return false
	}
	if requested.IsDenial {
		m.denyKey(ids.EnvelopeKey(requested.EnvelopeKey).GetCreateKey())
		return false
	}
	if m.checkUnblocked(requested.EnvelopeKey, requested.Request) != nil {
		return false
	}
	if requested.IsPurge {
		return m.appendPurge(ids.EnvelopeKey(requested.EnvelopeKey), timeUnixMicro)
	}
	if requested.Custody != nil {
		return m.appendCustodyRequest(ids.EnvelopeKey(requested.EnvelopeKey), requested.Custody, timeUnixMicro)
	}
	if requested.Request == nil {
		// Only an entry after a Detach is safe from being skipped.
		if protocol.IsDetached {
			protocol.AppendEntry()
			m.writeEntry(&Entry{Files: requested.StagedFiles, IsBacklog: true})
		}
		return protocol.IsDetached
	}
	key := ids.EnvelopeKey(requested.EnvelopeKey)
	decision := m.decideWrite(key, requested.Request, requested.CheckedVersion)
	if decision.verdict != verdictAppend || requested.MustNotSeal && decision.history.state.IsCompletedBy(requested.Request) {
		return false
	}
	target := decision.history
	if target == nil && !requested.OverridesDenial && m.isDenied(key.GetCreateKey()) {
		return false
	}
	if target == nil {
		target = m.histories.addEmptyHistory(m.newEnvelopeKey(key), requested.Request.IsBulk)
	}
	if isAfterExpiry(target, requested.Request, timeUnixMicro) {
		// The action is too late. The leader rejects it once this step is final.
		expiry := &Append{EnvelopeKey: requested.EnvelopeKey, Request: envelope.NewExpireRequest()}
		m.appendStep(target, expiry, m.buildUnsealedStep(target, expiry.Request, timeUnixMicro))
		return false
	}
	m.appendStep(target, requested, m.buildUnsealedStep(target, requested.Request, timeUnixMicro))
	return true
}

func isAfterExpiry(target *history, request *envelope.Request, timeUnixMicro int64) bool {
	return target.state.IsExpiryDue(timeUnixMicro) && request.Type != envelope.StepType_STEP_TYPE_EXPIRE
}

// appendStep seals and stores step, which was built for requested.
func (m *machine) appendStep(target *history, requested *Append, step *envelope.Step) {
	m.deferRetentionStart(target.key, step)
	m.sealStep(target, requested, step)
	protocol, entry, stored := m.header.Protocol, &m.buffers.entry, &m.buffers.built
	*entry = Entry{EnvelopeKey: target.key[:], Files: m.appendEntryFiles(entry.Files[:0], target, requested), IsBacklog: protocol.IsDetached}
	*stored = StoredStep{
		Step:        step,
		Position:    protocol.AppendEntry(),
		IsBacklog:   entry.IsBacklog,
		LogicalTime: m.header.LogicalTime + 1,

		HasExtendedEventId: m.isVersionActive(clusterversion.FinalRules),
	}
	entry.Step = mustEncode(stored)
	if !target.exists() {
		m.markWithdrawable(entry)
		if m.header.AbandonableCreatePosition = 0; requested.IsAbandonable && entry.IsWithdrawable {
			m.header.AbandonableCreatePosition = stored.Position
		}
	}
	m.mustWriteStep(target, stored, entry.Step)
	m.writeEntry(entry)
}

func (m *machine) buildUnsealedStep(target *history, request *envelope.Request, timeUnixMicro int64) *envelope.Step {
	return target.state.BuildUnsealedStep(target.key.GetID(), m.completeRequest(target, request), m.options.Site, timeUnixMicro)
}

// addSeal adds to requested the seal of the step that it would become in the current state, unless the envelope rejects it.
func (m *machine) addSeal(command *Command, requested *Append) {
	sealer := m.options.Sealer.SelectKey(command.SealKeyId)
	if sealer == nil || requested.Request == nil || requested.IsPurge {
		return
	}
	key, target := ids.EnvelopeKey(requested.EnvelopeKey), &history{}
	if isCreate(requested.Request) {
		target.key = m.newEnvelopeKey(key)
	} else {
		target = m.histories.getCompactHistory(key)
	}
	if m.checkAction(target, requested.Request) == nil && !isAfterExpiry(target, requested.Request, command.TimeUnixMicro) {
		step := m.buildUnsealedStep(target, requested.Request, command.TimeUnixMicro)
		sealer.SealStep(target.key.GetID(), step)
		requested.Seal, requested.SealedHash = step.Seal, step.Hash
	}
}

// sealStep takes the leader's seal if it is for this step, because a signature costs more than the rest of an envelope.
func (m *machine) sealStep(target *history, requested *Append, step *envelope.Step) {
	if bytes.Equal(step.Hash, requested.SealedHash) {
		step.Seal = requested.Seal
	} else {
		m.sealer.SealStep(target.key.GetID(), step)
	}
}

// appendEntryFiles appends the request's files and, for a gated entry, those that no earlier gate covered.
func (m *machine) appendEntryFiles(references []*FileReference, target *history, requested *Append) []*FileReference {
	references = appendFileReferences(references, requested.Request.GetFileInfos(target.key.GetTenant()), false)
	for _, staged := range requested.StagedFiles {
		index := slices.IndexFunc(references, func(reference *FileReference) bool { return bytes.Equal(reference.Key, staged.Key) })
		if index >= 0 && staged.IsNew {
			references[index].IsNew = true
		}
	}
	// No receipt depends on the gate of an expire step: it has none, and no step follows it.
	if m.header.Protocol.IsDetached || requested.Request.Type == envelope.StepType_STEP_TYPE_EXPIRE && m.isVersionActive(clusterversion.Recovery) {
		return references
	}
	return appendFileReferences(references, getStepFiles(target.key, m.findUngatedSteps(target.steps)), false)
}
