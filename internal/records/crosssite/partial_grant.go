package crosssite

// A confirmation of the open Detach is no grant while a Takeover before it has not arrived. But the peer appends no
// further Takeover while its mirror is open, so the kept creates above its watermark stay homed here. A partial
// grant makes their envelopes private (journal/bugs/kept-create-behind-backlog.md).

// getTakeoverWatermark returns the value of Confirmation.PeerWatermark.
func (s *State) getTakeoverWatermark() *uint64 {
	if s.IsDetached && s.TakeoverPosition > s.DetachPosition && s.canClaimPrecedence() {
		return new(s.PeerWatermark)
	}
	return nil
}

// GetPrivatePosition returns the birth position above which the envelopes of a detached site are private.
func (s *State) GetPrivatePosition() uint64 {
	if s.PartialGrantPosition != nil {
		return *s.PartialGrantPosition
	}
	return s.DetachPosition
}

func (s *State) acceptsPartialGrant() bool {
	return s.IsDetached && !s.HasSoloGrant && s.PartialGrantPosition == nil && s.KeptPosition == s.DetachPosition && !s.IsRecovering()
}

// CanCommitPartialGrant reports whether peer, which may be nil, justifies CommitPartialGrant with its PeerWatermark.
func (s *State) CanCommitPartialGrant(peer *Confirmation) bool {
	return s.acceptsPartialGrant() && peer != nil && peer.PeerWatermark != nil && !s.IsObsolete(peer) &&
		peer.TakeoverPosition > s.MirrorPosition && peer.MirrorPosition >= s.DetachPosition
}

// CommitPartialGrant makes the envelopes that were born after position private, if detachNumber is the open Detach.
// excludedBirths must list those that have a second entry before that Detach, which the Takeover will void.
func (s *State) CommitPartialGrant(detachNumber, position uint64, excludedBirths ...uint64) {
	if s.acceptsPartialGrant() && detachNumber == s.DetachNumber {
		s.PartialGrantPosition, s.ExcludedBirths = new(min(position, s.DetachPosition)), excludedBirths
	}
}
