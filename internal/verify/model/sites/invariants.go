package sites

import "fmt"

// CheckInvariants returns an error that starts with the number of the first violated invariant, or nil.
func (m *model) CheckInvariants(st *state) error {
	if err := m.checkSteps(st); err != nil {
		return err
	}
	if err := m.checkReads(st); err != nil {
		return err
	}
	if err := checkKeptCreates(st); err != nil {
		return err
	}
	if err := m.checkConvergence(*st); err != nil {
		return err
	}
	for siteIndex := range uint8(2) {
		if err := m.checkIsolatedCreates(st.sites[siteIndex], siteIndex); err != nil {
			return err
		}
		if st.sites[siteIndex].lost || st.witness.isRecovering() {
			continue
		}
		if err := m.checkHandoff(st, siteIndex); err != nil {
			return err
		}
		if err := m.checkOneWayCut(*st, siteIndex); err != nil {
			return err
		}
	}
	return nil
}

// isFinal reports whether the entry at position in the log of siteIndex is final at either site.
func (m *model) isFinal(st *state, siteIndex, position uint8) bool {
	if m.mutation == skippedEntryFinal && position <= st.sites[1-siteIndex].mirrorPosition {
		return true
	}
	return st.sites[siteIndex].log[position].hasFlag(flagFinal) || st.isAppliedAtPeer(siteIndex, position)
}

// getFinalVersion returns the highest version of envelope id that any client may have seen.
func (m *model) getFinalVersion(st *state, id uint8) (version uint8) {
	for siteIndex := range uint8(2) {
		s := &st.sites[siteIndex]
		for position := uint8(1); position <= s.logLength; position++ {
			if e := s.log[position]; e.kind == entryStep && e.envelope == id && m.isFinal(st, siteIndex, position) {
				version = max(version, e.argument)
			}
		}
	}
	return version
}

// isBehind is false when invariant 1 already implies that a later read of envelope id at siteIndex is recent enough.
func (m *model) isBehind(st *state, siteIndex, id uint8) bool {
	s := &st.sites[siteIndex]
	return m.hasTentativeStep(s, id) || s.envelopes[id].version < m.getFinalVersion(st, id)
}

// checkSteps checks invariants 1, 2, 3 and 8.
func (m *model) checkSteps(st *state) error {
	var finalVersions [maxEnvelopeCount]uint32
	var hasFinalKeyedStep [maxEnvelopeCount]bool
	for siteIndex := range uint8(2) {
		s := &st.sites[siteIndex]
		for position := uint8(1); position <= s.logLength; position++ {
			e := s.log[position]
			if e.kind == entryGap || !m.isFinal(st, siteIndex, position) {
				continue
			}
			if position <= s.confirmedPosition && !e.hasFlag(flagVoided) && !st.isAppliedAtPeer(siteIndex, position) {
				return fmt.Errorf("3: two_site entry %c%d is not applied at the peer", 'a'+siteIndex, position)
			}
			if e.hasFlag(flagVoided | flagSkipped) {
				return fmt.Errorf("1: final entry %c%d is voided or skipped", 'a'+siteIndex, position)
			}
			if e.kind != entryStep {
				continue
			}
			if finalVersions[e.envelope]&(1<<e.argument) != 0 {
				return fmt.Errorf("2: envelope %d has two final steps with version %d", e.envelope, e.argument)
			}
			finalVersions[e.envelope] |= 1 << e.argument
			if e.hasFlag(flagKeyed) {
				if hasFinalKeyedStep[e.envelope] {
					return fmt.Errorf("8: envelope %d has two final steps with one key", e.envelope)
				}
				hasFinalKeyedStep[e.envelope] = true
			}
		}
		for id, e := range s.envelopes {
			if e.actionKeyVersion > e.version {
				return fmt.Errorf("8: the action key of envelope %d maps to voided version %d at %c", id, e.actionKeyVersion, 'a'+siteIndex)
			}
		}
	}
	switch {
	case st.finalEntryDropped:
		return fmt.Errorf("1: Reseed dropped a final entry of a running group")
	case st.expressCopyDropped:
		return fmt.Errorf("3: Reseed dropped a step that an express copy made two_site")
	case st.versionMismatch:
		return fmt.Errorf("2: an ingested step does not follow the local version")
	case st.duplicateCreate:
		return fmt.Errorf("8: a site appended a Create for a key whose envelope it holds")
	}
	return nil
}

// checkReads checks invariant 4. A step takes effect when it first becomes final at either site, so
// every local read that the rules allow must return exactly the highest final version.
func (m *model) checkReads(st *state) error {
	for id := range m.envelopeCount {
		finalVersion := m.getFinalVersion(st, id)
		for siteIndex := range uint8(2) {
			s := &st.sites[siteIndex]
			version, canRead := s.envelopes[id].version, m.canReadLocally(st, siteIndex, id)
			if m.mutation == readIgnoresTentativePurge && version > m.terminalVersion && finalVersion >= m.terminalVersion && !canRead {
				version, canRead = m.terminalVersion, true
			}
			if version != finalVersion && !s.lost && canRead {
				return fmt.Errorf("4: %c reads version %d of envelope %d; the final version is %d", 'a'+siteIndex, version, id, finalVersion)
			}
		}
	}
	read := st.read
	if version := st.sites[read.site].envelopes[read.envelope].version; version < read.minimumVersion && m.canFinishRoundTripRead(st) {
		return fmt.Errorf("4: %c reads version %d of envelope %d after a round trip; version %d was final before it",
			'a'+read.site, version, read.envelope, read.minimumVersion)
	}
	return nil
}

