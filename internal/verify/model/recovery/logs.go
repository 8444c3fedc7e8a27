package recovery

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/records/crosssite"
)

// This file models the steps, the two logs and the witness.

// writeEntry stores the entry for which the log position has just advanced.
func (w *world) writeEntry(s *site, added entry) {
	added.position, added.hash = s.protocol.LogPosition, w.newID()
	s.log = append(s.log, added)
	if added.marker == nil {
		s.applyEntry(added, crosssite.StepLocation{Site: s.id, Position: added.position, IsBacklog: added.isBacklog, IsRestored: added.isRestored})
	}
}

func (g *group) applyEntry(applied entry, location crosssite.StepLocation) {
	target := &g.envelopes[applied.envelope]
	g.voidedCreates |= applied.voidedCreates
	if target.branchSteps |= applied.branchSteps; applied.ancestry == 0 {
		return
	}
	if applied.parent == 0 {
		target.birth = applied.birth
		g.protocol.RecordBirth(applied.birth)
	}
	target.chain = append(slices.Clip(target.chain), storedStep{applied.ancestry, location, applied.chainAncestry})
}

func (w *world) getBirth(s *site, index int) crosssite.Birth {
	return cmp.Or(s.envelopes[index].birth, crosssite.Birth{Origin: w.envelopeIDs[index].origin})
}

// isAdmitted reports whether s answers a request for an envelope with anything but 503.
func (w *world) isAdmitted(s *site, index int) bool {
	stored := &s.envelopes[index]
	return !w.mutation.downgradeSuspectFiles(s.protocol).IsInDoubt(w.getBirth(s, index), false) && (!stored.isForked() || w.mutation == forkIsServed) &&
		(stored.getAwaitedSteps() == 0 || w.mutation == partialChainIsServed)
}

