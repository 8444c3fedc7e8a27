package recovery

import "fmt"

// checkReleasedCreates lets each site answer every lookup that crosssite.State.WillVoidCreate allows, and checks invariant 9.
func (w *world) checkReleasedCreates() error {
	if w.sites[0].group == nil || w.sites[1].group == nil {
		// After a re-seeding, the express copy of the peer's create voids the abandoned one. The model has no express copies.
		w.releasedCreates = 0
	}
	for index := 0; w.abandonsCreates && w.areGroupsPaired() && index < len(w.sites); index++ {
		w.releaseCreates(&w.sites[index])
	}
	// A restore that leaves no trace can undo the Detach that kept a create. w.shown omits such a create.
	var shown stepSet
	for _, steps := range w.shown {
		shown |= steps & w.releasedCreates
	}
	if shown != 0 && !w.isRollbackUnnoticed {
		return fmt.Errorf("9: the creates %b are shown, although the peer may have created their keys", shown)
	}
	return nil
}

func (w *world) releaseCreates(s *site) {
	own, peer := cloneProtocol(s.protocol), w.getPeer(s).protocol.NewConfirmation()
	switch w.mutation {
	case keptCreateIsReleased:
		own.HasAbandonedCreates = true
	case mirroredCreateIsReleased:
		peer.MirrorPosition = 0
	case doubtfulTakeoverReleasesCreate:
		peer.VoidsCreates = w.getPeer(s).protocol.IsSkipping
	default:
	}
	for _, stored := range s.envelopes {
		if len(stored.chain) == 1 && own.WillVoidCreate(stored.chain[0].location, peer) {
			w.releasedCreates |= stored.chain[0].ancestry
		}
	}
}
