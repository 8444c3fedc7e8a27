package crosssite

// A site that runs alone needs no grant for a create, so a restored copy can lack envelopes of which no process knows (journal/forgotten-creates.md).

// newDoubtOfUnknownEnvelopes returns an empty range, which doubts no known envelope.
func (s *State) newDoubtOfUnknownEnvelopes() []*BirthRange { return []*BirthRange{{Origin: s.Site}} }

// mayLackLastCreates reports whether the machines may be copies from a cut in which the site had no private envelope yet.
func (s *State) mayLackLastCreates(f Findings) bool {
	return s.Recovery.Trust == Trust_TRUST_UNCONFIRMED && s.Recovery.HadRunAloneAtRestart && !s.HasDoubtfulPrivateEnvelopes() && f.Voters.mayLackLastWrites()
}

// mayHaveHadPrivateEnvelopes is HasDoubtfulPrivateEnvelopes, extended to the envelopes that the state does not know.
func (s *State) mayHaveHadPrivateEnvelopes() bool {
	return s.HasDoubtfulPrivateEnvelopes() || s.mayLackPrivateSteps() && s.Recovery.HadRunAloneAtRestart
}

// HasEvidenceOfLostCreates reports whether this site has run alone, and f shows that its disks are old or may still show that.
// An unknown create key may then belong to an acknowledged envelope. A power loss leaves no such evidence.
func (s *State) HasEvidenceOfLostCreates(f Findings) bool {
	return f.Grant == GrantForgotten || f.Grant == GrantOpen && f.Voters.Unknown > 0 ||
		f.isKnownOld() && (f.Grant == GrantOpen || f.LostDetachNumber > s.Recovery.RestartDetachNumber || s.mayHaveHadPrivateEnvelopes())
}

// hasUncomparedPrivateEnvelopes reports whether an earlier unconfirmed run has appended private steps. No Resync that the peer has mirrored follows them.
func (s *State) hasUncomparedPrivateEnvelopes() bool {
	return s.HasDoubtfulPrivateEnvelopes() && s.Recovery.UncomparedPosition != nil && *s.Recovery.UncomparedPosition < s.Recovery.RestartPosition
}
