package sites

func isHome(s *site, siteIndex, id uint8) bool {
	origin := id % 2
	moved := s.envelopes[id].birth <= s.watermark[origin]
	return s.envelopes[id].version > 0 && (origin == siteIndex) != moved
}

func (m *model) isPrivate(s *site, siteIndex, id uint8) bool {
	bornDetached := s.envelopes[id].birth > s.privatePosition || m.mutation == privateAnyBirth
	return s.isDetached() && id%2 == siteIndex && bornDetached && s.excludedEnvelopes&(1<<id) == 0
}

func (m *model) isPurge(e entry) bool { return e.kind == entryStep && e.argument > m.terminalVersion }

func (m *model) getCreateKeySlot(id uint8) uint8 {
	if m.mutation == createKeyWithoutOrigin {
		return id &^ 1
	}
	return id
}

func (m *model) canCreate(s *site, siteIndex, id uint8) bool {
	keyKnown := m.retries && (s.envelopes[id].createKeyIndexed || s.envelopes[id^1].createKeyIndexed)
	return id%2 == siteIndex && s.envelopes[id].version == 0 && !keyKnown && !s.mayAbandonCreates
}

func (m *model) canStep(s *site, siteIndex, id uint8) bool {
	version := s.envelopes[id].version
	return version > 0 && version <= m.terminalVersion &&
		(!m.canWithdraw(s, siteIndex, id) || m.mutation == stepOnWithdrawableCreate) &&
		(isHome(s, siteIndex, id) || m.mutation == stepAtNonHome) &&
		(!s.isDetached() || s.grant != grantNone || m.isPrivate(s, siteIndex, id) || m.mutation == stepWithoutGrant)
}

// canAcceptConfirmation uses the earliest confirmation of position, which names the oldest Takeover.
func (m *model) canAcceptConfirmation(st *state, siteIndex, position uint8) bool {
	takeoverPosition := st.sites[1-siteIndex].findTakeoverPosition(position)
	return takeoverPosition <= st.sites[siteIndex].mirrorPosition || m.mutation == confirmationWithoutTakeover
}

func (m *model) canCommitGrant(st *state, siteIndex uint8, kind grantKind) bool {
	self, number := &st.sites[siteIndex], st.grantReplies[siteIndex][kind]
	return self.isDetached() && self.grant < kind &&
		(number == self.detachNumber || number > 0 && m.mutation == grantAnyNumber) &&
		(self.haveLeasesExpired() || m.mutation == grantBeforeLeaseExpiry)
}

// canCommitPeerGrant reports whether the peer's confirmation of the open Detach replaces the witness's solo grant.
func (m *model) canCommitPeerGrant(st *state, siteIndex uint8) bool {
	self := &st.sites[siteIndex]
	isConfirmed := self.confirmedPosition >= self.detachPosition || m.mutation == peerGrantUnconfirmed ||
		st.sites[1-siteIndex].mirrorPosition >= self.detachPosition && m.mutation == peerGrantBeforeTakeover
	return self.isDetached() && self.grant == grantNone && isConfirmed && (self.haveLeasesExpired() || m.mutation == peerGrantBeforeLeaseExpiry)
}

// findPartialGrantPosition returns the privatePosition that the peer's confirmation allows while its Takeover has not arrived.
func (m *model) findPartialGrantPosition(st *state, siteIndex uint8) uint8 {
	self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
	isConfirmed := peer.mirrorPosition >= self.detachPosition || m.mutation == partialGrantUnconfirmed
	if !self.isDetached() || self.grant != grantNone || self.keptPosition != self.detachPosition || !isConfirmed ||
		!peer.isDetached() || peer.findTakeoverPosition(maxLogLength+1) <= max(self.mirrorPosition, peer.detachPosition) {
		return self.privatePosition
	}
	if m.mutation == partialGrantAnyBirth {
		return 0
	}
	return peer.watermark[siteIndex]
}

// commitPartialGrant excludes the envelopes with a step that the Takeover will void.
func (m *model) commitPartialGrant(st *state, siteIndex uint8) {
	self := &st.sites[siteIndex]
	self.privatePosition = m.findPartialGrantPosition(st, siteIndex)
	for position := self.privatePosition + 1; position < self.detachPosition && m.mutation != partialGrantOfSkippedStep; position++ {
		if e := self.log[position]; e.kind == entryStep && !e.hasFlag(flagWithdrawable) && e.envelope%2 == siteIndex && self.envelopes[e.envelope].birth > self.privatePosition {
			self.excludedEnvelopes |= 1 << e.envelope
		}
	}
}

func (m *model) canTakeover(s *site) bool {
	return (s.grant == grantTakeover || s.grant == grantSolo && m.mutation == takeoverWithSoloGrant) &&
		(!s.mirrorOpen || m.mutation == takeoverWithOpenMirror)
}

func (m *model) canResync(s *site) bool {
	return s.isDetached() && (s.confirmedPosition >= s.detachPosition || m.mutation == resyncUnconfirmed)
}

