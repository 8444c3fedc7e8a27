// Package sites is an explicit-state model of the cross-site protocol of one shard, with disks that are current or
// lost. Each test of m.mutation removes or weakens one rule. journal/model-checks.md lists the invariants.
package sites

type actionKind uint8

const (
	actionCreate actionKind = iota
	actionStep
	actionKeyedStep
	actionIngest
	actionIngestStaleEntry
	actionConfirm
	actionDetach
	actionExpireLeases
	actionRequestSolo
	actionRequestTakeover
	actionCommitGrant
	actionTakeover
	actionResync
	actionTransferOwn
	actionTransferBack
	actionAnswerRoundTrip
	actionStoreExpressCopy
	actionRestartWitness
	actionConfirmDisk
	actionReportToWitness
	actionLoseSite
	actionReseed
	actionCommitPeerGrant
	actionCommitPartialGrant
	actionStartKeepCheck
	actionEndKeepCheck
)

type action struct {
	kind     actionKind
	site     uint8
	argument uint8 // envelope index, log position, detach number, grantKind, witnessDisk or keepResult
}

type model struct {
	scenario
	mutation mutation
}

func (m *model) NewInitialState() state { return state{remaining: m.budget} }

// ClassifyAction makes faults rare, so that a walk does not use them up at its start.
func (m *model) ClassifyAction(a action) (class int, frequency float64) {
	class = 2*int(a.kind) + int(a.site)
	if a.kind == actionLoseSite || a.kind == actionRestartWitness {
		return class, 0.02
	}
	return class, 1
}

// ListActions appends every enabled action to actions.
//
// The network has no state of its own: every message that a site could have sent at any earlier
// time is deliverable now, any number of times, or never.
func (m *model) ListActions(st *state, actions []action) []action {
	hasCapacity := max(st.sites[0].logLength, st.sites[1].logLength) < maxLogLength-reservedLogLength
	for index := range uint8(2) {
		self, peer := &st.sites[index], &st.sites[1-index]
		addIf := func(enabled bool, kind actionKind, argument uint8) {
			if enabled {
				actions = append(actions, action{kind, index, argument})
			}
		}
		for number := uint8(1); number <= self.detachNumber; number++ {
			addIf(m.canGrantSolo(st, index, number), actionRequestSolo, number)
			addIf(m.canGrantTakeover(st, index), actionRequestTakeover, number)
		}
		if self.lost {
			continue
		}
		for id := range m.envelopeCount {
			addIf(hasCapacity && st.remaining.creates > 0 && m.canCreate(self, index, id), actionCreate, id)
			canStep := hasCapacity && st.remaining.steps > 0 && m.canStep(self, index, id)
			addIf(canStep, actionStep, id)
			addIf(canStep && m.retries && self.envelopes[id].actionKeyVersion == 0, actionKeyedStep, id)
			addIf(m.roundTrips && !st.read.active && m.isBehind(st, index, id), actionAnswerRoundTrip, id)
		}
		canIngest := self.mirrorPosition < peer.logLength
		addIf(m.canIngest(st, index, newestConfirmation), actionIngest, newestConfirmation)
		addIf(canIngest && peer.log[self.mirrorPosition+1].isCreate() && m.canIngest(st, index, oldestConfirmation), actionIngest, oldestConfirmation)
		addIf(canIngest && st.staleEntryPosition[1-index] == self.mirrorPosition+1, actionIngestStaleEntry, 0)
		for position := self.confirmedPosition + 1; position <= peer.mirrorPosition; position++ {
			// A confirmation has an effect only if it passes a step or the open Detach.
			hasEffect := self.log[position].kind == entryStep || position == self.detachPosition
			addIf(hasEffect && m.canAcceptConfirmation(st, index, position), actionConfirm, position)
		}
		for position := self.mirrorPosition + 1; m.expressCopies && position <= peer.logLength; position++ {
			e := peer.log[position]
			sent := e.kind == entryStep && (e.hasFlag(flagFinal) || m.mutation == expressCopyOfTentativeStep)
			addIf(sent && position > self.expressPositions[e.envelope], actionStoreExpressCopy, position)
		}
		canDetach := !self.isDetached() || m.mutation == detachWhileDetached
		addIf(hasCapacity && st.remaining.detaches > 0 && canDetach, actionDetach, 0)
		addIf(self.isDetached() && !self.haveLeasesExpired(), actionExpireLeases, 0)
		addIf(m.keepChecks && hasCapacity && st.remaining.detaches > 0 && !self.isDetached(), actionStartKeepCheck, 0)
		if self.mayAbandonCreates {
			addIf(m.isKeepConfirmed(st, index), actionEndKeepCheck, keptByWitness)
			addIf(true, actionEndKeepCheck, keptWithoutWitness)
			addIf(true, actionEndKeepCheck, abandoned)
			continue
		}
		addIf(m.canCommitGrant(st, index, grantSolo), actionCommitGrant, uint8(grantSolo))
		addIf(m.canCommitGrant(st, index, grantTakeover), actionCommitGrant, uint8(grantTakeover))
		addIf(m.canCommitPeerGrant(st, index), actionCommitPeerGrant, 0)
		addIf(m.findPartialGrantPosition(st, index) < self.privatePosition, actionCommitPartialGrant, 0)
		addIf(hasCapacity && st.remaining.takeovers > 0 && m.canTakeover(self), actionTakeover, 0)
		addIf(m.canResync(self), actionResync, 0)
		if hasCapacity && st.remaining.transfers > 0 && (!self.isDetached() || m.mutation == transferWhileDetached) {
			addIf(self.watermark[index] == 0 || m.mutation == transferOwnAnyWatermark, actionTransferOwn, 0)
			addIf(self.watermark[1-index] != 0 || m.mutation == transferBackAnyWatermark, actionTransferBack, 0)
		}
		addIf(st.witness.awaitingReport[index], actionReportToWitness, 0)
		addIf(st.remaining.siteLosses > 0 && !peer.lost, actionLoseSite, 0)
		addIf(peer.lost || m.mutation == reseedLiveGroup && st.remaining.siteLosses > 0, actionReseed, 0)
	}
	for disk := diskCurrent; disk <= diskEmpty && st.remaining.witnessRestarts > 0; disk++ {
		actions = append(actions, action{actionRestartWitness, 0, uint8(disk)})
	}
	if m.canConfirmDisk(&st.witness) {
		actions = append(actions, action{kind: actionConfirmDisk})
	}
	return actions
}

