package shard

// The backfill derives the rows of cluster version 5 from stored steps: the usage and the list rows of party terms.
// From cluster version 6 a second pass counts the bytes of records, and writes outlines. It uses Header.BackfillCursor once IsBackfillComplete is set.

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

const (
	// One command of the backfill reads steps up to either limit, and the rest of the last envelope.
	maxBackfillRows = 128
	maxBackfillSize = 256 << 10
	// backfillInterval separates the commands of the backfill.
	backfillInterval = 50 * time.Millisecond
)

// isBackfilled reports whether the envelope count and the rows of party terms include the envelope.
func (m *machine) isBackfilled(key ids.EnvelopeKey) bool {
	return m.header.IsBackfillComplete || bytes.Compare(m.buffers.makeStepKey(key, 1), m.header.BackfillCursor) < 0
}

// isRecordCounted reports whether tenantTotals.recordBytes includes the envelope.
func (m *machine) isRecordCounted(key ids.EnvelopeKey) bool {
	return m.header.IsBackfillComplete && bytes.Compare(m.buffers.makeStepKey(key, math.MaxUint32), m.header.BackfillCursor) <= 0
}

// needsBackfill covers the passes of the shard's cluster version.
func (m *machine) needsBackfill() bool {
	_, end := getPrefixRange(prefixStep)
	return !m.header.IsBackfillComplete || m.isVersionActive(clusterversion.CorrectedRules) && !bytes.Equal(m.header.BackfillCursor, end)
}

func (m *machine) advanceBackfill() {
	if !m.header.IsBackfillComplete {
		m.backfillSteps()
	}
	if m.header.IsBackfillComplete && m.needsBackfill() {
		m.backfillRecordBytes()
	}
}

// backfillRecordBytes counts the next envelopes. The cursor stays inside a long one until that has its outlines.
func (m *machine) backfillRecordBytes() {
	for rowCount, size := 0, 0; rowCount < maxBackfillRows && size < maxBackfillSize; {
		key, version, isFound := m.findBackfillPosition()
		if !isFound {
			_, m.header.BackfillCursor = getPrefixRange(prefixStep)
			return
		}
		if nextVersion := m.backfillOutlines(key, version); nextVersion != 0 {
			m.header.BackfillCursor = makeStepKey(key, nextVersion)
			return
		}
		source := readCompactHistory(m.storage, key)
		m.header.BackfillCursor = makeStepKey(key, math.MaxUint32)
		m.changeRecordBytes(key, source.getRecordBytes())
		rowCount, size = rowCount+len(source.steps), size+source.encodedSize
	}
}

// findBackfillPosition returns the first envelope that is not counted, and its first version that may lack an outline.
func (m *machine) findBackfillPosition() (key ids.EnvelopeKey, version uint32, isFound bool) {
	cursor := bytes.TrimPrefix(m.header.BackfillCursor, []byte{prefixStep})
	if len(cursor) > 0 {
		if version = binary.BigEndian.Uint32(cursor[ids.EnvelopeKeyLength:]); version != math.MaxUint32 {
			return ids.EnvelopeKey(cursor), version, true
		}
	}
	key, isFound = FindNextEnvelope(m.storage, cursor)
	return key, 1, isFound
}

// backfillSteps adds the next steps, which may be from before cluster version 5.
func (m *machine) backfillSteps() {
	start, end := getPrefixRange(prefixStep)
	if len(m.header.BackfillCursor) > 0 {
		start = m.header.BackfillCursor
	}
	var rows []*KeyValue
	size := 0
	m.header.BackfillCursor, m.header.IsBackfillComplete = nil, true
	m.storage.Scan(start, end, func(key, value []byte) bool {
		if len(rows) == maxBackfillRows || size >= maxBackfillSize {
			m.header.BackfillCursor, m.header.IsBackfillComplete = bytes.Clone(key), false
			return false
		}
		rows, size = append(rows, &KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(value)
		return true
	})
	for _, row := range rows {
		key, stored := ids.EnvelopeKey(row.Key[1:]), mustDecodeRow[StoredStep](row.Value)
		m.addUsage(key, stored)
		if stored.Step.Version == 1 {
			m.buffers.after.loadEntries(readCompactHistory(m.storage, key))
			m.insertListRows(key, m.buffers.after.partyTerms, nil)
		}
	}
}

// backfillProposer proposes the commands of machine.advanceBackfill, one at a time.
type backfillProposer struct {
	isProposed bool
	nextTime   time.Time
}

func (b *backfillProposer) proposeNext(l *leadership) {
	m := l.machine
	if !m.needsBackfill() || b.isProposed || !m.isVersionActive(clusterversion.ExtendedRules) || m.options.lacksSpace() || !l.isDue(b.nextTime) {
		return
	}
	b.isProposed = true
	l.proposer.proposeCommand(&Command{AdvancesBackfill: true}, func(*outcome) { b.isProposed, b.nextTime = false, l.now.Add(backfillInterval) })
}
