package recovery

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// This file models the confirmer of package shard.

// The bits of the argument of actionCompare.
const (
	isPeerSilent = 1 << iota
	isWitnessSilent
	areCountersUnknown
	isStopUnobserved
	areMachinesRebooted
	roundVariantCount
)

func (w *world) applyChange(s *site, change *crosssite.RecoveryChange) {
	change.MirrorFloor = s.protocol.MirrorFloor
	w.writeMarker(s, s.protocol.ApplyRecoveryChange(change))
}

// restartEpochShift is the position of the restart epoch in a term.
const restartEpochShift = 20

// startRun records a cold start.
func (w *world) startRun(s *site) {
	s.lease, s.decided, s.term = lease{}, nil, w.newID()<<restartEpochShift
	if w.mutation != coldStartIsTrusted {
		s.idEpoch = w.newID()
		w.applyChange(s, &crosssite.RecoveryChange{RunId: s.idEpoch})
		s.protocol.StartMergeTracking()
	}
	if w.mutation == doubtIgnoresCut {
		s.protocol.Recovery.HadRunAloneAtRestart = false
	}
	if w.mutation == restartForgetsMissingVoter {
		s.protocol.Recovery.AwaitsMissingVoter = false
	}
}

func (s *site) needsComparison() bool { return s.protocol.Recovery.UncomparedPosition != nil }

func (w *world) admitsPeer(s *site) bool {
	p, peer := s.protocol, w.getPeer(s).protocol
	return !s.needsComparison() && !p.HasDefect() && (!p.IsUnconfirmed() || s.decided != nil) &&
		p.Recovery.PeerRunId == peer.Recovery.RunId && !p.IsObsolete(peer.NewConfirmation()) && peer.MirrorPosition <= p.LogPosition
}

// canShipRecords is true for an unconfirmed group only if its mirror has stopped before the end of the peer's log.
func (w *world) canShipRecords(s *site) bool {
	if !s.protocol.IsUnconfirmed() {
		return true
	}
	next, _ := w.findNextEntry(s)
	return next == nil && s.protocol.MirrorPosition < w.getPeer(s).protocol.LogPosition
}

// needsPeerHold reports whether s must hold envelopes before it accepts another message of its peer.
func (w *world) needsPeerHold(s *site) bool {
	return w.getPeer(s).protocol.IsMerging() && s.protocol.Recovery.PeerHold == crosssite.Hold_HOLD_NONE
}

func (w *world) areGroupsPaired() bool {
	a, b := &w.sites[ids.SiteA], &w.sites[ids.SiteB]
	return a.isRunning() && b.isRunning() && w.admitsPeer(a) && w.admitsPeer(b)
}

// observeComparison reports whether s has all that its peer knows of it.
func (w *world) observeComparison(s *site) (isComplete bool) {
	p, peer := s.protocol, w.getPeer(s)
	if runID := peer.protocol.Recovery.RunId; runID != p.Recovery.PeerRunId {
		s.lease = lease{}
		w.applyChange(s, &crosssite.RecoveryChange{PeerRunId: &runID})
	}
	sentPosition, mirrored := p.LogPosition, peer.protocol.MirrorPosition
	if s.needsComparison() {
		sentPosition = *p.Recovery.UncomparedPosition
	}
	lacksOwnEntries := mirrored > sentPosition || mirrored >= max(p.ConfirmedPosition, p.LogFloor) && s.getLogHash(mirrored) != peer.mirrorHash
	lacksPeerEntries := peer.protocol.ConfirmedPosition > p.MirrorPosition || peer.protocol.DiscardPosition > p.MirrorPosition && w.mutation != discardIsNotCompared
	lacksDetach := peer.protocol.PeerKeptPosition > sentPosition && w.mutation != keptPositionIsNotCompared
	if lacksDetach || lacksOwnEntries && w.mutation != ownLogIsNotCompared || lacksPeerEntries && w.mutation != mirrorIsNotCompared {
		w.applyChange(s, &crosssite.RecoveryChange{Defect: crosssite.Defect_DEFECT_OUTDATED})
		return false
	}
	return true
}

