package shard

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// A site reports its withdrawn creates, and the peer records them as voided even while its mirror waits for a file.
// The record then survives the loss of the origin's disks (journal/bugs/withdrawn-create-after-site-loss.md).

// maxReportedWithdrawalCount bounds a Report, which every message carries. Further withdrawals follow as the mirror advances.
const maxReportedWithdrawalCount = 64

// listWithdrawals returns Report.Withdrawals.
func (p *peerView) listWithdrawals() []*Withdrawal {
	if p.protocol.IsUnconfirmed() || !p.machine.isVersionActive(clusterversion.CorrectedRules) {
		return nil
	}
	positions := p.protocol.WithdrawnPositions
	positions = positions[:min(len(positions), maxReportedWithdrawalCount)]
	if slices.EqualFunc(p.withdrawals, positions, func(cached *Withdrawal, position uint64) bool { return cached.Position == position }) {
		return p.withdrawals
	}
	var withdrawals []*Withdrawal
	for _, position := range positions {
		if index := slices.IndexFunc(p.withdrawals, func(cached *Withdrawal) bool { return cached.Position == position }); index >= 0 {
			withdrawals = append(withdrawals, p.withdrawals[index])
		} else if withdrawal := p.machine.readWithdrawal(position); withdrawal != nil {
			withdrawals = append(withdrawals, withdrawal)
		}
	}
	p.withdrawals = withdrawals
	return withdrawals
}

// readWithdrawal returns nil unless the log has a create at position that is recorded as voided.
func (m *machine) readWithdrawal(position uint64) *Withdrawal {
	record, entry := m.storage.Get(makeLogKey(position)), &Entry{}
	if record == nil || entry.decodeRecord(record) != nil || !entry.IsWithdrawable {
		return nil
	}
	stored, err := decodeUntrustedStep(entry.Step)
	if err != nil || !(VoidedCreate{ids.EnvelopeKey(entry.EnvelopeKey), stored.Step.TimeUnixMicro}).isRecorded(m.storage) {
		return nil
	}
	return &Withdrawal{Position: position, EnvelopeKey: bytes.Clone(entry.EnvelopeKey), TimeUnixMicro: stored.Step.TimeUnixMicro}
}

func (w *Withdrawal) getVoidedCreate() VoidedCreate {
	return VoidedCreate{ids.EnvelopeKey(w.EnvelopeKey), w.TimeUnixMicro}
}

// selectNewWithdrawals returns the valid elements of reported that follow mirrorPosition and have no row. peer is the confirmation of their Report.
func (m *machine) selectNewWithdrawals(reported []*Withdrawal, peer *crosssite.Confirmation, mirrorPosition uint64) (selected []*Withdrawal) {
	if len(reported) == 0 || m.header.Protocol.IsUnconfirmed() || m.header.Protocol.IsObsolete(peer) || !m.isVersionActive(clusterversion.CorrectedRules) {
		return nil
	}
	for _, withdrawal := range reported {
		if withdrawal.Position > mirrorPosition && len(withdrawal.EnvelopeKey) == ids.EnvelopeKeyLength && !withdrawal.getVoidedCreate().isRecorded(m.storage) {
			selected = append(selected, withdrawal)
		}
	}
	return selected
}

// addWithdrawals adds an Ingest without records to command. It returns nil if no withdrawal is new.
func (r *logReceiver) addWithdrawals(command *Command) func(*outcome) {
	if r.isRecordingWithdrawals {
		return nil
	}
	confirmation := r.peer.report.GetConfirmation()
	withdrawals := r.machine.selectNewWithdrawals(r.peer.report.GetWithdrawals(), confirmation, r.proposedPosition)
	// With no records in flight, the command is in sequence when it applies.
	if len(withdrawals) == 0 || r.proposedPosition != r.protocol.MirrorPosition {
		return nil
	}
	command.Ingest, r.isRecordingWithdrawals = &Ingest{PreviousPosition: r.proposedPosition, PeerConfirmation: confirmation, Withdrawals: withdrawals}, true
	return func(*outcome) { r.isRecordingWithdrawals = false }
}

// recordWithdrawals also records the verdict, so that a group of the peer whose old disks lack a withdrawal is detected.
func (m *machine) recordWithdrawals(ingest *Ingest) {
	protocol := m.header.Protocol
	for _, withdrawal := range m.selectNewWithdrawals(ingest.Withdrawals, ingest.PeerConfirmation, protocol.MirrorPosition) {
		withdrawal.getVoidedCreate().writeRow(m.batch, withdrawal.Position)
		protocol.RecordWithdrawal(ingest.PeerConfirmation)
	}
}
