package recovery

// fault is the argument of actionInjectFault.
type fault uint8

const (
	faultPowerLoss fault = iota
	faultAllDisksOld
	faultTwoDisksOld
	faultTwoDisksOldOneQuarantined
	faultAllDisksEmpty
	faultTwoDisksEmpty
	faultDisksUnmounted
	faultTwoDisksEmptyOneDamaged
	faultUncommittedStep
	faultOneDiskOld
	faultOneDiskDamaged
	faultCount
)

var faultDescriptions = [faultCount]string{
	"restarts on its current disks", "restarts on three old disks", "restarts on two old disks, with the current one missing",
	"restarts on two old disks, with the current one in quarantine",
	"loses three disks", "loses two disks, and quarantines the third", "restarts on empty disks, with the current ones missing",
	"loses two disks, and quarantines the damaged third", "quarantines a replica with an uncommitted step", "quarantines one old disk", "quarantines one damaged disk",
}

func (s *site) canSuffer(injected fault) bool {
	needsBackup := injected >= faultAllDisksOld && injected < faultAllDisksEmpty || injected == faultOneDiskOld
	return injected == faultPowerLoss || s.missingDisk == nil && (s.backup != nil || !needsBackup)
}

func (w *world) injectFault(s *site, injected fault) {
	if injected < faultOneDiskOld {
		w.majorFaultCount++
	}
	if injected >= faultUncommittedStep {
		w.quarantineReplica(s, injected)
		return
	}
	switch injected {
	case faultTwoDisksOld, faultDisksUnmounted:
		s.missingDisk, s.awaitsDisk = s.group, true
	case faultTwoDisksOldOneQuarantined, faultTwoDisksEmpty:
		w.addSource(s, source{group: s.group, isDamaged: w.damagesQuarantinedDisks})
	case faultTwoDisksEmptyOneDamaged:
		w.addSource(s, s.newDamagedSource())
	default:
	}
	if s.hasDeclared = false; injected != faultPowerLoss {
		s.lostDetachNumber = max(s.lostDetachNumber, s.backlogDetachNumber)
	}
	if s.missingDisk == s.group {
		s.formerVotersOfMissingDisk = s.formerVoters
	}
	switch injected {
	case faultPowerLoss:
	case faultAllDisksOld, faultAllDisksEmpty, faultTwoDisksEmptyOneDamaged:
		w.loseDisks(s, modelQuorumSize+1)
	default:
		w.loseDisks(s, modelQuorumSize)
	}
	switch s.isRecoveryRequested, s.isLossConfirmed = false, false; injected {
	case faultPowerLoss:
		w.startRun(s)
	case faultAllDisksOld, faultTwoDisksOld, faultTwoDisksOldOneQuarantined:
		if w.voidedCreates &= s.getCommittedVoidedCreates(); injected != faultTwoDisksOldOneQuarantined {
			w.voidedCreates = 0
		}
		showsCut := s.backup.protocol.Recovery.HasRunAlone && s.protocol.IsDetached && s.backup.protocol.DetachPosition == s.protocol.DetachPosition
		s.wasRestoredToBeforeCut = s.wasRestoredToBeforeCut || !showsCut
		s.group, s.isOld, s.wasRestored = s.backup.cloneGroup(), true, true
		w.startRun(s)
	default:
		s.group, s.formerVoters.isRecorded = nil, true
	}
	if injected != faultPowerLoss {
		w.releasedCreates = 0
		w.forgetDestroyedSteps()
	}
}

// quarantineReplica injects a fault of one replica, during which the group keeps running.
func (w *world) quarantineReplica(s *site, injected fault) {
	switch injected {
	case faultOneDiskOld:
		w.addSource(s, source{group: s.backup})
	case faultOneDiskDamaged:
		w.addSource(s, s.newDamagedSource())
	default:
		deposed := &site{id: s.id, group: s.cloneGroup()}
		for index := range w.envelopeIDs {
			if w.canAppendStep(s, index) {
				w.appendStep(deposed, index)
			}
		}
		w.addSource(s, source{group: deposed.group})
		s.term++
	}
}