// askPeer may retire the group of s.
func (w *world) askPeer(s *site, voters crosssite.VoterCounts) crosssite.PeerAnswer {
	p, peerSite := s.protocol, w.getPeer(s)
	if peerSite.isEmpty() {
		return crosssite.PeerReplaceable
	}
	peer, wasOutdated := peerSite.protocol, p.HasDefect()
	if !peer.IsObsolete(p.NewConfirmation()) {
		w.observeComparison(peerSite)
	}
	switch {
	case !w.observeComparison(s) && !wasOutdated:
		return crosssite.PeerAwaited
	case p.MustRetire(peer) && !s.isRecoveryRequested && w.mayLackBacklog(s, voters) && w.mutation != retirementIgnoresAnchor:
		return crosssite.PeerAwaited
	case p.MustRetire(peer):
		if w.mutation != retiredGroupIsDeleted {
			w.addSource(s, source{group: s.group})
		}
		s.group, s.hasRetired, s.formerVoters.isRecorded = nil, true, true
		s.formerVoters.isRestoreUnobserved = s.formerVoters.isRestoreUnobserved && w.mutation == outdatedDiskIsUnrefuted
		return crosssite.PeerAwaited
	case peer.HasDefect() || p.IsObsolete(peer.NewConfirmation()):
		return crosssite.PeerReplaceable
	case peer.Recovery.PeerRunId != p.Recovery.RunId:
		return crosssite.PeerAwaited
	}
	peerLogPosition := peer.GetLiveLogPosition()
	if w.mutation == doubtEndsWithComparison {
		peerLogPosition = 0
	}
	if w.applyChange(s, &crosssite.RecoveryChange{IsCompared: s.needsComparison(), PeerLogPosition: peerLogPosition}); peer.IsUnconfirmed() || peer.IsMerging() {
		return crosssite.PeerUnconfirmed
	}
	if p.MirrorPosition >= p.GetHoldEndPosition(peer) || w.mutation == holdEndsBeforeCatchUp {
		w.applyChange(s, &crosssite.RecoveryChange{PeerHold: new(crosssite.Hold_HOLD_NONE)})
	}
	return crosssite.PeerConfirmed
}

func (w *world) judgeGrants(s *site, answer crosssite.PeerAnswer, variant uint8) crosssite.GrantAnswer {
	p, peer, granted := s.protocol, w.getPeer(s), w.granted[s.id]
	switch {
	case answer == crosssite.PeerConfirmed && w.excludesPeerGrant(peer.protocol), w.mutation == grantsAreNotChecked:
		return crosssite.GrantClosed
	case variant&isWitnessSilent != 0:
		return crosssite.GrantUnknown
	case granted > p.Recovery.RestartDetachNumber:
		return crosssite.GrantForgotten
	case !p.HasSoloGrant && answer >= crosssite.PeerUnconfirmed && granted <= peer.protocol.Closed && p.IsNewDetachMirrored(peer.protocol):
		return crosssite.GrantClosed
	case p.HasSoloGrant, answer != crosssite.PeerSilent && peer.isRunning() && w.mayHaveGrant(s, peer.protocol, trustIgnoresPeerGrant):
		return crosssite.GrantOpen
	default:
		return crosssite.GrantClosed
	}
}

// mayBeRestored reports whether the anchors of s may be copies. With exact proofs, only a lost last copy counts, so
// that the wait for the verdicts hides no other mutation.
func (w *world) mayBeRestored(s *site, variant uint8) bool {
	if w.hasExactProofs {
		return s.isOld && s.missingDisk == nil && s.formerVoters.unprovenCount > 0
	}
	return s.isOld && !w.hasAnchors || variant&areMachinesRebooted != 0
}

