package recovery

import (
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/merge"
)

// This file models purges. A purge is the last step of its chain, and any envelope may get one. A tombstone keeps its
// chain, which stands for the feed rows by which a merge identifies the purged branch.

func (w *world) hasPurge(steps stepSet) bool { return steps&w.purges != 0 }

func (w *world) isPurgeOrdered(s *site, index int) bool {
	return w.hasPurge(s.envelopes[index].getAncestry())
}

func (w *world) canAppendPurge(s *site, index int) bool {
	return w.canAppendStep(s, index) && !s.protocol.IsDetached && s.isFinal(s.envelopes[index].birth, s.envelopes[index].chain[0].location)
}

func (w *world) appendPurge(s *site, index int) {
	w.purges |= 1 << w.stepCount
	w.appendStep(s, index)
}

// isPurgeComplete reports whether g has replaced the envelope of purge by a tombstone, or may answer as if it had.
func (g *group) isPurgeComplete(purge crosssite.StepLocation) bool {
	p := g.protocol
	return purge.IsRestored || p.IsAtBothSites(purge, crosssite.Evidence{ConfirmedPosition: p.ConfirmedPosition}) ||
		p.Recovery.GetIsPeerDestroyed() && purge.Position <= p.LogFloor
}

// isStepFinal is group.isFinal, except that no grant makes a purge final.
func (w *world) isStepFinal(s *site, birth crosssite.Birth, step storedStep) bool {
	if w.hasPurge(step.ancestry) {
		return s.isPurgeComplete(step.location) || w.mutation == purgeIsFinalAtOnce
	}
	return s.isFinal(birth, step.location)
}

// getSourceChain returns the steps of an envelope of merged that precede its purge. A tombstone has none.
func (w *world) getSourceChain(merged source, index int) []storedStep {
	chain := merged.envelopes[index].chain
	switch {
	case !w.hasPurge(merged.envelopes[index].getAncestry()):
		return chain
	case merged.isPurgeComplete(chain[len(chain)-1].location):
		return nil
	default:
		return chain[:len(chain)-1]
	}
}

// needsPurge reports whether owner must get the purge of an envelope from its first source.
func (w *world) needsPurge(owner *site, index int) bool {
	merged, live := owner.sources[0], &owner.envelopes[index]
	kept := &merged.envelopes[index]
	if !w.hasPurge(kept.getAncestry()) || w.mutation == purgeIsNotMerged {
		return false
	}
	read, purge := shard.SourceEnvelope{PurgeFinality: shard.FinalityFinal}, kept.chain[len(kept.chain)-1].location
	if !merged.isPurgeComplete(purge) {
		read.PurgeStep, read.PurgeFinality = newUnrepeatedStep(purge), w.getFinality(owner, index, len(kept.chain)-1)
	}
	comparison := &shard.Comparison{IsPurged: w.isPurgeOrdered(owner, index), HasPurgedBranch: w.hasPurge(live.branchSteps)}
	return (read.PurgeFinality == shard.FinalityFinal || !w.planPass(owner).IsFinalOnly) && merge.NeedsPurge(read, comparison, w.getShardChanges(owner))
}

// getPurgedSteps returns all shown steps of the envelopes that s has purged. A tombstone also ends the other branches.
func (w *world) getPurgedSteps(s *site) (steps stepSet) {
	for index := range w.envelopeIDs {
		if w.isPurgeOrdered(s, index) {
			steps |= w.acknowledged[index]
		}
	}
	return steps
}
