package shard

// From cluster version 6, a large or late step also has an outline: a small row with what a compact history keeps of it.
// The event loop can thus load a long envelope without reading its steps. Outlines are derived, and may be missing.

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

const (
	// An action has an outline if its version or its size exceeds these. A late small step needs one too, because it shares
	// a block of the database with its large neighbors.
	maxVersionWithoutOutline = 16
	maxSizeWithoutOutline    = 8 << 10
	// maxSizeBeforeOutlines is the size of steps after which readCompactHistory turns to the outlines.
	maxSizeBeforeOutlines = 256 << 10
	// outlineHeaderSize covers the size of the step, and the envelope.Omission. A StoredStep follows.
	outlineHeaderSize = 4 + 4 + len(envelope.Term{})
)

func makeOutlineKey(key ids.EnvelopeKey, version uint32) []byte {
	return binary.BigEndian.AppendUint32(append([]byte{prefixOutline}, key[:]...), version)
}

func (m *machine) needsOutline(version uint32, size int) bool {
	return version > 1 && (version > maxVersionWithoutOutline || size > maxSizeWithoutOutline) && m.isVersionActive(clusterversion.CorrectedRules)
}

// writeOutline takes any row with prefixStep, and its size.
func (m *machine) writeOutline(key ids.EnvelopeKey, stored *StoredStep, size int) {
	if stored.IsPurge || !m.needsOutline(stored.Step.Version, size) {
		return
	}
	step, omission := stored.Step.BuildOutline()
	row := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(size)), uint32(omission.RequestBytes))
	outline := &StoredStep{Step: step, Position: stored.Position, IsBacklog: stored.IsBacklog, Restoration: stored.Restoration}
	m.batch.Set(makeOutlineKey(key, step.Version), appendEncoded(append(row, omission.EmailTerm[:]...), outline))
}

// deleteOutlines precedes the deletion of the steps of target after version.
func (m *machine) deleteOutlines(target *history, version uint32) {
	for deleted := version + 1; deleted <= target.getVersion(); deleted++ {
		if m.needsOutline(deleted, target.encodedSize) {
			m.batch.Delete(makeOutlineKey(target.key, deleted))
		}
	}
}

// backfillOutlines reads one page of steps from version on. It returns the version after that page, or 0 without a
// write if there is no further step, or the envelope is too small to need outlines.
func (m *machine) backfillOutlines(key ids.EnvelopeKey, version uint32) (nextVersion uint32) {
	var page [][]byte
	size := 0
	m.storage.Scan(makeStepKey(key, version), makeStepKey(key, math.MaxUint32), func(_, value []byte) bool {
		page, size = append(page, bytes.Clone(value)), size+len(value)
		return size <= maxSizeBeforeOutlines
	})
	if size <= maxSizeBeforeOutlines && version == 1 || len(page) == 0 {
		return 0
	}
	for _, encoded := range page {
		m.writeOutline(key, mustDecode[StoredStep](encoded), len(encoded))
	}
	return version + uint32(len(page))
}

// compactLoader builds a compact history from version 1. It stops at the first row that does not fit.
type compactLoader struct {
	*history
	storage Reader
	buffer  decodedStep
	err     error
}

// readCompactHistory is readHistory, but reads and holds few complete steps beyond maxSizeBeforeOutlines.
func readCompactHistory(storage Reader, key ids.EnvelopeKey) *history {
	loader := &compactLoader{history: &history{key: key, size: historyOverhead}, storage: storage}
	if loader.appendSteps(math.MaxUint32, maxSizeBeforeOutlines); loader.encodedSize > maxSizeBeforeOutlines && loader.purge == nil {
		loader.appendOutlines()
		loader.appendSteps(math.MaxUint32, math.MaxInt)
	}
	if loader.err != nil || loader.exists() && !loader.getLastStep().isComplete() {
		// A salvaged store can have outlines of deleted steps. If the steps are the cause, this panics.
		return readHistory(storage, key)
	}
	loader.steps = slices.Clip(loader.steps)
	return loader.history
}

// appendSteps reads the next steps before endVersion, until the size of all exceeds maxSize.
func (l *compactLoader) appendSteps(endVersion uint32, maxSize int) {
	if l.err != nil || l.getVersion()+1 >= endVersion {
		return
	}
	l.storage.Scan(makeStepKey(l.key, l.getVersion()+1), makeStepKey(l.key, endVersion), func(_, value []byte) bool {
		l.appendEncoded(bytes.Clone(value))
		return l.err == nil && l.encodedSize <= maxSize
	})
}

func (l *compactLoader) appendEncoded(encoded []byte) {
	if _, l.err = l.buffer.decodeStep(encoded); l.err == nil {
		l.err = l.appendStep(&l.buffer.stored, encoded)
	}
	if count := len(l.steps); count > 2 && l.encodedSize > maxSizeBeforeOutlines {
		l.stripSteps(count-2, count-1)
	}
}

// appendOutlines fills the gaps between the outlines with steps. It omits the last outline, whose step may be the last.
func (l *compactLoader) appendOutlines() {
	var rows []*KeyValue
	l.storage.Scan(makeOutlineKey(l.key, l.getVersion()+1), makeOutlineKey(l.key, math.MaxUint32), func(key, value []byte) bool {
		rows = append(rows, &KeyValue{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	})
	for _, row := range rows[:max(len(rows)-1, 0)] {
		if l.appendSteps(binary.BigEndian.Uint32(row.Key[1+ids.EnvelopeKeyLength:]), math.MaxInt); l.err != nil || len(row.Value) < outlineHeaderSize {
			return
		}
		header, encoded := row.Value[:outlineHeaderSize], row.Value[outlineHeaderSize:]
		if l.appendEncoded(encoded); l.err != nil {
			return
		}
		l.state.ApplyOmission(&l.buffer.step, envelope.Omission{RequestBytes: int(binary.BigEndian.Uint32(header[4:])), EmailTerm: envelope.Term(header[8:])})
		l.encodedSize += int(binary.BigEndian.Uint32(header)) - len(encoded)
		l.stripSteps(len(l.steps)-1, len(l.steps))
	}
}