// countVoters assumes that the disk counters clear an old disk only if no operator vouches for it, and either the
// witness is the sole observer, or the machines were restored whole from a copy that could make steps final alone.
func (w *world) countVoters(s *site, variant uint8) crosssite.VoterCounts {
	counts := crosssite.VoterCounts{Total: cmp.Or(w.voterCounts[s.id], 3)}
	if s.missingDisk != nil && !s.isVoterReplaced && w.mutation != missingVoterIsIgnored {
		counts.Missing, counts.Down = (counts.Total-1)/2, (counts.Total-1)/2
	}
	isComparedByWitness := variant&isStopUnobserved != 0 && (variant&isPeerSilent != 0 || !w.getPeer(s).isRunning())
	switch runningCount := counts.Total - counts.Missing; {
	case variant&areCountersUnknown != 0:
		// The leader has stopped waiting for the verdicts.
		if w.mayBeRestored(s, variant) && w.mutation != uncomparedDiskIsTrusted {
			counts.MayBeRestored = runningCount
		}
	case s.isOld && w.hasAnchors:
		counts.Behind = runningCount
	case variant&areMachinesRebooted != 0 && (!s.isOld || !s.isRecoveryRequested && (s.protocol.HasSoloGrant || s.protocol.HasDoubtfulPrivateEnvelopes() || w.restoresWholeMachines)):
		if counts.Compared = runningCount; variant&isStopUnobserved == 0 {
			counts.Current = runningCount
		}
		if w.mutation != restoredMachineIsTrusted {
			counts.MayLackLastWrites = runningCount
		}
	case isComparedByWitness && (!s.isOld || !s.protocol.HasSoloGrant && !s.protocol.Recovery.IsPeerDestroyed && !s.isRecoveryRequested):
		if counts.Compared, counts.ComparedByWitness = runningCount, runningCount; w.mutation == unobservedStopIsTrusted {
			counts.Current = runningCount
		}
	case isComparedByWitness && s.isRecoveryRequested && w.remaining.staleVerdicts > 0:
		w.remaining.staleVerdicts--
		counts.Stale, w.isRollbackUnnoticed = runningCount, true
	case s.isOld && w.mutation == countersMissARollback:
		counts.Compared, counts.Current = runningCount, runningCount
	case s.isOld:
		counts.Behind = runningCount
	default:
		counts.Compared, counts.Current = runningCount, runningCount
	}
	if !s.isOld {
		counts.HasLastWrites = counts.Compared - counts.MayLackLastWrites
		if isComparedByWitness {
			counts.StoppedGracefully = counts.HasLastWrites
		}
	}
	return counts
}

func (w *world) runRound(s *site, variant uint8) {
	if w.restoresWholeMachines {
		variant = variant&^areCountersUnknown | areMachinesRebooted
	}
	answer, voters := crosssite.PeerSilent, w.countVoters(s, variant)
	if s.isOld && voters.Compared > 0 {
		w.acceptUnobservedRestore(s)
	} else if voters.Behind > 0 {
		s.formerVoters.isRestoreUnobserved = false
	}
	if variant&isPeerSilent == 0 && !w.getPeer(s).awaitsDisk {
		if answer = w.askPeer(s, voters); s.group == nil {
			return
		}
	}
	r := s.protocol.Recovery
	isHeldNodeDown := s.downSource != nil && !s.isLossConfirmed && slices.Contains(r.SourceNodes, uint32(s.downSource.node))
	switch sources := s.summarizeSources(isHeldNodeDown && w.mutation != holdIgnoresDownNode); {
	case r.Trust != crosssite.Trust_TRUST_CONFIRMED:
		required := failover.ConfirmsNothing
		if s.formerVoters.isRecorded || s.protocol.AwaitsVoters() {
			required = w.findRequiredConfirmation(s)
		}
		w.adoptFindings(s, sources.Nodes, crosssite.Findings{
			Confirmation: w.getConfirmation(s), RequiredConfirmation: required,
			Peer: answer, Grant: w.judgeGrants(s, answer, variant), Voters: voters,
			MayLackBacklog:    answer != crosssite.PeerSilent && w.mayLackBacklog(s, voters) && w.mutation != trustIgnoresAnchor,
			IsDeclarationOld:  !s.hasDeclared && w.mutation != oldDeclarationIsTrusted,
			HasPendingSources: sources.IsPending, IsRecoveryRequested: s.isRecoveryRequested, Homes: w.findHomeEvidence(s, answer, variant),
		})
	case !sources.IsPending && w.getConfirmation(s) != failover.ConfirmsNothing && (len(r.OwnDoubts) > 0 || answer == crosssite.PeerSilent && s.protocol.MayHaveShownUnmirroredSteps()):
		w.reportLoss(s)
		w.isRollbackUnnoticed = w.isRollbackUnnoticed || s.wasRestored
		w.applyChange(s, &crosssite.RecoveryChange{EndsDoubts: true, IsLossUnreported: new(false)})
	case !sources.IsPending:
		w.applyChange(s, &crosssite.RecoveryChange{OwnHold: new(crosssite.Hold_HOLD_NONE)})
	case r.OwnHold != crosssite.Hold_HOLD_NONE:
		w.applyChange(s, &crosssite.RecoveryChange{OwnHold: new(r.OwnHold), SourceNodes: sources.Nodes})
	}
}

