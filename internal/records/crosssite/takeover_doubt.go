package crosssite

// A Takeover proves that the skipped steps were never acknowledged only if its group has forgotten no part of its
// mirror. The comparison after a cold start cannot show that, because the peer commits confirmations late. So a Takeover
// is doubtful until the mirror has reached the end of the log that the peer had at the comparison (journal/doubtful-takeover.md).

// IsPresent reports whether the Takeover is doubtful.
func (d TakeoverDoubt) IsPresent() bool { return d != TakeoverDoubt_TAKEOVER_DOUBT_NONE }

// IsLossPossible reports whether a skipped step counts as acknowledged even if it forks or purges its envelope.
func (d TakeoverDoubt) IsLossPossible() bool { return d == TakeoverDoubt_TAKEOVER_DOUBT_POSSIBLE_LOSS }

// getMirrorDoubt returns the doubt that a Takeover has if it is appended now.
func (s *State) getMirrorDoubt() TakeoverDoubt {
	switch {
	case s.MirrorPosition >= s.Recovery.GetCompleteMirrorPosition():
		return TakeoverDoubt_TAKEOVER_DOUBT_NONE
	case s.Recovery.IsLossPossible:
		return TakeoverDoubt_TAKEOVER_DOUBT_POSSIBLE_LOSS
	default:
		return TakeoverDoubt_TAKEOVER_DOUBT_COLD_START
	}
}

// MayHaveShownUnmirroredSteps reports whether the machines may be restored copies that have shown entries of the peer which
// the mirror lacks, and no loss was reported. A Takeover would then serve those envelopes without these steps.
func (s *State) MayHaveShownUnmirroredSteps() bool {
	return s.Recovery.GetIsLossUnreported() && s.getMirrorDoubt().IsPresent()
}

// startSkipping leaves a skipping mirror unchanged, since the peer voids its steps by the first Takeover.
func (s *State) startSkipping() {
	if doubt := s.getMirrorDoubt(); !s.IsSkipping && doubt.IsPresent() {
		s.TakeoverDoubt, s.DoubtfulTakeoverArgument = doubt, s.MirrorPosition
	}
	s.IsSkipping = true
}

func (s *State) stopSkipping() {
	s.IsSkipping, s.TakeoverDoubt, s.DoubtfulTakeoverArgument = false, TakeoverDoubt_TAKEOVER_DOUBT_NONE, 0
}

// MergesSkippedSteps reports whether the mirror is skipping after a doubtful Takeover. Meanwhile the site
// stays detached, so it remains the home and the steps that it restores are final at once.
func (s *State) MergesSkippedSteps() bool { return s.TakeoverDoubt.IsPresent() }

// ExemptsEnvelope reports whether the peer's Takeover voids no step of an envelope of this site.
// Its home has not moved, so its steps can contradict none of the peer.
func (s *State) ExemptsEnvelope(takeover *Marker, birth Birth) bool {
	return takeover.Doubt.IsPresent() && birth.Origin == s.getSelf() && birth.Position > takeover.Argument
}

// IsExemptAtPeer is the peer's ExemptsEnvelope for this site's Takeover. The mirror skips no step of such an envelope.
func (s *State) IsExemptAtPeer(birth Birth) bool {
	return s.MergesSkippedSteps() && birth.Origin != s.getSelf() && birth.Position > s.DoubtfulTakeoverArgument
}

// MayHaveRevokedTakeover reports whether this state may be an old copy whose newer disks were lost before the peer had
// ingested its Takeover. The re-seeding then made the skipped steps final.
func (s *State) MayHaveRevokedTakeover() bool {
	return s.IsSkipping && (s.IsUnconfirmed() || s.getMirrorDoubt().IsLossPossible())
}
