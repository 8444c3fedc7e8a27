package shard

import (
	"bytes"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// needsGate reports whether this site must hold the entry's files before it ingests the entry.
func needsGate(entry *Entry) bool { return !entry.IsBacklog && len(entry.Files) > 0 }

// applyIngest mirrors records of the peer's log. It stops early, with no error, at a record that is out
// of sequence, undecided or did not pass the gate. An error means that the two sites' histories differ.
func (m *machine) applyIngest(ingest *Ingest) error {
	protocol := m.header.Protocol
	if ingest.PreviousPosition != protocol.MirrorPosition {
		return nil
	}
	m.recordWithdrawals(ingest)
	defer m.dropExpressCopies(protocol.MirrorPosition)
	entry := &Entry{}
	for _, record := range ingest.Records {
		if computeRecordHash(m.header.MirrorHash, record) != getRecordHash(record) {
			if m.isVersionActive(clusterversion.Recovery) {
				// The peer has forgotten entries that it sent, and learns so from this site's next report.
				return nil
			}
			return fmt.Errorf("the running hash of the peer's log differs at position %d", protocol.MirrorPosition+1)
		}
		if err := entry.decodeRecord(record); err != nil {
			panic(fmt.Errorf("decode a log record that the leader has validated: %w", err))
		}
		isSkipped := m.skipsEntry(entry)
		if entry.IsWithdrawable {
			verdict := m.judgeCreate(entry, ingest.PeerConfirmation)
			isSkipped, m.outcome.isIngestDeferred = verdict == crosssite.CreateVoided, verdict == crosssite.CreateUndecided
			protocol.RecordVerdict(verdict, ingest.PeerConfirmation)
		}
		if m.outcome.isIngestDeferred || needsGate(entry) && !ingest.IsGated && (!isSkipped || protocol.MergesSkippedSteps()) {
			return nil
		}
		m.header.MirrorHash, m.header.MirrorTotals = getRecordHash(record), m.header.MirrorTotals.addEntry(entry)
		if err := m.ingestEntry(entry, ingest.PeerConfirmation, isSkipped); err != nil {
			return fmt.Errorf("position %d of the peer's log: %w", protocol.MirrorPosition, err)
		}
		m.recordLogHash(m.getPeerSite(), protocol.MirrorPosition, m.header.MirrorHash)
	}
	return nil
}

func (m *machine) ingestEntry(entry *Entry, peer *crosssite.Confirmation, isSkipped bool) error {
	m.releaseSkippedSteps(entry.Marker)
	hadAbandonedCreates := m.header.Protocol.HasAbandonedCreates
	effect := m.header.Protocol.IngestEntry(entry.Marker)
	m.header.PeerIdGeneration = max(m.header.PeerIdGeneration, entry.IdGeneration)
	if entry.Custody != nil {
		m.applyCustodyChange(ids.EnvelopeKey(entry.EnvelopeKey), entry.Custody, crosssite.StepLocation{Site: m.getPeerSite(), Position: m.header.Protocol.MirrorPosition})
	}
	if isSkipped {
		if entry.IsWithdrawable {
			m.recordVoidedCreate(ids.EnvelopeKey(entry.EnvelopeKey), entry.Step)
		}
		if m.header.RecordsVoidedPositions && m.header.Protocol.MergesSkippedSteps() {
			m.recordVoidedPosition(entry)
		}
		return m.mergeSkippedStep(entry, m.header.Protocol.TakeoverDoubt, m.header.Protocol.CanAppendStep)
	}
	if entry.IsWithdrawable || entry.HasPrecedence {
		m.withdrawCreates(entry, peer)
	}
	if effect.AppendedDetach != nil {
		m.writeMarker(effect.AppendedDetach)
	}
	if effect.AppendedDetach != nil || effect.IsTakeover && hadAbandonedCreates && m.isVersionActive(clusterversion.ExtendedRules) {
		m.advanceIDEpoch()
	}
	if effect.IsTakeover {
		m.voidSteps(entry.Marker)
		if m.isVersionActive(clusterversion.Recovery) {
			m.header.Protocol.EndCrossedTakeovers(entry.Marker.Argument)
		}
	}
	if entry.IsBacklog {
		m.addOwedRecord(&OwedRecord{EnvelopeKey: entry.EnvelopeKey, Files: entry.Files})
	}
	if entry.Amendment != nil {
		location := crosssite.StepLocation{Site: m.getPeerSite(), Position: m.header.Protocol.MirrorPosition}
		m.applyAmendment(m.histories.getHistory(ids.EnvelopeKey(entry.EnvelopeKey)), entry.Amendment, location)
	}
	if entry.Step == nil {
		return nil
	}
	return m.ingestStep(entry)
}

func (m *machine) ingestStep(entry *Entry) error {
	// The history retains the step, but must not retain the whole command.
	encoded := bytes.Clone(entry.Step)
	stored, err := m.buffers.decoded.decodeStep(encoded)
	if err != nil {
		return err
	}
	key := ids.EnvelopeKey(entry.EnvelopeKey)
	if m.outcome.isObserved {
		m.outcome.mirroredActions = append(m.outcome.mirroredActions, newWatchKey(key, stored.Step.Request))
	}
	if stored.GetStep().GetVersion() == 1 && m.histories.findHistory(key) == nil {
		return m.writeStep(m.histories.addEmptyHistory(key, stored.Step.Request.IsBulk), stored, encoded)
	}
	target := m.histories.getCompactHistory(key)
	err = m.writeStep(target, stored, encoded)
	if err != nil && m.isVersionActive(clusterversion.Recovery) {
		m.keepConflictingStep(m.histories.getHistory(key), encoded)
		return nil
	}
	if err == nil && target.purge != nil {
		m.completePurge(target)
	}
	return err
}

// voidSteps removes the steps of this site's log after the argument of takeover, up to the next Detach. The peer has
// skipped them. Their records stay in the log, so that positions and running hashes keep their values.
func (m *machine) voidSteps(takeover *crosssite.Marker) {
	position := takeover.Argument
	var entries []*Entry
	_, end := getPrefixRange(prefixLog)
	m.storage.Scan(makeLogKey(position+1), end, func(_, record []byte) bool {
		entry := mustDecode[Entry](record[recordHashSize:])
		if entries = append(entries, entry); len(entries) == 1 && !takeover.Doubt.IsPresent() {
			m.writeLogPoint(prefixTakeover, &LogPoint{Site: uint32(m.options.Site), Position: position, Hash: getRecordHash(record), IsNextHash: true})
		}
		return entry.Marker.GetKind() != crosssite.MarkerKind_MARKER_KIND_DETACH
	})
	for index, entry := range entries {
		if entry.Step == nil && entry.IsBacklog {
			m.repeatSkippedEntry(entry, position+1+uint64(index))
		} else if entry.Step != nil && (!entry.IsWithdrawable || m.header.Protocol.KeptPosition == 0) {
			if target := m.histories.getCompactHistory(ids.EnvelopeKey(entry.EnvelopeKey)); !m.header.Protocol.ExemptsEnvelope(takeover, target.getBirth()) {
				m.retainVoidedStep(entry, position+1+uint64(index), takeover.Doubt)
				if takeover.RecordsVoidedPositions {
					m.recordVoidedPosition(entry)
				}
				m.voidStep(target, mustDecode[StoredStep](entry.Step).Position)
			}
		}
	}
}

// voidStep removes the step or the purge at position of this site's log, and the steps after it.
func (m *machine) voidStep(target *history, position uint64) {
	// The step is missing, or another has its version, if it or an earlier one was voided before.
	index := slices.IndexFunc(target.steps, func(step historyStep) bool {
		return step.location.Site == m.options.Site && step.location.Position == position
	})
	if index >= 0 && !target.isPurged {
		if m.header.Protocol.IsGranted(position) && m.isVersionActive(clusterversion.Recovery) {
			// The witness has forgotten the grant that made the steps final.
			m.keepBranch(target, target.loadEncodedSteps(m.storage, index)...)
		} else if index == 0 && !target.steps[0].location.IsBacklog {
			// A restored create is a backlog entry. It may have been acknowledged, so the merge must append it again.
			m.recordVoidedCreate(target.key, target.steps[0].encoded)
		}
		m.removeSteps(target, uint32(index))
	} else if target.purge != nil && target.purge.Position == position {
		m.removeSteps(target, target.getVersion())
	}
}

// storeExpressCopy keeps a copy unless the mirror has passed it.
func (m *machine) storeExpressCopy(expressCopy *ExpressCopy) {
	if expressCopy.Position > m.header.Protocol.MirrorPosition {
		m.batch.Set(makeExpressKey(expressCopy.Position), mustEncode(expressCopy))
		m.batch.Set(makeExpressEnvelopeKey(expressCopy.EnvelopeKey), []byte{1})
		m.header.ExpressPosition = max(m.header.ExpressPosition, expressCopy.Position)
		m.deferCopiedRetentionStart(expressCopy)
	}
}

// dropExpressCopies deletes the copies that the mirror has passed since it was at previousPosition.
func (m *machine) dropExpressCopies(previousPosition uint64) {
	if m.header.ExpressPosition > previousPosition {
		m.storage.Scan(makeExpressKey(previousPosition+1), makeExpressKey(m.header.Protocol.MirrorPosition+1), func(key, value []byte) bool {
			m.batch.Delete(key)
			expressCopy := mustDecodeRow[ExpressCopy](value)
			m.batch.Delete(makeExpressEnvelopeKey(expressCopy.EnvelopeKey))
			if m.isVersionActive(clusterversion.Recovery) {
				m.keepPassedCopy(expressCopy)
			}
			return true
		})
	}
}

func (m *machine) addOwedRecord(record *OwedRecord) {
	if len(record.Files) == 0 {
		return
	}
	if m.header.Owed == nil {
		m.header.Owed = &OwedTotals{}
	}
	m.header.Owed.LastSequence++
	m.header.Owed.countRecord(record, 1)
	m.batch.Set(makeOwedKey(m.header.Owed.LastSequence), mustEncode(record))
}

// removeOwedRecord returns nil if there is no such record. A command names a sequence at most once.
func (m *machine) removeOwedRecord(sequence uint64) *OwedRecord {
	key := makeOwedKey(sequence)
	encoded := m.storage.Get(key)
	if encoded == nil {
		return nil
	}
	record := mustDecodeRow[OwedRecord](encoded)
	m.header.Owed.countRecord(record, -1)
	m.releaseOwedFiles(record)
	m.batch.Delete(key)
	return record
}

// countRecord adds a record to the totals if sign is 1, and subtracts it if sign is -1.
func (t *OwedTotals) countRecord(record *OwedRecord, sign int64) {
	t.RecordCount += sign
	for _, file := range record.Files {
		if file.IsNew {
			t.FileCount += sign
			t.ByteCount += sign * file.Size
		}
	}
}
