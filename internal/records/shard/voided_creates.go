package shard

import (
	"encoding/binary"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// Both sites keep a row for each create that a withdrawal or a takeover has voided, so that a merge does not
// restore it from an old or damaged replica (journal/merge.md).

// VoidedCreate identifies a create. Its row outlives a purge, so it has the step's time and not its hash, which is
// derived from personal data.
type VoidedCreate struct {
	Key           ids.EnvelopeKey
	TimeUnixMicro int64
}

func (c VoidedCreate) makeRowKey() []byte {
	return binary.BigEndian.AppendUint64(append([]byte{prefixVoidedCreate}, c.Key[:]...), uint64(c.TimeUnixMicro))
}

func (c VoidedCreate) isRecorded(storage rowReader) bool { return storage.Get(c.makeRowKey()) != nil }

// writeRow takes the position of the create in its origin's log, or 0 if a merge restores the row.
func (c VoidedCreate) writeRow(batch Batch, position uint64) {
	batch.Set(c.makeRowKey(), binary.AppendUvarint(nil, position))
}

// recordVoidedCreate takes the encoded StoredStep of the create, which is not validated if it comes from the peer.
func (m *machine) recordVoidedCreate(key ids.EnvelopeKey, encoded []byte) {
	if stored, err := decodeUntrustedStep(encoded); err == nil && m.isVersionActive(clusterversion.Recovery) {
		VoidedCreate{key, stored.Step.TimeUnixMicro}.writeRow(m.batch, stored.Position)
	}
}

// ScanVoidedCreates leaves out a decision that only logged commands hold and that no confirmation or grant has followed. If those
// were never committed, the group may have kept and acknowledged the create.
func (s *ReplicaCopy) ScanVoidedCreates(yield func(VoidedCreate) bool) {
	for row := range s.scanRows(prefixVoidedCreate, len(VoidedCreate{}.makeRowKey()), nil) {
		create := VoidedCreate{ids.EnvelopeKey(row.Key[1:]), int64(binary.BigEndian.Uint64(row.Key[1+ids.EnvelopeKeyLength:]))}
		position, _ := binary.Uvarint(row.Value)
		isCommitted := create.Key.GetOrigin() != s.machine.options.Site || position <= s.logged.Protocol.GetConfirmedPosition() ||
			s.logged.Protocol.IsWithdrawalCommitted(position) || create.isRecorded(&s.base)
		if isCommitted && !yield(create) {
			return
		}
	}
}

// getSalvagedFinality corrects the finality of a create without a later step, whose row may have been deleted.
func (s *ReplicaCopy) getSalvagedFinality(key ids.EnvelopeKey, create *StoredStep, finality Finality) Finality {
	switch state, location := s.logged.Protocol, create.getLocation(); {
	case location.IsRestored:
		return finality
	case VoidedCreate{key, create.Step.TimeUnixMicro}.isRecorded(s.rows), state != nil && state.HasWithdrawn(location):
		return FinalityVoided
	case state != nil && state.IsMirroredOrVoided(location):
		return FinalityUnlessVoided
	default:
		return finality
	}
}
