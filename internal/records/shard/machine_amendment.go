package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

// decodeUntrustedStep returns a step that can be stored without a panic.
func decodeUntrustedStep(encoded []byte) (*StoredStep, error) {
	stored, err := new(decodedStep).decodeStep(encoded)
	if err == nil && slices.ContainsFunc(stored.Step.Request.Files, func(file *envelope.File) bool { return len(file.Sha256) != len(ids.Hash{}) }) {
		err = fmt.Errorf("step %d has a file hash of the wrong length", stored.Step.Version)
	}
	return stored, err
}

// mustDecodeStep returns the step of an encoded StoredStep. Neither it nor its request is nil.
func mustDecodeStep(encoded []byte) *envelope.Step {
	return new(decodedStep).mustDecodeStep(encoded).Step
}

// validateAmendment accepts an entry that has no amendment.
func (e *Entry) validateAmendment() error {
	if e.Amendment == nil {
		return nil
	}
	if len(e.EnvelopeKey) != ids.EnvelopeKeyLength {
		return fmt.Errorf("amendment has an envelope key of %d bytes", len(e.EnvelopeKey))
	}
	_, err := decodeUntrustedStep(e.Amendment.Step)
	return errors.Join(err, new(FeedRow).UnmarshalVT(e.Amendment.FeedRow))
}

// appendAmendment applies amendment to target, and ships it to the peer.
func (m *machine) appendAmendment(target *history, amendment *Amendment) {
	files := mustDecodeStep(amendment.Step).Request.GetFileInfos(target.key.GetTenant())
	position := m.appendOwedEntry(&Entry{EnvelopeKey: target.key[:], Amendment: amendment, Files: newFileReferences(files, false)})
	m.applyAmendment(target, amendment, crosssite.StepLocation{Site: m.options.Site, Position: position})
}

// appendOwedEntry appends an entry whose files either site may lack, and returns its position.
func (m *machine) appendOwedEntry(entry *Entry) uint64 {
	position := m.header.Protocol.AppendEntry()
	entry.IsBacklog = true
	m.writeEntry(entry)
	m.addOwedRecord(&OwedRecord{EnvelopeKey: entry.EnvelopeKey, Files: entry.Files})
	return position
}

// applyAmendment runs at both sites. location is that of the amendment's log entry.
func (m *machine) applyAmendment(target *history, amendment *Amendment, location crosssite.StepLocation) {
	switch kind := amendment.Kind; {
	case target.isPurged && kind == AmendmentKind_AMENDMENT_KIND_EVENT:
		m.batch.Set(m.buffers.makeFeedKey(target.key, location), amendment.FeedRow)
		m.recordFeedRow(target, location, mustDecode[FeedRow](amendment.FeedRow).LogicalTime)
	case target.isPurged:
	case kind == AmendmentKind_AMENDMENT_KIND_VOIDED_CREATE:
		VoidedCreate{target.key, amendment.CreateTimeUnixMicro}.writeRow(m.batch, 0)
	case kind == AmendmentKind_AMENDMENT_KIND_PURGE && (!target.exists() || bytes.Equal(target.getLastHash(), amendment.LastHash)):
		m.buffers.before.loadEntries(target)
		m.recordPurgeTime(target)
		m.recordMergedPurge(location)
		m.deleteSteps(target, 0)
		m.updateIndexes(target)
		m.writeTombstone(target, newTombstone(mustDecodeStep(amendment.Step).Request.Fingerprint, target.key.GetOrigin(), crosssite.RestoredBirthPosition))
		m.outcome.hasRemovedSteps = true
	case kind == AmendmentKind_AMENDMENT_KIND_PURGE, kind == AmendmentKind_AMENDMENT_KIND_BRANCH:
		m.storeBranchStep(target.key, amendment.Step)
		m.setForked(target.key, true)
	case kind == AmendmentKind_AMENDMENT_KIND_TRUNCATE:
		version := min(amendment.Version, target.getVersion())
		for _, step := range target.steps[version:] {
			m.storeBranchStep(target.key, step.encoded)
		}
		m.removeSteps(target, version)
		m.setForked(target.key, true)
	case kind == AmendmentKind_AMENDMENT_KIND_CLOSE && bytes.Equal(target.getLastHash(), amendment.LastHash):
		m.setForked(target.key, false)
	}
}

// keepBranch opens a fork with possibly acknowledged steps that cannot be in the chain. A purge wins over them.
func (m *machine) keepBranch(target *history, steps ...[]byte) {
	if target.isPurged {
		m.reportLostSteps(target.key, steps)
		return
	}
	for _, encoded := range steps {
		m.appendAmendment(target, &Amendment{Kind: AmendmentKind_AMENDMENT_KIND_BRANCH, Step: encoded})
	}
}

// repeatSkippedEntry takes a backlog entry without a step at position of this site's log, which the peer has skipped.
func (m *machine) repeatSkippedEntry(entry *Entry, position uint64) {
	m.outcome.hasRemovedSteps = true // Operations that await the entry's position must start again.
	if entry.Amendment == nil {
		m.appendOwedEntry(entry)
		return
	}
	target := m.histories.getHistory(ids.EnvelopeKey(entry.EnvelopeKey))
	switch entry.Amendment.Kind {
	case AmendmentKind_AMENDMENT_KIND_TRUNCATE:
	case AmendmentKind_AMENDMENT_KIND_CLOSE:
		// The new home may close the fork in favor of another branch.
		m.setForked(target.key, !target.isPurged)
	default:
		m.batch.Delete(m.buffers.makeFeedKey(target.key, crosssite.StepLocation{Site: m.options.Site, Position: position}))
		m.appendAmendment(target, entry.Amendment)
	}
}
