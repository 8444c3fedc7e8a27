package recovery

import (
	"fmt"
	"slices"

	"serafin.example/store/internal/domain/failover"
)

// This file models the site map's record of the voters that a shard waits for, and their replacement.

// modelQuorumSize is that of three voters. With more, a missing disk stands for the largest minority.
const modelQuorumSize = 2

// requestWithoutConfirmation is the argument of actionRequestRecovery for a command without a flag.
const requestWithoutConfirmation = 1

// formerVoters describes the voters of the last state of a site that was complete.
type formerVoters struct {
	// isRecorded means that their group was lost, so the site map has them.
	isRecorded bool
	// unprovenCount counts those that have lost a disk which no anchor covers. isRestoreUnobserved means that no counter shows that.
	unprovenCount       int
	isRestoreUnobserved bool
	// isMissingDiskGivenUp means that an operator has confirmed its loss. Its node stays down, and gives no proof.
	isMissingDiskGivenUp bool
}

// loseDisks records that count voters have lost their disks, or run on old copies.
func (w *world) loseDisks(s *site, count int) {
	peer := w.getPeer(s)
	isCovered := w.hasAnchors && peer.group != nil && (s.lostDetachNumber <= peer.protocol.Closed || slices.Contains(anchorMutations, w.mutation))
	if w.hasExactProofs {
		lastCopies := s.getStoredSteps() & w.everShown & w.privateSteps &^ peer.getFinalSteps()
		for _, listed := range s.sources {
			lastCopies &^= listed.getFinalSteps()
		}
		isCovered = lastCopies == 0
	}
	if !isCovered {
		s.formerVoters.unprovenCount, s.formerVoters.isRestoreUnobserved = min(s.formerVoters.unprovenCount+count, modelQuorumSize+1), false
	}
}

// canReplaceVoter is false while the group is judged by the disks with which it restarted.
func (s *site) canReplaceVoter() bool {
	return s.missingDisk != nil && !s.isVoterReplaced && !s.awaitsDisk && (s.group == nil || !s.protocol.NeedsStartDisks())
}

// findRequiredConfirmation judges the voters of the last state of s that was complete.
func (w *world) findRequiredConfirmation(s *site) failover.OperatorConfirmation {
	if w.mutation == replacedVoterIsForgotten && s.isVoterReplaced || w.mutation == lostDiskIsForgotten && s.missingDisk == nil {
		return failover.ConfirmsNothing
	}
	proofs := []failover.DiskProof{failover.ProofComplete, failover.ProofComplete, failover.ProofComplete}
	for index := range s.formerVoters.unprovenCount {
		if proofs[index] = failover.ProofDiskLost; s.formerVoters.isRestoreUnobserved {
			proofs[index] = failover.ProofUnrefuted
		}
	}
	if s.downSource != nil && s.formerVoters.isRecorded {
		// A source stands for all copies of its steps, so the other node of its quorum has none.
		proofs[0] = failover.ProofDiskLost
	}
	if s.missingDisk != nil || s.formerVoters.isMissingDiskGivenUp {
		proofs[len(proofs)-1] = failover.ProofPending
	}
	return failover.DecideRequiredConfirmation(proofs, modelQuorumSize)
}

// awaitsFormerVoter reports whether s refuses to restore envelope index from its first source.
func (w *world) awaitsFormerVoter(s *site, index int) bool {
	birth := s.sources[0].envelopes[index].birth
	return s.sources[0].protocol.IsPrivate(birth) && len(s.envelopes[index].chain) == 0 &&
		s.protocol.MayFormerVoterExtend(birth.Origin, w.findRequiredConfirmation(s)) && w.mutation != mergeIgnoresFormerVoter
}

// acceptUnobservedRestore follows a round in which the counters have cleared old disks. Without a missing voter, no trace is left.
func (w *world) acceptUnobservedRestore(s *site) {
	if s.formerVoters.isRestoreUnobserved = !s.formerVoters.isRecorded; s.missingDisk == nil {
		w.untracedSteps |= w.everShown & w.privateSteps &^ s.getFinalSteps()
	}
}

// forgetFormerVoters follows the end of the wait.
func (s *site) forgetFormerVoters() {
	if s.isRunning() && !s.protocol.MayLackOwnSteps() {
		s.formerVoters = formerVoters{}
	}
}

// canRecoverWithoutConfirmation is the check of package lossguard for a shard that lacks a quorum's disks.
func (w *world) canRecoverWithoutConfirmation(s *site) bool {
	peer := w.getPeer(s)
	return peer.isRunning() && !peer.protocol.IsUnconfirmed() && !w.mayHaveGrant(s, peer.protocol, "none") && s.lostDetachNumber <= peer.protocol.Closed && s.downSource == nil
}

func (w *world) getConfirmation(s *site) failover.OperatorConfirmation {
	if s.isLossConfirmed || s.isRecoveryRequested && w.mutation == requestIsConfirmation {
		return failover.ConfirmsDataLoss
	}
	return failover.ConfirmsNothing
}

// checkUnconfirmedLoss checks invariant 11: until an operator confirms a loss, a shard that waits for nothing has every step that was shown.
func (w *world) checkUnconfirmedLoss() error {
	var stored stepSet
	if w.hasExactProofs {
		// The site map, which the model lacks, then keeps the seeding from giving up granted steps.
		stored = ^w.privateSteps
	}
	for index := range w.sites {
		s := &w.sites[index]
		if !s.isRunning() || s.protocol.IsRecovering() || s.protocol.HasDoubtedBirths() {
			return nil
		}
		stored |= s.getStoredSteps()
		for _, listed := range s.sources {
			stored |= listed.getStoredSteps()
		}
		for _, retained := range s.retainedSteps {
			stored |= retained.ancestry
		}
	}
	if lost := w.everShown &^ stored &^ w.untracedSteps; lost != 0 && !w.wasLossConfirmed {
		return fmt.Errorf("11: the shard waits for nothing and lacks the steps %b, and no loss was confirmed", lost)
	}
	return nil
}
