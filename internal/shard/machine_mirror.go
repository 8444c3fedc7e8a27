package shard

import (
	"bytes"
	"fmt"
	"slices"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
)

// needsGate reports whether this site must hold the entry's files before it ingests the entry.
func needsGate(entry *Entry) bool { return !entry.IsBacklog && len(entry.Files) > 0 }

// applyIngest mirrors records of the peer's log. It stops early, with no error, at a record that is out
// of sequence or did not pass the gate. An error means that the two sites' histories differ.
func (m *machine) applyIngest(ingest *Ingest) error {
	protocol := m.header.Protocol
	if ingest.PreviousPosition != protocol.MirrorPosition {
		return nil
	}
	defer m.dropExpressCopies(protocol.MirrorPosition)
	entry := &Entry{}
	for _, record := range ingest.Records {
		if computeRecordHash(m.header.MirrorHash, record) != getRecordHash(record) {
			return fmt.Errorf("the running hash of the peer's log differs at position %d", protocol.MirrorPosition+1)
		}
		if err := entry.decodeRecord(record); err != nil {
			panic(fmt.Errorf("decode a log record that the leader has validated: %w", err))
		}
		if needsGate(entry) && !ingest.IsGated && !protocol.IsSkipping {
			return nil
		}
		m.header.MirrorHash, m.header.MirrorTotals = getRecordHash(record), m.header.MirrorTotals.addEntry(entry)
		if err := m.ingestEntry(entry); err != nil {
			return fmt.Errorf("position %d of the peer's log: %w", protocol.MirrorPosition, err)
		}
	}
	return nil
}

func (m *machine) ingestEntry(entry *Entry) error {
	effect := m.header.Protocol.IngestEntry(entry.Marker)
	if effect.IsSkipped {
		return nil
	}
	if effect.IsTakeover {
		m.voidSteps(entry.Marker.Argument)
	}
	if effect.AppendedDetach != nil {
		m.writeMarker(effect.AppendedDetach)
	}
	if entry.IsBacklog {
		m.addOwedRecord(&OwedRecord{EnvelopeKey: entry.EnvelopeKey, Files: entry.Files})
	}
	if entry.Step == nil {
		return nil
	}
	// The history retains the step, but must not retain the whole command.
	encoded := bytes.Clone(entry.Step)
	stored, err := m.buffers.decoded.decodeStep(encoded)
	if err != nil {
		return err
	}
	key := ids.EnvelopeKey(entry.EnvelopeKey)
	if stored.GetStep().GetVersion() == 1 && m.histories.findHistory(key) == nil {
		return m.writeStep(m.histories.addEmptyHistory(key, stored.Step.Request.IsBulk), stored, encoded)
	}
	if m.outcome.isObserved {
		m.outcome.mirroredActions = append(m.outcome.mirroredActions, watchKey{key, newRequestDigest(stored.Step.Request.RequestId)})
	}
	target := m.histories.getHistory(key)
	err = m.writeStep(target, stored, encoded)
	if err == nil && target.purge != nil {
		m.completePurge(target)
	}
	return err
}

// voidSteps removes the steps of this site's log after position, up to the next Detach. The peer has
// skipped them. Their records stay in the log, so that positions and running hashes keep their values.
func (m *machine) voidSteps(position uint64) {
	var entries []*Entry
	_, end := getPrefixRange(prefixLog)
	m.storage.Scan(makeLogKey(position+1), end, func(_, record []byte) bool {
		entry := mustDecode[Entry](record[recordHashSize:])
		if entry.Step != nil {
			entries = append(entries, entry)
		}
		return entry.Marker.GetKind() != crosssite.MarkerKind_MARKER_KIND_DETACH
	})
	for _, entry := range entries {
		stored, target := mustDecode[StoredStep](entry.Step), m.histories.getHistory(ids.EnvelopeKey(entry.EnvelopeKey))
		// The step is missing, or another has its version, if it or an earlier one was voided before.
		index := slices.IndexFunc(target.steps, func(step historyStep) bool {
			return step.location.Site == m.options.Site && step.location.Position == stored.Position
		})
		if index >= 0 {
			m.removeSteps(target, uint32(index))
		} else if target.purge != nil && target.purge.Position == stored.Position {
			m.removeSteps(target, target.getVersion())
		}
	}
}

// storeExpressCopy keeps a copy unless the mirror has passed it.
func (m *machine) storeExpressCopy(expressCopy *ExpressCopy) {
	if expressCopy.Position > m.header.Protocol.MirrorPosition {
		m.batch.Set(makeExpressKey(expressCopy.Position), mustEncode(expressCopy))
		m.batch.Set(makeExpressEnvelopeKey(expressCopy.EnvelopeKey), []byte{1})
		m.header.ExpressPosition = max(m.header.ExpressPosition, expressCopy.Position)
	}
}

// hasExpressCopy is exact for an envelope whose Create the mirror has not reached.
func (m *machine) hasExpressCopy(key ids.EnvelopeKey) bool {
	return m.header.ExpressPosition > m.header.Protocol.MirrorPosition && m.storage.Get(makeExpressEnvelopeKey(key[:])) != nil
}

// dropExpressCopies deletes the copies that the mirror has passed since it was at previousPosition.
func (m *machine) dropExpressCopies(previousPosition uint64) {
	if m.header.ExpressPosition > previousPosition {
		m.storage.Scan(makeExpressKey(previousPosition+1), makeExpressKey(m.header.Protocol.MirrorPosition+1), func(key, value []byte) bool {
			m.batch.Delete(key)
			m.batch.Delete(makeExpressEnvelopeKey(mustDecode[ExpressCopy](value).EnvelopeKey))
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
	record := mustDecode[OwedRecord](encoded)
	m.header.Owed.countRecord(record, -1)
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