// newDamagedSource returns a copy of g that has lost the deletions of its voided creates, and their records.
func (g *group) newDamagedSource() source {
	damaged := g.cloneGroup()
	for index, deleted := range g.deletedCreates {
		if deleted != nil && len(g.envelopes[index].chain) == 0 {
			damaged.envelopes[index], damaged.voidedCreates = *deleted, damaged.voidedCreates&^deleted.getAncestry()
		}
	}
	return source{group: damaged, isDamaged: true}
}

// forgetDestroyedSteps drops the steps of which no copy is left, and exposes those whose last copy is on a waived disk.
func (w *world) forgetDestroyedSteps() {
	var stored, waived stepSet
	for index := range w.sites {
		s := &w.sites[index]
		stored, waived = stored|s.getFinalSteps(), waived|w.getMergeableSteps(s.missingDisk)
		if s.group != nil {
			// The peer may have shown a tentative step.
			waived |= w.getMergeableSteps(s.group)
			for _, retained := range s.retainedSteps {
				waived |= retained.ancestry &^ retained.parent &^ w.revivedSteps
			}
		}
		if s.awaitsDisk {
			stored |= w.getMergeableSteps(s.missingDisk)
		}
		for _, source := range s.sources {
			if waived |= w.getMergeableSteps(source.group); s.group == nil || s.protocol.MayLackOwnSteps() {
				stored |= w.getMergeableSteps(source.group)
			}
		}
	}
	for index := range w.shown {
		w.shown[index] &= stored | waived
	}
	w.unprotected |= waived &^ stored
}

// canWaiveDisk reports whether the peer covers the shard, so that the group may go on without its missing disk.
func (w *world) canWaiveDisk(s *site) bool {
	peer := w.getPeer(s)
	if !s.awaitsDisk || !peer.isRunning() {
		return false
	}
	p := peer.protocol
	isGivenUp := (w.excludesPeerGrant(p) || p.Recovery.IsPeerDestroyed) && (!p.IsUnconfirmed() || w.mutation == unconfirmedPeerGivesUp)
	return isGivenUp || !w.mayHaveGrant(s, p, waiverIgnoresPeerGrant) || w.mutation == waiverIgnoresGrants
}

// exposePrivateSteps runs when s is seeded. Only a confirmed loss can have given up the private steps of its missing disk.
func (w *world) exposePrivateSteps(s *site) {
	if s.missingDisk == nil || !w.wasLossConfirmed {
		return
	}
	if w.isLossReported {
		// An operator may have confirmed an old copy at the peer.
		w.forgetDestroyedSteps()
	}
	for _, kept := range s.missingDisk.envelopes {
		for index, step := range kept.chain {
			if kept.birth.Origin == s.id && (index == 0 || kept.chain[0].location.IsBacklog && step.location.IsBacklog) {
				w.unprotected |= step.ancestry &^ w.getPeer(s).getStoredSteps()
			}
		}
	}
}

// returnDisk gives a group that has waited its newest log. Any other has gone on, so the disk is quarantined.
func (w *world) returnDisk(s *site) {
	switch {
	case s.awaitsDisk:
		s.group, s.awaitsDisk, s.formerVoters = s.missingDisk.cloneGroup(), false, s.formerVotersOfMissingDisk
		w.startRun(s)
	case s.downSource != nil:
		w.addSource(s, *s.downSource)
	default:
		w.addSource(s, source{group: s.missingDisk})
	}
	s.missingDisk, s.downSource, s.isVoterReplaced = nil, nil, false
}

// requestRecovery takes the operator's word that the missing disk will not return. A source may return nevertheless.
func (w *world) requestRecovery(s *site) {
	if s.isRecoveryRequested, s.isLossConfirmed, w.wasLossConfirmed = true, true, true; s.downSource != nil {
		w.unprotected |= s.missingDisk.getStoredSteps()
		w.majorFaultCount++
		return
	}
	s.formerVoters.isMissingDiskGivenUp = s.formerVoters.isMissingDiskGivenUp || s.missingDisk != nil
	s.missingDisk, s.awaitsDisk, s.isVoterReplaced = nil, false, false
	w.forgetDestroyedSteps()
}
