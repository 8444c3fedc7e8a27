package recovery

import "slices"

// findUnrecordedWithdrawals returns the creates ahead of the mirror of s that the peer reports as withdrawn.
func (w *world) findUnrecordedWithdrawals(s *site) (creates stepSet) {
	peer := w.getPeer(s)
	if s.protocol.IsUnconfirmed() || peer.protocol.IsUnconfirmed() {
		return 0
	}
	for _, logged := range peer.log {
		if logged.position > s.protocol.MirrorPosition && slices.Contains(peer.protocol.WithdrawnPositions, logged.position) {
			creates |= logged.ancestry
		}
	}
	return creates & peer.voidedCreates &^ s.voidedCreates
}

func (w *world) recordWithdrawals(s *site) {
	s.voidedCreates |= w.findUnrecordedWithdrawals(s)
	s.protocol.RecordWithdrawal(w.getPeer(s).protocol.NewConfirmation())
}