func (m *model) ingestAllEntries(st *state, siteIndex uint8) {
	for m.canIngest(st, siteIndex, newestConfirmation) {
		m.ApplyAction(st, action{actionIngest, siteIndex, newestConfirmation})
	}
}

// checkConvergence checks invariant 5: it delivers every message between the sites, and none to or from the witness.
func (m *model) checkConvergence(st state) error {
	for siteIndex := range uint8(2) {
		st.sites[siteIndex].mayAbandonCreates = false
		if st.sites[1-siteIndex].lost {
			m.ApplyAction(&st, action{actionReseed, siteIndex, 0})
		}
	}
	for progressed := true; progressed; {
		progressed = false
		for siteIndex := range uint8(2) {
			self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
			progressed = progressed || m.canIngest(&st, siteIndex, newestConfirmation)
			m.ingestAllEntries(&st, siteIndex)
			if self.confirmedPosition < peer.mirrorPosition && m.canAcceptConfirmation(&st, siteIndex, peer.mirrorPosition) {
				m.ApplyAction(&st, action{actionConfirm, siteIndex, peer.mirrorPosition})
				progressed = true
			}
			if m.canResync(self) {
				m.ApplyAction(&st, action{actionResync, siteIndex, 0})
				progressed = true
			}
		}
	}
	for siteIndex := range st.sites {
		if s := &st.sites[siteIndex]; s.isDetached() || s.mirrorOpen || s.skipping || s.confirmedPosition != s.logLength {
			return fmt.Errorf("5: after healing, %c is detached, skipping or unconfirmed", 'a'+siteIndex)
		}
	}
	a, b := &st.sites[0], &st.sites[1]
	if a.watermark != b.watermark || a.envelopes != b.envelopes || st.versionMismatch {
		return fmt.Errorf("5: after healing, a has watermarks %v and envelopes %v; b has %v and %v",
			a.watermark, a.envelopes[:m.envelopeCount], b.watermark, b.envelopes[:m.envelopeCount])
	}
	return m.checkOneEnvelopePerKey(&st)
}

// acquireGrant runs Detach, lease expiry and one witness round trip at siteIndex.
func (m *model) acquireGrant(st *state, siteIndex uint8, kind grantKind) {
	self := &st.sites[siteIndex]
	if !self.isDetached() {
		appendDetach(self)
	}
	m.ApplyAction(st, action{actionExpireLeases, siteIndex, 0})
	if kind == grantSolo && m.canGrantSolo(st, siteIndex, self.detachNumber) || kind == grantTakeover && m.canGrantTakeover(st, siteIndex) {
		m.recordGrant(st, siteIndex, kind, self.detachNumber)
	}
	if m.canCommitGrant(st, siteIndex, kind) {
		m.ApplyAction(st, action{actionCommitGrant, siteIndex, uint8(kind)})
	}
}

// checkHandoff checks invariant 6 for the case that the peer of siteIndex vanishes in the given state.
func (m *model) checkHandoff(start *state, siteIndex uint8) error {
	if peer := &start.sites[1-siteIndex]; peer.isDetached() || start.sites[siteIndex].mirrorPosition < peer.logLength {
		return nil
	}
	st := *start
	self := &st.sites[siteIndex]
	self.mayAbandonCreates = false
	m.acquireGrant(&st, siteIndex, grantTakeover)
	if !m.canTakeover(self) {
		return fmt.Errorf("6: %c cannot take over from an attached, fully mirrored peer", 'a'+siteIndex)
	}
	m.ApplyAction(&st, action{actionTakeover, siteIndex, 0})
	for id := range m.envelopeCount {
		if self.envelopes[id].version > 0 && !isHome(self, siteIndex, id) {
			return fmt.Errorf("6: after Takeover, %c is not home of envelope %d", 'a'+siteIndex, id)
		}
	}
	return nil
}

// checkOneWayCut checks invariant 7 for the case that siteIndex hears its peer, and the peer never hears it again.
func (m *model) checkOneWayCut(st state, siteIndex uint8) error {
	self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
	if peer.isDetached() && st.witness.takeover[1-siteIndex] == peer.detachNumber {
		return nil
	}
	self.mayAbandonCreates, peer.mayAbandonCreates = false, false
	m.ingestAllEntries(&st, siteIndex)
	if self.isDetached() || m.mutation != detachOnSilenceOnly {
		m.acquireGrant(&st, siteIndex, grantSolo)
	}
	for position := uint8(1); position <= self.logLength; position++ {
		if e := self.log[position]; e.kind == entryStep && !e.hasFlag(flagFinal|flagVoided) && !m.isPurge(e) {
			return fmt.Errorf("7: entry %c%d stays tentative during a one-way cut", 'a'+siteIndex, position)
		}
	}
	return nil
}