func appendDetach(s *site) {
	s.detachNumber++
	s.appendEntry(entry{kind: entryDetach, argument: s.detachNumber})
	s.detachPosition, s.privatePosition, s.keptPosition = s.logLength, s.logLength, s.logLength
	s.grant, s.excludedEnvelopes = grantNone, 0
}

func (m *model) appendStep(s *site, id uint8, flags entryFlags) {
	e := entry{entryStep, id, s.envelopes[id].version + 1, flags}
	if e.isCreate() && !s.isDetached() {
		e.flags |= flagWithdrawable
	}
	s.appendEntry(e)
	m.applyStep(s, e, s.logLength)
}

func (m *model) applyStep(s *site, e entry, position uint8) {
	s.envelopes[e.envelope].version = e.argument
	if e.argument == 1 {
		s.envelopes[e.envelope].birth = position
		s.envelopes[m.getCreateKeySlot(e.envelope)].createKeyIndexed = true
	}
	if e.hasFlag(flagKeyed) {
		s.envelopes[e.envelope].actionKeyVersion = e.argument
	}
}

func (m *model) undoStep(s *site, e entry) {
	s.envelopes[e.envelope].version = e.argument - 1
	if e.argument == 1 {
		s.envelopes[e.envelope].birth = 0
		s.envelopes[m.getCreateKeySlot(e.envelope)].createKeyIndexed = false
	}
	if e.hasFlag(flagKeyed) && m.mutation != voidKeepsActionKey {
		s.envelopes[e.envelope].actionKeyVersion = 0
	}
}

// finalizeEntries applies the four rules of finality to the steps in the log of s.
func (m *model) finalizeEntries(s *site, siteIndex uint8) {
	for position := uint8(1); position <= s.logLength; position++ {
		e := &s.log[position]
		if e.kind != entryStep || e.hasFlag(flagFinal) || e.hasFlag(flagVoided) && m.mutation != voidedEntryFinal {
			continue
		}
		private := m.isPrivate(s, siteIndex, e.envelope) && (s.haveLeasesExpired() || m.mutation == privateBeforeLeaseExpiry)
		singleSite := (s.grant != grantNone || private || m.isKeptCreate(s, position)) && (!m.isPurge(*e) || m.mutation == purgeSingleSite)
		if position <= s.confirmedPosition || singleSite && !e.hasFlag(flagVoided) {
			e.flags |= flagFinal
		}
	}
}

func (m *model) setTakeoverWatermarks(s *site, newHome, position uint8) {
	s.watermark[1-newHome] = position
	if m.mutation != takeoverKeepsOwnWatermark {
		s.watermark[newHome] = 0
	}
}

func (m *model) ingestEntry(st *state, siteIndex, confirmation uint8) {
	verdict := m.judgeEntry(st, siteIndex, confirmation)
	self, peerIndex := &st.sites[siteIndex], 1-siteIndex
	self.mirrorPosition++
	e := &st.sites[peerIndex].log[self.mirrorPosition]
	if self.expressPositions[e.envelope] == self.mirrorPosition {
		self.expressPositions[e.envelope] = 0
	}
	if verdict == createVoided {
		e.flags |= flagSkipped
		return
	}
	switch e.kind {
	case entryStep:
		st.versionMismatch = st.versionMismatch || e.argument != self.envelopes[e.envelope].version+1
		if e.isCreate() {
			m.withdrawCreate(self, &st.sites[peerIndex], siteIndex, *e)
		}
		step := *e
		if m.mutation == actionKeyNotMirrored {
			step.flags &^= flagKeyed
		}
		m.applyStep(self, step, self.mirrorPosition)
	case entryDetach:
		self.mirrorOpen, self.skipping = true, false
	case entryResync:
		self.mirrorOpen, self.closed = false, e.argument
	case entryTransferOwn:
		self.watermark[peerIndex] = self.mirrorPosition
	case entryTransferBack:
		self.watermark[siteIndex] = 0
	case entryTakeover:
		m.ingestTakeover(self, peerIndex, e.argument)
	}
}

func (m *model) ingestTakeover(s *site, newHome, takenPosition uint8) {
	end := s.findDetachPosition(takenPosition)
	keepsCreates := end != 0 && s.keptPosition != 0 && m.mutation != takeoverVoidsKeptCreate
	if end == 0 {
		end = s.logLength + 1
		if m.mutation != ingestWithoutDetach {
			appendDetach(s)
		}
		if m.mutation != forcedDetachReportsKept {
			s.keptPosition = 0
		}
	}
	for position := end - 1; position > takenPosition && m.mutation != ingestWithoutVoid; position-- {
		e := &s.log[position]
		if e.hasFlag(flagWithdrawable) && keepsCreates {
			continue
		}
		if e.kind == entryStep && !e.hasFlag(flagVoided) {
			m.undoStep(s, *e)
		}
		e.flags |= flagVoided
	}
	if m.mutation != ingestWithoutWatermarks {
		m.setTakeoverWatermarks(s, newHome, takenPosition)
	}
}