func (w *world) findHomeEvidence(s *site, answer crosssite.PeerAnswer, variant uint8) *crosssite.HomeEvidence {
	peer := w.getPeer(s)
	if answer == crosssite.PeerSilent || !peer.isRunning() {
		return nil
	}
	evidence := &crosssite.HomeEvidence{Peer: peer.protocol}
	if variant&isWitnessSilent == 0 {
		evidence.TakeoverNumber = new(w.takeover[s.id])
	}
	w.mutation.weakenHomeEvidence(evidence)
	return evidence
}

func (w *world) adoptFindings(s *site, sourceNodes []uint32, findings crosssite.Findings) {
	adopted := s.protocol.DecideTrust(findings)
	p, holds, previous := s.protocol, &crosssite.RecoveryChange{AddedDoubts: adopted.Doubts}, s.decided
	if adopted.IsOutdated {
		holds.Defect = crosssite.Defect_DEFECT_OUTDATED
	}
	if adopted.Trust != crosssite.Trust_TRUST_UNCONFIRMED {
		holds.OwnHold, holds.SourceNodes = &adopted.OwnHold, sourceNodes
	}
	if s.decided = nil; adopted.Trust != p.Recovery.Trust {
		// Without any evidence of its age, an old disk's declaration lets `serafin site recover` confirm it.
		isUnchecked := findings.Voters.Behind == 0 && findings.Peer == crosssite.PeerSilent && p.Recovery.IsPeerDestroyed
		w.isRollbackUnnoticed = w.isRollbackUnnoticed || s.isOld && adopted.IsLossPossible && isUnchecked
		holds.MayLackCommits = findings.MayLackCommits() && w.mutation != unprovenRunIsNotRecorded
		// A reboot on current disks cannot be told from a restore. injectFault has already counted a real one.
		if holds.IsLossPossible = findings.MayLackConfirmations(); holds.IsLossPossible && !s.isOld {
			w.majorFaultCount++
		}
		if w.mutation != rebootedSiteTakesOver {
			holds.IsLossUnreported = findings.JudgeUnreportedLoss(adopted)
		}
		if s.decided = (&decision{trust: adopted.Trust}); adopted.IsLossPossible && w.mutation != recoverHidesLoss {
			w.reportLoss(s)
			// The model's operator has one confirmation, which stands for the lower one here: that drops more steps.
			lowered := findings
			lowered.Confirmation = min(findings.Confirmation, failover.ConfirmsNewestDisks)
			holds.MayLackCommits, holds.IsLossPossible = w.mutation != unprovenRunIsNotRecorded, !p.HasAllConfirmations(lowered)
			w.majorFaultCount++
		}
		if adopted.IsLossPossible && findings.MayPeerBeNewer() && w.mutation != recoverIgnoresNewerPeer {
			holds.PeerHold = new(crosssite.Hold_HOLD_ALL)
		}
		if findings.Peer == crosssite.PeerConfirmed && p.IsUnconfirmed() && w.mutation != trustBeforeCatchUp {
			s.decided.mirrorPosition = w.getPeer(s).protocol.GetLiveLogPosition()
		}
		if previous != nil {
			s.decided.mirrorPosition = min(s.decided.mirrorPosition, previous.mirrorPosition)
		}
	}
	w.applyChange(s, holds)
}

func (w *world) commitDecision(s *site) {
	w.applyChange(s, &crosssite.RecoveryChange{Trust: &s.decided.trust})
	s.decided, s.isOld = nil, s.isOld && s.protocol.NeedsStartDisks()
}
