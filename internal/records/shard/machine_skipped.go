package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// This file merges the peer's steps that the mirror skips after a doubtful Takeover. This site may have confirmed
// and then forgotten them, so they follow the rules for the tentative steps of a quarantined replica.

func makeRepeatedStepKey(key ids.EnvelopeKey, version uint32) []byte {
	return binary.BigEndian.AppendUint32(append([]byte{prefixRepeatedStep}, key[:]...), version)
}

// skipsEntry reports whether the mirror skips entry, which is its next. judgeCreate decides for a withdrawable create.
func (m *machine) skipsEntry(entry *Entry) bool {
	protocol := m.header.Protocol
	if entry.Step != nil && protocol.MergesSkippedSteps() {
		return !protocol.IsExemptAtPeer(m.histories.getCompactHistory(ids.EnvelopeKey(entry.EnvelopeKey)).getBirth())
	}
	return protocol.SkipsEntry(entry.Marker)
}

// mergeSkippedStep takes any skipped entry. A withdrawable create is skipped only if it has lost a tie-break.
func (m *machine) mergeSkippedStep(entry *Entry, doubt crosssite.TakeoverDoubt, canAppendStep func(crosssite.Birth) bool) error {
	if !doubt.IsPresent() || entry.Step == nil || entry.IsWithdrawable {
		return nil
	}
	encoded := bytes.Clone(entry.Step)
	stored, err := decodeUntrustedStep(encoded)
	if err != nil {
		return err
	}
	target, step := m.histories.getHistory(ids.EnvelopeKey(entry.EnvelopeKey)), stored.Step
	canAppend := step.Version == target.getVersion()+1 && !target.isPurgeOrdered() && canAppendStep(target.getMergeBirth())
	switch {
	case target.isPurged, stored.IsPurge && !doubt.IsLossPossible():
	case stored.IsPurge:
		m.mergeSkippedPurge(target, encoded, canAppend)
	case m.isStepStored(target, step.Version, step.Hash):
	case canAppend && (!target.exists() || bytes.Equal(step.PreviousHash, target.getLastHash())):
		m.restoreSteps(target, [][]byte{encoded}, crosssite.RestoredBirthPosition)
	case !doubt.IsLossPossible():
		slog.Info("dropping a conflicting step that was never confirmed according to the disk counters",
			"shard", m.options.Shard, "envelope_id", target.key.GetID().String(), "version", step.Version)
	case target.findRequest(m.storage, step.Request.RequestId) != 0:
		m.writeForkRow(makeRepeatedStepKey(target.key, step.Version), encoded)
	default:
		m.keepBranch(target, m.findUnstoredSteps(target, append(m.readRepeatedSteps(target.key), encoded))...)
	}
	return nil
}

func (m *machine) mergeSkippedPurge(target *history, encoded []byte, canAppend bool) {
	if !canAppend || !target.state.IsTerminal() || m.isForked(target.key) || m.isRetained(target) {
		m.keepConflictingStep(target, encoded)
		return
	}
	event := newPurgeEvent(mustDecode[StoredStep](encoded), target.state.GetStatus())
	m.restorePurge(target, mustEncode(newTombstone(target.steps[0].fingerprint[:], target.key.GetOrigin(), 0)), [][]byte{mustEncode(event)})
}

func (m *machine) readRepeatedSteps(key ids.EnvelopeKey) (steps [][]byte) {
	m.getForkRows().Scan(makeRepeatedStepKey(key, 0), makeRepeatedStepKey(key, math.MaxUint32), func(_, value []byte) bool {
		steps = append(steps, bytes.Clone(value))
		return true
	})
	return steps
}

func (m *machine) retainVoidedStep(entry *Entry, position uint64, doubt crosssite.TakeoverDoubt) {
	if doubt.IsPresent() {
		m.batch.Set(makeNumberedKey(prefixVoidedStep, position), mustEncode(entry))
	}
}

// releaseSkippedSteps runs before the mirror ingests an entry. marker is nil for an entry that is no marker.
func (m *machine) releaseSkippedSteps(marker *crosssite.Marker) {
	switch protocol := m.header.Protocol; {
	case marker.GetKind() == crosssite.MarkerKind_MARKER_KIND_DETACH && protocol.MergesSkippedSteps():
		m.batch.DeleteRange(getPrefixRange(prefixRepeatedStep))
	case marker.GetKind() == crosssite.MarkerKind_MARKER_KIND_RESYNC && protocol.PeerTakeoverDoubt.IsPresent():
		m.batch.DeleteRange(getPrefixRange(prefixVoidedStep))
	}
}

// mergeVoidedSteps is part of a re-seeding, and does the merge that the lost group may not have shipped.
// This site need not be the home, because the peer's new group starts from this state.
func (m *machine) mergeVoidedSteps() {
	protocol := m.header.Protocol
	if !protocol.PeerTakeoverDoubt.IsPresent() && !protocol.MergesSkippedSteps() {
		return
	}
	start, end := getPrefixRange(prefixVoidedStep)
	m.storage.Scan(start, end, func(_, value []byte) bool {
		if err := m.mergeSkippedStep(mustDecodeRow[Entry](value), protocol.PeerTakeoverDoubt, func(crosssite.Birth) bool { return true }); err != nil {
			panic(damagedStateError{fmt.Errorf("decode a voided step: %w", err)})
		}
		return true
	})
	m.batch.DeleteRange(start, end)
	m.batch.DeleteRange(getPrefixRange(prefixRepeatedStep))
}
