package crosssite

// IsRecovering reports whether any envelope may be in doubt, other than by HasDoubtedBirths.
func (s *State) IsRecovering() bool {
	return s.MayLackOwnSteps() || s.GetRecovery().GetPeerHold() != Hold_HOLD_NONE
}

// IsUnconfirmed reports whether the state may be an old copy, or is known to disagree with the peer's.
func (s *State) IsUnconfirmed() bool {
	return s.GetRecovery().GetTrust() == Trust_TRUST_UNCONFIRMED || s.HasDefect()
}

// HasDefect reports whether this group or the peer's must be replaced.
func (s *State) HasDefect() bool { return s.GetRecovery().GetDefect() != Defect_DEFECT_NONE }

// MayLackOwnSteps reports whether this site may have shown steps that the state lacks.
func (s *State) MayLackOwnSteps() bool {
	r := s.GetRecovery()
	return r.GetTrust() != Trust_TRUST_CONFIRMED || r.GetOwnHold() != Hold_HOLD_NONE || s.HasDefect()
}

// MayLackPeerSteps reports whether the peer may have acknowledged steps that the witness does not protect.
func (s *State) MayLackPeerSteps() bool {
	return s.IsMirrorOpen || s.Recovery.GetPeerHold() != Hold_HOLD_NONE || s.MayHaveShownUnmirroredSteps()
}

// IsMerging reports whether the peer must hold envelopes for this site's quarantined replicas.
func (s *State) IsMerging() bool { return s.GetRecovery().GetOwnHold() == Hold_HOLD_ALL }

// IsFullyHeld reports whether quarantined replicas may know better about every envelope.
func (s *State) IsFullyHeld() bool {
	return s.IsMerging() || s.GetRecovery().GetPeerHold() == Hold_HOLD_ALL
}

// IsHeld reports whether any envelope waits for a merge.
func (s *State) IsHeld() bool {
	return s.Recovery.GetOwnHold() != Hold_HOLD_NONE || s.Recovery.GetPeerHold() != Hold_HOLD_NONE
}

// AreNewEnvelopesHeld is IsFullyHeld, except that no quarantined replica knows an envelope of the present unconfirmed run.
func (s *State) AreNewEnvelopesHeld() bool { return s.IsFullyHeld() && !s.IsUnconfirmed() }

// HasDoubtfulSteps reports whether a step that is final by this state may have been voided or purged.
func (s *State) HasDoubtfulSteps() bool {
	return s.IsUnconfirmed() || s.IsFullyHeld() || s.Recovery.GetPeerHold() == Hold_HOLD_OLD
}

func (s *State) mayLackPrivateSteps() bool {
	return s.Recovery.GetTrust() != Trust_TRUST_CONFIRMED || s.Recovery.GetOwnHold() == Hold_HOLD_PRIVATE
}

// HasDoubtfulPrivateEnvelopes reports whether a known envelope may lack private steps. The site then stays
// detached, so that the peer neither serves that envelope nor takes it over.
func (s *State) HasDoubtfulPrivateEnvelopes() bool {
	return s.mayLackPrivateSteps() && s.Recovery.PrivatePosition < s.Recovery.RestartPosition
}

// NeedsStartDisks reports whether known envelopes wait for a verdict on the disks with which the group restarted.
func (s *State) NeedsStartDisks() bool {
	trust := s.Recovery.GetTrust()
	return trust == Trust_TRUST_UNCONFIRMED || trust == Trust_TRUST_PARTIAL && s.HasDoubtfulPrivateEnvelopes()
}

// AwaitsVoters reports whether unknown envelopes wait for the proofs of the voters, whose disks are no longer judged by their counters.
func (s *State) AwaitsVoters() bool {
	r := s.GetRecovery()
	return r.GetAwaitsMissingVoter() || r.GetTrust() == Trust_TRUST_PARTIAL && !s.NeedsStartDisks()
}

// IsInDoubt reports whether a forgotten or quarantined step may contradict this site's copy of an envelope.
func (s *State) IsInDoubt(birth Birth, isTerminal bool) bool {
	r, isOwn, isUnknown := s.Recovery, birth.Origin == s.getSelf(), birth.Position == 0
	switch {
	case !isTerminal && s.isBirthDoubted(birth):
		return true
	case !s.IsRecovering():
		return false
	case s.HasDefect(), s.AreNewEnvelopesHeld(),
		r.Trust == Trust_TRUST_UNCONFIRMED && (!isOwn || birth.Position <= r.RestartPosition),
		r.PeerHold == Hold_HOLD_OLD && (!isOwn || birth.Position <= r.PeerHoldPosition):
		return true
	case isTerminal:
		return false
	case birth.Position == RestoredBirthPosition && (isOwn && r.OwnHold != Hold_HOLD_NONE || !isOwn && r.PeerHold != Hold_HOLD_NONE):
		// Another replica in quarantine may have later steps.
		return true
	case r.PeerHold == Hold_HOLD_PEER_HOMES && s.GetHome(birth) != s.getSelf():
		return true
	default:
		return s.mayLackPrivateSteps() && isOwn && (isUnknown || r.PrivatePosition < birth.Position && birth.Position <= r.RestartPosition)
	}
}

// MustRetire reports whether this group, and not the peer's, gives way. Between equal defects site b does.
func (s *State) MustRetire(peer *State) bool {
	own, other := s.Recovery.GetDefect(), peer.Recovery.GetDefect()
	return s.HasDefect() && (own > other || own == other && s.Site > peer.Site)
}

// GetLiveLogPosition returns the end of the entries that the peer may serve under a lease or take over.
func (s *State) GetLiveLogPosition() uint64 {
	if s.IsDetached {
		return s.DetachPosition
	}
	return s.LogPosition
}