// ApplyAction changes st by one enabled action.
func (m *model) ApplyAction(st *state, a action) {
	self, peer := &st.sites[a.site], &st.sites[1-a.site]
	previousClosed := self.closed
	switch a.kind {
	case actionCreate:
		st.remaining.creates--
		st.duplicateCreate = m.retries && self.envelopes[a.argument^1].version > 0
		m.appendStep(self, a.argument, 0)
	case actionStep:
		st.remaining.steps--
		m.appendStep(self, a.argument, 0)
	case actionKeyedStep:
		st.remaining.steps--
		m.appendStep(self, a.argument, flagKeyed)
	case actionIngest:
		m.ingestEntry(st, a.site, a.argument)
	case actionIngestStaleEntry:
		self.mirrorPosition++
		peer.log[self.mirrorPosition].flags |= flagSkipped // the real entry is now dropped as a duplicate
	case actionConfirm:
		self.confirmedPosition = a.argument
	case actionDetach:
		st.remaining.detaches--
		appendDetach(self)
	case actionStartKeepCheck:
		st.remaining.detaches--
		appendDetach(self)
		self.mayAbandonCreates = true
	case actionEndKeepCheck:
		self.endKeepCheck(a.argument)
	case actionExpireLeases:
		self.oldestLeaseNumber = self.detachNumber
	case actionRequestSolo:
		m.recordGrant(st, a.site, grantSolo, a.argument)
	case actionRequestTakeover:
		m.recordGrant(st, a.site, grantTakeover, a.argument)
	case actionCommitGrant:
		self.grant = grantKind(a.argument)
	case actionCommitPeerGrant:
		self.grant = grantSolo
	case actionCommitPartialGrant:
		m.commitPartialGrant(st, a.site)
	case actionTakeover:
		st.remaining.takeovers--
		self.appendEntry(entry{kind: entryTakeover, argument: self.mirrorPosition})
		m.setTakeoverWatermarks(self, a.site, self.mirrorPosition)
		self.skipping = m.mutation != takeoverWithoutSkip
	case actionResync:
		self.appendEntry(entry{kind: entryResync, argument: self.detachNumber})
		self.detachPosition, self.privatePosition, self.excludedEnvelopes, self.hasAbandonedCreates = 0, 0, 0, false
		if m.mutation != grantSurvivesResync {
			self.grant = grantNone
		}
	case actionTransferOwn:
		st.remaining.transfers--
		self.appendEntry(entry{kind: entryTransferOwn})
		self.watermark[a.site] = self.logLength
	case actionTransferBack:
		st.remaining.transfers--
		self.appendEntry(entry{kind: entryTransferBack})
		self.watermark[1-a.site] = 0
	case actionAnswerRoundTrip:
		st.read = roundTripRead{true, a.site, a.argument, m.getFinalVersion(st, a.argument), peer.findTakeoverPosition(maxLogLength + 1)}
		if m.mutation == roundTripStaleReply {
			st.read.takeoverPosition = 0
		}
	case actionStoreExpressCopy:
		self.expressPositions[peer.log[a.argument].envelope] = a.argument
	case actionRestartWitness:
		st.remaining.witnessRestarts--
		m.restartWitness(&st.witness, witnessDisk(a.argument))
	case actionConfirmDisk:
		st.witness.isDiskConfirmed = true
	case actionReportToWitness:
		m.recordReport(st, a.site)
	case actionLoseSite:
		st.remaining.siteLosses--
		self.lost = true
		if st.read.site == a.site {
			st.read = roundTripRead{}
		}
	case actionReseed:
		m.reseedPeer(st, a.site)
	}
	if self.closed != previousClosed && m.mutation != takeoverGrantForAnyClosed {
		downgradeTakeoverGrants(st, a.site)
	}
	m.finalizeEntries(self, a.site)
	m.normalizeState(st)
}

// normalizeState merges states that differ only in numbers that can no longer decide a precondition.
func (m *model) normalizeState(st *state) {
	for index := range st.sites {
		self, closed := &st.sites[index], st.sites[1-index].closed
		self.oldestLeaseNumber = max(self.oldestLeaseNumber, closed)
		if st.witness.granted[index] <= closed {
			st.witness.granted[index] = 0
		}
		if st.witness.takeover[index] <= closed {
			st.witness.takeover[index], st.witness.barred[index] = 0, 0
		}
		for kind, number := range st.grantReplies[index] {
			dead := number < self.detachNumber || number == self.detachNumber && !self.isDetached()
			if dead && m.mutation != grantAnyNumber {
				st.grantReplies[index][kind] = 0
			}
		}
	}
}
