package recovery

import "serafin.example/store/internal/records/crosssite"

func (w *world) updateAnchors() {
	for index := range w.sites {
		s := &w.sites[index]
		if !w.hasAnchors || !s.isRunning() {
			continue
		}
		if p := s.protocol; p.IsDetached && p.LogPosition > min(p.ConfirmedPosition+1, p.DetachPosition) {
			s.backlogDetachNumber = p.DetachNumber
		}
		if !s.protocol.MayLackOwnSteps() {
			s.lostDetachNumber = 0
		}
	}
}

func (w *world) mayLackBacklog(s *site, voters crosssite.VoterCounts) bool {
	peer := w.getPeer(s)
	if !w.hasAnchors {
		voters.MayBeRestored = voters.Behind + voters.MayLackLastWrites
	}
	return peer.isRunning() && (voters.MayLackBacklog(s.lostDetachNumber, peer.protocol.Closed) ||
		s.isRunning() && s.protocol.MayLackDetachedSteps(voters, w.granted[s.id], peer.protocol))
}
