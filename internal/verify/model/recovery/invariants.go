package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// maxHealingRoundCount bounds the fixed schedule of actionHeal.
const maxHealingRoundCount = 60

// observeClients lets every client see all that the rules allow, and checks invariants 1 and 2.
func (w *world) observeClients() {
	for _, observe := range []func(*site, int) error{w.showFinalSteps, w.checkRead} {
		for siteIndex := range w.sites {
			for index := 0; w.sites[siteIndex].isRunning() && index < len(w.envelopeIDs); index++ {
				if s := &w.sites[siteIndex]; w.isAdmitted(s, index) {
					w.violation = cmp.Or(w.violation, observe(s, index))
				}
			}
		}
	}
}

func (w *world) showFinalSteps(s *site, index int) error {
	stored := &s.envelopes[index]
	for _, step := range stored.chain {
		if shown := w.shown[index]; w.isStepFinal(s, stored.birth, step) {
			if !w.isRollbackUnnoticed && !shown.hasAll(step.ancestry) && !step.ancestry.hasAll(shown&^w.unprotected) {
				return fmt.Errorf("1: %s shows steps %b of envelope %d after steps %b", s.id, step.ancestry, index, shown)
			}
			w.shown[index], w.everShown = shown|step.ancestry, w.everShown|step.ancestry
			w.acknowledged[index] |= step.ancestry
		}
	}
	return nil
}

func (w *world) checkRead(s *site, index int) error {
	stored, birth := &s.envelopes[index], w.getBirth(s, index)
	// After any cold start, a real leader uses no lease until it has mirrored the log that the peer had then.
	isLeaseUsable := s.lease.isValid && s.protocol.CanUseLease(s.lease.detachNumber) && !s.protocol.MayHaveShownUnmirroredSteps()
	hasLease := isLeaseUsable && (birth.IsCoveredByPartialLease() || !s.lease.isPartial)
	isAnswered := (hasLease || s.protocol.CanReadWithoutPeer(birth)) && (len(stored.chain) == 0 || w.isStepFinal(s, birth, stored.chain[len(stored.chain)-1]))
	if len(stored.chain) == 0 && s.protocol.MayPeerRestore(birth.Origin) && w.mutation != originIgnoresPeerMerge {
		isAnswered = isLeaseUsable
	}
	if expected := w.shown[index] &^ w.unprotected; isAnswered && !w.isRollbackUnnoticed && !stored.getAncestry().hasAll(expected) {
		return fmt.Errorf("2: %s reads steps %b of envelope %d after steps %b were shown", s.id, stored.getAncestry(), index, expected)
	}
	if isAnswered && stored.getAwaitedSteps() != 0 {
		return fmt.Errorf("12: %s reads envelope %d without the steps %b of its restored chain", s.id, index, stored.getAwaitedSteps())
	}
	isProtected := len(stored.chain) > 0 || !w.sites[birth.Origin].wasRestoredToBeforeCut
	if w.restoresWholeMachines && isAnswered && isProtected && !w.isLossReported && !w.isRollbackUnnoticed && !stored.getAncestry().hasAll(w.acknowledged[index]) {
		return fmt.Errorf("10: %s reads steps %b of envelope %d without an operator, after steps %b were shown", s.id, stored.getAncestry(), index, w.acknowledged[index])
	}
	return nil
}

// healShard returns all disks, runs `serafin site recover` at both sites, and delivers all messages.
func (w *world) healShard() {
	for index := range w.sites {
		if s := &w.sites[index]; s.missingDisk != nil {
			w.returnDisk(s)
		}
		w.sites[index].isRecoveryRequested, w.sites[index].isLossConfirmed, w.wasLossConfirmed = true, true, true
	}
	var actions []action
	for roundIndex := 0; roundIndex < maxHealingRoundCount && w.checkProgress() != nil; roundIndex++ {
		for _, candidate := range w.listActions(nil) {
			if !candidate.isHealing() {
				continue
			}
			if actions = w.listActions(actions[:0]); slices.Contains(actions, candidate) {
				w.applyAction(candidate)
			}
		}
	}
	if w.isHealed, w.violation = true, cmp.Or(w.violation, w.checkProgress()); w.violation == nil {
		w.violation = cmp.Or(w.checkEnvelopes(), w.checkLossReport())
	}
}

