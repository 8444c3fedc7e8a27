package sites

// reseedPeer commits Reseed at siteIndex and installs the snapshot at its peer. A slow installation
// equals a stall of the new group. The protocol advances positions and numbers to the next multiple
// of 2^40; the model advances them to the lowest values that the old group cannot have exceeded.
func (m *model) reseedPeer(st *state, siteIndex uint8) {
	self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
	if !peer.lost {
		st.remaining.siteLosses--
	}
	expressPositions := m.adoptExpressCopies(st, siteIndex)
	seeded := site{
		logLength:      peer.logLength,
		detachNumber:   peer.detachNumber + 1,
		mirrorPosition: self.logLength,
		closed:         self.detachNumber,
		mirrorOpen:     self.isDetached(),
		watermark:      self.watermark,
		envelopes:      self.envelopes,
	}
	if self.isDetached() {
		seeded.closed--
	}
	for position := uint8(1); position <= peer.logLength; position++ {
		e := peer.log[position]
		adopted := e.kind == entryStep && !e.hasFlag(flagVoided) && position <= expressPositions[e.envelope]
		if adopted || st.isAppliedAtPeer(1-siteIndex, position) {
			seeded.log[position] = e
		} else if e.hasFlag(flagFinal) && !peer.lost {
			st.finalEntryDropped = true
		}
	}
	for position := uint8(1); position <= self.logLength; position++ {
		e := &self.log[position]
		e.flags &^= flagSkipped
		if e.hasFlag(flagVoided) {
			e.flags |= flagSkipped
		}
	}
	if m.mutation == reseedKeepsPosition && self.mirrorPosition < peer.logLength {
		seeded.logLength = self.mirrorPosition
		st.staleEntryPosition[1-siteIndex] = self.mirrorPosition + 1
	}
	if m.mutation == reseedKeepsNumber {
		seeded.detachNumber = self.closed
	}
	seeded.confirmedPosition = seeded.logLength
	seeded.oldestLeaseNumber = seeded.detachNumber
	*peer = seeded
	m.finalizeEntries(peer, 1-siteIndex)
	self.mirrorPosition, self.closed, self.mirrorOpen = seeded.logLength, seeded.detachNumber, false
	self.skipping = self.skipping && m.mutation == reseedKeepsSkipping
	st.read.minimumVersion = min(st.read.minimumVersion, m.getFinalVersion(st, st.read.envelope))
}

// adoptExpressCopies replaces each envelope at siteIndex by its express copy, and returns the positions of the copies.
func (m *model) adoptExpressCopies(st *state, siteIndex uint8) (positions [maxEnvelopeCount]uint8) {
	self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
	positions, self.expressPositions = self.expressPositions, positions
	if m.mutation == reseedIgnoresExpressCopy {
		st.expressCopyDropped = positions != self.expressPositions
		return self.expressPositions
	}
	for position := self.logLength; position > 0 && m.mutation != expressCopyWithoutVoid; position-- {
		e := &self.log[position]
		if e.kind == entryStep && !e.hasFlag(flagVoided) && positions[e.envelope] != 0 && !st.isAppliedAtPeer(siteIndex, position) {
			m.undoStep(self, *e)
			e.flags |= flagVoided
		}
	}
	for position := self.mirrorPosition + 1; position <= peer.logLength; position++ {
		if e := peer.log[position]; e.kind == entryStep && !e.hasFlag(flagVoided) && position <= positions[e.envelope] {
			m.applyStep(self, e, position)
		}
	}
	return positions
}
