package crosssite

// A Takeover precedes the peer's Detach number Closed+1, and the peer ingests it before the Resync with that number.
// It therefore bars no grant for a later Detach of the peer (journal/bugs/cut-during-catch-up.md).

// GetNextBarredNumber returns the highest detach number of the peer that a Takeover bars if it is appended
// now. The result 0 bars all numbers: the group may have forgotten a later Resync of the peer.
func (s *State) GetNextBarredNumber() uint64 {
	if s.getMirrorDoubt().IsPresent() || s.MergesSkippedSteps() {
		return 0
	}
	return s.Closed + 1
}

// GetBarredNumber is GetNextBarredNumber for the Takeovers that are in this site's log.
func (s *State) GetBarredNumber() uint64 {
	if s.IsSkipping || s.IsMirrorOpen {
		return s.GetNextBarredNumber()
	}
	return min(s.GetNextBarredNumber(), s.Closed)
}

// AreTakeoversIngested reports whether the peer is known to have ingested every Takeover of this site.
func (s *State) AreTakeoversIngested() bool {
	return !s.IsSkipping && s.TakeoverPosition <= s.ConfirmedPosition && !s.getMirrorDoubt().IsPresent()
}

// ExcludesPeerGrant reports whether this site's takeover grant proves that the peer holds no grant.
func (s *State) ExcludesPeerGrant() bool { return s.HasTakeoverGrant && s.IsSkipping }

// CommitPeerGrant counts the peer's confirmation of the open Detach as a solo grant: this site has ingested every
// earlier Takeover, and the peer appends none while its mirror is open. That open mirror is also the evidence of
// the grant if this group is lost. The caller must have waited until every lease that this site issued has expired.
func (s *State) CommitPeerGrant(detachNumber uint64) {
	if s.IsDetached && !s.HasSoloGrant && detachNumber == s.DetachNumber && s.ConfirmedPosition >= s.DetachPosition {
		s.HasSoloGrant, s.IsGrantFromPeer = true, true
	}
}

// HasWitnessGrant reports whether the witness has granted the open Detach.
func (s *State) HasWitnessGrant() bool { return s.HasSoloGrant && !s.IsGrantFromPeer }