// checkProgress checks invariant 3.
func (w *world) checkProgress() error {
	if !w.areGroupsPaired() {
		return errors.New("3: after healing, the groups do not exchange entries")
	}
	for index := range w.sites {
		s := &w.sites[index]
		if p := s.protocol; p.IsRecovering() || p.HasDoubtedBirths() || p.IsDetached || p.IsSkipping || p.ConfirmedPosition != p.LogPosition || p.PeerWatermark != 0 ||
			len(s.sources) > 0 || w.granted[s.id.GetPeer()] > p.Closed {
			return fmt.Errorf("3: after healing, %s has %d sources and the state %v", s.id, len(s.sources), p)
		}
	}
	return nil
}

// checkEnvelopes checks invariant 4.
func (w *world) checkEnvelopes() error {
	for index := range w.envelopeIDs {
		a, b := &w.sites[ids.SiteA].envelopes[index], &w.sites[ids.SiteB].envelopes[index]
		if a.isForked() != b.isForked() || !a.isForked() && a.getAncestry() != b.getAncestry() {
			return fmt.Errorf("4: after healing, the sites hold envelope %d as %v and %v", index, a, b)
		}
		for siteIndex, stored := range []*envelope{a, b} {
			available := stored.getAncestry()
			if w.isLossReported {
				available |= w.getPurgedSteps(&w.sites[siteIndex])
			}
			if !w.isAdmitted(&w.sites[siteIndex], index) {
				available |= stored.branchSteps
			}
			if !available.hasAll(w.shown[index]) {
				return fmt.Errorf("4: after healing, %s has steps %b of envelope %d, and steps %b were shown", ids.Site(siteIndex), available, index, w.shown[index])
			}
		}
	}
	return nil
}

// isHistoryDecidable reports whether the remaining copies must tell which steps were never acknowledged.
func (w *world) isHistoryDecidable() bool {
	var remaining stepSet
	for _, shown := range w.shown {
		remaining |= shown &^ w.unprotected
	}
	return remaining == w.everShown && w.revivedSteps == 0 && !w.isRollbackUnnoticed && w.majorFaultCount <= 1
}

// checkFork checks invariant 5.
func (w *world) checkFork(s *site, index int) error {
	if w.isHistoryDecidable() {
		return fmt.Errorf("5: %s forks envelope %d needlessly", s.id, index)
	}
	return nil
}

// checkRestoredCreate checks invariant 6.
func (w *world) checkRestoredCreate(s *site, index int) error {
	// During a hold, a create whose key has no other envelope harms nothing.
	isHarmful := w.hasOtherID(s, index) || w.majorFaultCount == 0
	chain := s.sources[0].envelopes[index].chain
	isRecordDestroyed := s.sources[0].isDamaged && !s.voidedCreates.hasAll(chain[0].ancestry)
	if isHarmful && (!isRecordDestroyed || !w.isLossReported) && len(chain) == 1 && (w.voidedCreates &^ w.everShown).hasAll(chain[0].ancestry) && w.isHistoryDecidable() {
		return fmt.Errorf("6: %s restores the voided create of envelope %d", s.id, index)
	}
	return nil
}

// checkLossReport checks invariant 7.
func (w *world) checkLossReport() error {
	if lost := w.everShown &^ w.untracedSteps &^ w.declaredSteps &^ w.sites[ids.SiteA].getStoredSteps(); lost != 0 && !w.isLossReported {
		return fmt.Errorf("7: after healing, steps %b are lost, and no loss was reported", lost)
	}
	return nil
}

// checkWaiver checks invariant 7 when s goes on without its missing disk.
func (w *world) checkWaiver(s *site) error {
	uncovered := s.missingDisk.getStoredSteps() & s.grantedSteps &^ w.revivedSteps &^ w.getPeer(s).getStoredSteps()
	if uncovered != 0 && !w.isLossReported {
		return fmt.Errorf("7: %s gives up the granted steps %b, and no loss was reported", s.id, uncovered)
	}
	return nil
}

// checkTakeover checks invariant 8 right after a declaration of s.
func (w *world) checkTakeover(s *site) error {
	p := cloneProtocol(s.protocol)
	p.ApplyRecoveryChange(&crosssite.RecoveryChange{MirrorFloor: p.MirrorFloor, GrantedNumbers: w.granted[:]})
	if w.granted[s.id.GetPeer()] > p.Closed || p.MayLackPeerSteps() {
		return fmt.Errorf("8: %s cannot take over from a destroyed site in the state %v", s.id, p)
	}
	return nil
}
