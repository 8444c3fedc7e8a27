package sites

import (
	"fmt"
	"slices"
)

// tieBreakLoser is the index of the site that withdraws its Create.
const tieBreakLoser = 1

// The argument of actionIngest selects the peer's confirmation by which a Create is judged.
const (
	newestConfirmation = iota
	oldestConfirmation
)

type createVerdict uint8

const (
	createUndecided createVerdict = iota
	createKept
	createVoided
)

func (e entry) isCreate() bool { return e.kind == entryStep && e.argument == 1 }

// canWithdraw reports whether s gives up its envelope id for a withdrawable Create with the same key.
func (m *model) canWithdraw(s *site, siteIndex, id uint8) bool {
	return m.isTentativeCreate(s, siteIndex, id) && (siteIndex == tieBreakLoser || m.mutation == bothSitesWithdraw)
}

func (m *model) isTentativeCreate(s *site, siteIndex, id uint8) bool {
	birth := s.envelopes[id].birth
	return m.retries && id%2 == siteIndex &&
		s.log[birth].hasFlag(flagWithdrawable) && birth > s.confirmedPosition && (!s.isDetached() || m.mutation == withdrawAfterDetach)
}

func (s *site) hasDetachAfter(position uint8) bool {
	return slices.ContainsFunc(s.log[position+1:s.logLength+1], func(e entry) bool { return e.kind == entryDetach })
}

// withdrawCreate runs when s applies winner, a Create of the peer. It has precedence if the peer was detached then or since.
func (m *model) withdrawCreate(s, peer *site, siteIndex uint8, winner entry) {
	id := winner.envelope ^ 1
	hasPrecedence := !winner.hasFlag(flagWithdrawable) || peer.hasDetachAfter(s.mirrorPosition)
	isLoser := m.canWithdraw(s, siteIndex, id) || hasPrecedence && m.isTentativeCreate(s, siteIndex, id)
	if own := s.envelopes[id]; own.version == 1 && isLoser && m.mutation != createWithoutTieBreak {
		m.undoStep(s, s.log[own.birth])
		s.log[own.birth].flags |= flagVoided | flagWithdrawn
	}
}

// judgeEntry returns the verdict of siteIndex on the next entry of its mirror.
func (m *model) judgeEntry(st *state, siteIndex, confirmation uint8) createVerdict {
	self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
	position := self.mirrorPosition + 1
	e := peer.log[position]
	if self.skipping && e.kind != entryDetach && (!e.hasFlag(flagWithdrawable) || m.mutation == skipKeptCreate) {
		return createVoided
	} else if !e.hasFlag(flagWithdrawable) {
		return createKept
	}
	peerMirrorPosition, keptPosition, isWithdrawn := peer.mirrorPosition, peer.keptPosition, e.hasFlag(flagWithdrawn)
	mayWithdraw := confirmation == oldestConfirmation || !peer.hasDetachAfter(position)
	if peer.mayAbandonCreates && m.mutation != undecidedKeepIsReported {
		keptPosition = 0
	}
	if confirmation == oldestConfirmation {
		peerMirrorPosition, keptPosition, isWithdrawn = 0, 0, false
	}
	switch {
	case isWithdrawn:
		return createVoided
	case position < keptPosition:
		return createKept
	case self.skipping && (peerMirrorPosition >= self.findTakeoverPosition(maxLogLength+1) || m.mutation == skipUndecidedCreate):
		return createVoided
	case self.skipping || mayWithdraw && peerMirrorPosition < m.findConflictPosition(self, siteIndex, e.envelope^1):
		return createUndecided
	default:
		return createKept
	}
}

// findConflictPosition returns the birth of envelope id of s if its Create can make the peer withdraw, or 0.
func (m *model) findConflictPosition(s *site, siteIndex, id uint8) uint8 {
	birth := s.envelopes[id].birth
	isWinner := siteIndex != tieBreakLoser || m.mutation == bothSitesWithdraw
	if m.retries && (isWinner || !s.log[birth].hasFlag(flagWithdrawable) || s.hasDetachAfter(birth)) && m.mutation != ingestUndecidedCreate {
		return birth
	}
	return 0
}

func (m *model) canIngest(st *state, siteIndex, confirmation uint8) bool {
	if st.sites[siteIndex].mayAbandonCreates && m.mutation != undecidedSiteIngests {
		return false
	}
	return st.sites[siteIndex].mirrorPosition < st.sites[1-siteIndex].logLength && m.judgeEntry(st, siteIndex, confirmation) != createUndecided
}

// isKeptCreate reports whether the entry at position is a Create that is final by the open Detach of s.
func (m *model) isKeptCreate(s *site, position uint8) bool {
	return s.log[position].isCreate() && position < s.detachPosition && m.mutation != createNeedsGrant &&
		!s.hasAbandonedCreates && (!s.mayAbandonCreates || m.mutation == undecidedCreateIsFinal) &&
		(s.haveLeasesExpired() || m.mutation == keptBeforeLeaseExpiry)
}

// checkOneEnvelopePerKey checks invariant 9 in a state in which all messages have been delivered.
func (m *model) checkOneEnvelopePerKey(st *state) error {
	if !m.retries || st.sites[0].detachNumber+st.sites[1].detachNumber > 0 {
		return nil
	}
	for siteIndex := range st.sites {
		s := &st.sites[siteIndex]
		for _, e := range s.log[1 : s.logLength+1] {
			if e.isCreate() && (s.envelopes[e.envelope].version > 0) == (s.envelopes[e.envelope^1].version > 0) {
				return fmt.Errorf("9: no site has detached, and key %d has two envelopes or none", e.envelope/2)
			}
		}
	}
	return nil
}

// checkIsolatedCreates checks invariant 10 for the case that siteIndex reaches neither its peer nor the witness.
func (m *model) checkIsolatedCreates(s site, siteIndex uint8) error {
	if !s.isDetached() {
		appendDetach(&s)
	}
	s.oldestLeaseNumber, s.mayAbandonCreates = s.detachNumber, false
	m.finalizeEntries(&s, siteIndex)
	for position, e := range s.log[:s.logLength+1] {
		isAbandoned := s.hasAbandonedCreates && uint8(position) < s.detachPosition
		if e.isCreate() && !e.hasFlag(flagFinal|flagVoided) && !isAbandoned {
			return fmt.Errorf("10: Create %c%d stays tentative at an isolated site", 'a'+siteIndex, position)
		}
	}
	return nil
}