// listCreated returns the indexes of the envelopes with key that s has.
func (w *world) listCreated(s *site, key uint8) (indexes []int) {
	for index, id := range w.envelopeIDs {
		if id.key == key && len(s.envelopes[index].chain) > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (w *world) canCreate(s *site, key uint8) bool {
	p := s.protocol
	return w.listCreated(s, key) == nil && !p.HasDefect() && !p.AreNewEnvelopesHeld() && (!p.IsUnconfirmed() || p.IsDetached)
}

func (w *world) appendCreate(s *site, key uint8) {
	id := envelopeID{s.id, key, s.idEpoch}
	if w.mutation == idWithoutEpoch {
		id.epoch = 0
	}
	if !slices.Contains(w.envelopeIDs, id) {
		w.envelopeIDs = append(w.envelopeIDs, id)
	}
	w.appendStep(s, slices.Index(w.envelopeIDs, id))
	s.protocol.EnableWithdrawal()
}

func (w *world) canAppendStep(s *site, index int) bool {
	stored := &s.envelopes[index]
	return len(stored.chain) > 0 && s.protocol.CanAppendStep(stored.birth) && w.isAdmitted(s, index) && !w.isPurgeOrdered(s, index)
}

func (w *world) appendStep(s *site, index int) {
	parent, isDetached := s.envelopes[index].getAncestry(), s.protocol.IsDetached
	if isDetached {
		w.getPeer(s).lease = lease{}
	}
	isShared := parent != 0 && !s.protocol.IsPrivate(s.envelopes[index].birth)
	if !isShared {
		w.privateSteps |= 1 << w.stepCount
	} else if isDetached {
		s.grantedSteps |= 1 << w.stepCount
	}
	birth := crosssite.Birth{Origin: s.id, Position: s.protocol.AppendEntry()}
	w.writeEntry(s, entry{
		envelope: index, birth: birth, parent: parent, ancestry: parent | 1<<w.stepCount, isBacklog: isDetached, isWithdrawable: parent == 0 && !isDetached,
		hasPrecedence: parent == 0 && s.protocol.HasCreatePrecedence(),
	})
	w.stepCount++
}

func (w *world) appendMarker(s *site, kind crosssite.MarkerKind) {
	w.writeMarker(s, s.protocol.AppendMarker(kind))
}

// writeMarker does nothing if marker is nil. The issued leases expire with a Detach.
func (w *world) writeMarker(s *site, marker *crosssite.Marker) {
	if marker != nil {
		w.writeEntry(s, entry{marker: marker})
	}
	if marker.GetKind() == crosssite.MarkerKind_MARKER_KIND_DETACH {
		w.getPeer(s).lease = lease{}
	}
}

func (w *world) canGetGrant(s *site) bool {
	p, peer := s.protocol, s.id.GetPeer()
	isBarred := w.unboundedTakeover[peer] > p.Closed || w.takeover[peer] > p.Closed && p.DetachNumber <= w.barredBy[peer]
	return p.IsDetached && !p.IsUnconfirmed() && !isBarred
}

// mayHaveGrant takes the state of the peer of s. The mutation ignored leaves out the grants of that peer.
func (w *world) mayHaveGrant(s *site, peer *crosssite.State, ignored mutation) bool {
	return w.granted[s.id] > peer.Closed || peer.IsMirrorOpen && w.mutation != ignored
}

func (w *world) excludesPeerGrant(protocol *crosssite.State) bool {
	return protocol.ExcludesPeerGrant() || protocol.HasTakeoverGrant && w.mutation == takeoverExcludesLaterGrant
}

func (w *world) canTakeOver(s *site) bool {
	mayLackSteps := s.protocol.MayLackPeerSteps()
	if w.mutation == takeoverDuringHold {
		mayLackSteps = s.protocol.IsMirrorOpen
	}
	return w.canGetGrant(s) && w.granted[s.id.GetPeer()] <= s.protocol.Closed && !mayLackSteps && !s.protocol.MergesSkippedSteps()
}

func (w *world) commitGrant(s *site, isTakeover bool) {
	number := s.protocol.DetachNumber
	w.granted[s.id], w.getPeer(s).lease = max(w.granted[s.id], number), lease{}
	if s.protocol.CommitGrant(number, isTakeover); isTakeover {
		w.takeover[s.id] = max(w.takeover[s.id], number)
		barredNumber := s.protocol.GetNextBarredNumber()
		if w.barredBy[s.id] = max(w.barredBy[s.id], barredNumber); barredNumber == 0 {
			w.unboundedTakeover[s.id] = max(w.unboundedTakeover[s.id], number)
		}
		w.appendTakeover(s)
	}
}

// findNextEntry returns the next entry of the mirror, or nil if there is none, or it is trimmed or undecided.
func (w *world) findNextEntry(s *site) (next *entry, isSkipped bool) {
	peer := w.getPeer(s)
	index := slices.IndexFunc(peer.log, func(logged entry) bool { return logged.position == s.protocol.MirrorPosition+1 })
	if index < 0 || s.protocol.MirrorPosition < peer.protocol.ConfirmedPosition {
		return nil, false
	}
	if next = &peer.log[index]; !next.isWithdrawable {
		return next, s.protocol.SkipsEntry(next.marker) && (next.ancestry == 0 || !s.protocol.IsExemptAtPeer(w.getBirth(s, next.envelope)))
	}
	verdict := w.judgeCreate(s, next)
	if verdict == crosssite.CreateUndecided {
		return nil, false
	}
	return next, verdict == crosssite.CreateVoided
}

func (w *world) judgeCreate(s *site, create *entry) crosssite.CreateVerdict {
	var conflictPosition uint64
	for _, index := range w.listCreated(s, w.envelopeIDs[create.envelope].key) {
		if own := s.envelopes[index].chain[0].location; s.protocol.MayCauseWithdrawal(own) {
			conflictPosition = max(conflictPosition, own.Position)
		}
	}
	return s.protocol.JudgeCreate(w.getPeer(s).protocol.NewConfirmation(), conflictPosition)
}

// withdrawCreates voids the tentative create of s that has the key of the peer's winner.
func (w *world) withdrawCreates(s *site, winner *entry) {
	canWithdraw := func(create crosssite.StepLocation) bool {
		return s.protocol.LosesAgainstMirrored(create, w.getPeer(s).protocol.NewConfirmation())
	}
	if winner.hasPrecedence {
		canWithdraw = s.protocol.CanYieldToPrecedence
	}
	for _, index := range w.listCreated(s, w.envelopeIDs[winner.envelope].key) {
		if chain := s.envelopes[index].chain; len(chain) == 1 && canWithdraw(chain[0].location) {
			s.protocol.WithdrawCreate(chain[0].location.Position)
			w.voidSteps(s, index, 0)
		}
	}
}

func (w *world) ingestEntry(s *site) {
	next, isSkipped := w.findNextEntry(s)
	if confirmation := w.getPeer(s).protocol.NewConfirmation(); next.isWithdrawable {
		s.protocol.RecordVerdict(w.judgeCreate(s, next), confirmation)
	}
	hadAbandonedCreates := s.protocol.HasAbandonedCreates
	effect := s.protocol.IngestEntry(next.marker)
	s.mirrorHash = next.hash
	if next.isWithdrawable && isSkipped {
		s.voidedCreates |= next.ancestry
	} else if next.isWithdrawable || next.hasPrecedence && !isSkipped {
		w.withdrawCreates(s, next)
	}
	switch stored := s.envelopes[next.envelope].getAncestry(); {
	case isSkipped:
		w.mergeSkippedStep(s, next, s.protocol.TakeoverDoubt, s.protocol.CanAppendStep)
	case next.marker.GetKind() == crosssite.MarkerKind_MARKER_KIND_RESYNC:
		s.retainedSteps = nil
	case effect.IsTakeover:
		if w.writeMarker(s, effect.AppendedDetach); (effect.AppendedDetach != nil || hadAbandonedCreates) && w.mutation != voidedIDIsReused {
			s.idEpoch = w.newID()
		}
		w.voidEntries(s, next.marker)
		s.protocol.EndCrossedTakeovers(next.marker.Argument)
	case next.ancestry == 0 || next.parent == stored:
		s.applyEntry(*next, crosssite.StepLocation{Site: s.id.GetPeer(), Position: next.position, IsBacklog: next.isBacklog, IsRestored: next.isRestored})
	case !stored.hasAll(next.ancestry):
		w.appendFork(s, next.envelope, stored|next.ancestry)
	}
}

func (w *world) canIssueLease(s *site) bool {
	return !s.protocol.IsDetached && (!s.protocol.HasDoubtfulSteps() || w.mutation == leaseDuringDoubt)
}

func (w *world) issueLease(s *site) {
	w.getPeer(s).lease = lease{isValid: true, isPartial: s.protocol.MayLackOwnSteps() && w.mutation != leaseIsAlwaysComplete, detachNumber: s.protocol.DetachNumber}
}
