package recovery

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	envelopepb "serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/merge"
)

// newUnrepeatedStep returns a step of a source. It has no request id, since the model repeats no request.
func newUnrepeatedStep(location crosssite.StepLocation) *shard.StoredStep {
	stored := &shard.StoredStep{Position: location.Position, Step: &envelopepb.Step{Site: uint32(location.Site), Request: &envelopepb.Request{}}}
	if location.IsRestored {
		stored.Restoration = &shard.Restoration{LogSite: uint32(location.Site)}
	}
	return stored
}

// addSource keeps the newest intact source first. A new source has a node of its own.
func (w *world) addSource(s *site, added source) {
	if added.node == 0 {
		w.lastNode++
		added.node = w.lastNode
	}
	s.sources = slices.SortedStableFunc(slices.Values(append(s.sources, added)), func(a, b source) int {
		return merge.CompareSources(w.describeSource(a), w.describeSource(b))
	})
}

func (w *world) describeSource(described source) *shard.Source {
	result := &shard.Source{Node: described.node, Protocol: described.protocol, IsDamaged: described.isDamaged, IsDeferred: described.isDeferred, LastTerm: described.term}
	// A logged command is stored with its term, so damage destroys only the term of a replica that has flushed its whole log.
	isTermDestroyed := w.damageDestroysTerms && described.isDamaged && proto.Equal(described.flushed, described.protocol)
	if w.mutation == sourceOrderIgnoresTerm || isTermDestroyed {
		result.LastTerm = 0
	}
	return result
}

func (w *world) planPass(s *site) merge.PassPlan {
	var others []shard.Source
	for _, other := range s.sources[1:] {
		if described := w.describeSource(other); w.mutation != damagedSourceIsMergedLast && (w.mutation != destroyedTermIsTrusted || described.LastTerm == other.term) {
			others = append(others, *described)
		}
	}
	return merge.PlanPass(w.describeSource(s.sources[0]), others)
}

// getVoidedCreates returns the records that s has when it merges its first source.
func (w *world) getVoidedCreates(s *site) stepSet {
	records := s.voidedCreates
	for _, other := range s.sources[1:] {
		isLate := w.mutation == voidedCreateIsMergedLate || w.mutation == attachedSourceSkipsVoidedCreates && !s.sources[0].protocol.HasUnservedDetach()
		if merge.NeedsVoidedCreates(w.describeSource(s.sources[0]), w.describeSource(other)) && !isLate {
			records |= other.getCommittedVoidedCreates()
		}
	}
	return records
}

// getFinality models the method of shard.ReplicaCopy for a step of the first source of owner.
func (w *world) getFinality(owner *site, index, stepIndex int) shard.Finality {
	merged := owner.sources[0]
	p, kept := merged.protocol, &merged.envelopes[index]
	step := kept.chain[stepIndex]
	mayBeDeleted := merged.isDamaged && len(kept.chain) == 1 && !step.location.IsRestored && w.mutation != damagedCreateIsTrusted
	isVoidedBy := func(record takeoverRecord) bool {
		return p.ConfirmedPosition <= record.position && record.position < step.location.Position && merged.getLogHash(record.hashPosition) == record.hash
	}
	switch {
	case mayBeDeleted && (merged.voidedCreates.hasAll(step.ancestry) || p.HasWithdrawn(step.location)):
		return shard.FinalityVoided
	case mayBeDeleted && p.IsMirroredOrVoided(step.location):
		return shard.FinalityUnlessVoided
	case merged.flushed != nil && merged.flushed.HasReached(step.location) && merged.flushed.WasFinal(kept.birth, step.location):
		return shard.FinalityFinal
	case p.WasFinal(kept.birth, step.location):
		return shard.FinalityLogged
	case stepIndex > 0 && slices.ContainsFunc(owner.takeovers, isVoidedBy):
		return shard.FinalityVoided
	default:
		return shard.FinalityTentative
	}
}

func (w *world) hasOtherID(s *site, index int) bool {
	return len(s.envelopes[index].chain) == 0 && w.listCreated(s, w.envelopeIDs[index].key) != nil
}

func (w *world) compareEnvelope(s *site, index int, chain []storedStep) *shard.Comparison {
	live, comparison := &s.envelopes[index], &shard.Comparison{HasOtherId: w.hasOtherID(s, index)}
	for _, step := range chain {
		if live.getAncestry().hasAll(step.ancestry) {
			comparison.CommonVersion++
		}
	}
	comparison.StoredVersion = comparison.CommonVersion
	comparison.LaterRequestIds = make([][]byte, len(live.chain)-int(comparison.CommonVersion))
	comparison.IsCreateVoided = len(live.chain) == 0 && w.getVoidedCreates(s).hasAll(chain[0].ancestry)
	return comparison
}

// getShardChanges compares owner with its first source.
func (w *world) getShardChanges(owner *site) merge.ShardChanges {
	merged := owner.sources[0]
	return merge.ShardChanges{
		HasNewLoss: owner.loss.ConcernsSource(&shard.Header{Protocol: merged.protocol, Loss: merged.loss}), AreUnprovenRunsRecorded: true, Source: merged.protocol,
		IsReplaced: !crosssite.AreOfSameGroup(merged.protocol.LogPosition, owner.protocol.LogPosition) ||
			merged.protocol.Recovery.UnprovenRunId != owner.protocol.Recovery.UnprovenRunId,
	}
}

// findMissingSteps returns what an envelope of owner must get from its first source: steps that extend it, or a branch.
func (w *world) findMissingSteps(owner *site, index int) (extension []storedStep, branchSteps stepSet) {
	merged, live := owner.sources[0], &owner.envelopes[index]
	kept, stored := &merged.envelopes[index], live.getAncestry()|live.branchSteps
	steps := w.getSourceChain(merged, index)
	if branchSteps = kept.branchSteps; w.isPurgeOrdered(owner, index) {
		return nil, 0
	}
	if len(steps) > 0 && !stored.hasAll(steps[len(steps)-1].ancestry) {
		chain := shard.SourceChain{Branch: make(shard.Branch, len(steps)), Finalities: make([]shard.Finality, len(steps))}
		chain.IsCreateUnserved = merged.protocol.IsKeptByUnservedDetach(kept.chain[0].location) && w.mutation != unservedDetachKeepsCreate
		finality := shard.FinalityVoided
		for stepIndex := range slices.Backward(steps) {
			finality = max(finality, w.mutation.weakenFinality(w.getFinality(owner, index, stepIndex)))
			chain.Branch[stepIndex], chain.Finalities[stepIndex] = newUnrepeatedStep(kept.chain[stepIndex].location), finality
		}
		if w.planPass(owner).IsFinalOnly {
			chain = merge.SelectFinalSteps(chain)
		}
		comparison, changes := w.compareEnvelope(owner, index, steps), w.getShardChanges(owner)
		w.mutation.weakenMergeInputs(comparison, &changes)
		if stepCount, isFork := merge.DecideChain(chain, comparison, changes.RestrictToChain(chain, comparison)); isFork {
			branchSteps |= kept.chain[stepCount-1].ancestry
		} else if stepCount > 0 {
			return kept.chain[len(live.chain):stepCount], 0
		}
	}
	if w.needsPurge(owner, index) {
		if !live.isForked() && kept.getAncestry().hasAll(live.getAncestry()) {
			return kept.chain[len(live.chain):], 0
		}
		branchSteps |= kept.getAncestry()
	}
	if stored.hasAll(branchSteps) || w.mutation == forkIsDiscarded {
		return nil, 0
	}
	return nil, branchSteps
}

// findAppendedSteps returns the part of findMissingSteps that fits the envelope at home.
func (w *world) findAppendedSteps(owner, home *site, index int) (extension []storedStep, branchSteps stepSet) {
	live := &home.envelopes[index]
	if home != owner && w.isPurgeOrdered(home, index) {
		return nil, 0
	}
	if extension, branchSteps = w.findMissingSteps(owner, index); !(live.getAncestry() | live.branchSteps).hasAll(branchSteps) {
		return nil, branchSteps
	}
	chain, stepCount := owner.sources[0].envelopes[index].chain, len(owner.envelopes[index].chain)+len(extension)
	if extension == nil || stepCount <= len(live.chain) || !chain[stepCount-1].ancestry.hasAll(live.getAncestry()) {
		return nil, 0
	}
	return chain[len(live.chain):stepCount], 0
}

func (w *world) getMergeBirth(s *site, index int) crosssite.Birth {
	birth := w.getBirth(s, index)
	birth.Position = cmp.Or(birth.Position, crosssite.RestoredBirthPosition)
	return birth
}

// canMerge reports whether home appends something for an envelope from the first source of owner.
func (w *world) canMerge(owner, home *site, index int) bool {
	if len(owner.sources) == 0 || owner.protocol.IsUnconfirmed() || home.protocol.IsUnconfirmed() {
		return false
	}
	birth, live := w.getMergeBirth(home, index), &home.envelopes[index]
	extension, branchSteps := w.findAppendedSteps(owner, home, index)
	lacksTakeover := owner.protocol.MirrorPosition < home.protocol.TakeoverPosition && w.mutation != mergePrecedesTakeover
	mayArrive := len(live.chain) == 0 && birth.Origin != home.id && home.protocol.MayAwaitPeerBacklog() &&
		(owner == home || lacksTakeover || len(owner.envelopes[index].chain) > 0 || w.mutation == mergeAlwaysAwaitsBacklog)
	if extension != nil && home.protocol.MayAwaitNewerDisk(w.getBirth(home, index)) && w.mutation != mergeIgnoresMissingVoter {
		return false
	}
	if extension != nil && w.awaitsFormerVoter(owner, index) {
		return false
	}
	isHome := owner.protocol.GetHome(w.getMergeBirth(owner, index)) == home.id && home.protocol.CanAppendStep(birth)
	return (extension != nil || branchSteps != 0) && (!mayArrive && isHome || w.mutation == mergeAwayFromHome)
}

func (w *world) mergeEnvelope(owner, home *site, index int) {
	extension, branchSteps := w.findAppendedSteps(owner, home, index)
	if extension != nil && len(home.envelopes[index].chain) == 0 {
		w.violation = cmp.Or(w.violation, w.checkRestoredCreate(owner, index))
	}
	for _, step := range extension {
		w.restoreStep(home, index, step.ancestry, extension[len(extension)-1].ancestry|extension[len(extension)-1].chainAncestry)
	}
	if branchSteps != 0 {
		w.appendFork(home, index, branchSteps)
	}
}

func (w *world) restoreStep(s *site, index int, ancestry, chainAncestry stepSet) {
	w.revivedSteps |= ancestry &^ w.everShown
	s.protocol.AppendEntry()
	s.protocol.RecordMergedEntries(len(s.envelopes[index].chain) > 0 || w.getMergeBirth(s, index).Origin == s.id)
	w.writeEntry(s, entry{
		envelope: index, birth: w.getMergeBirth(s, index), parent: s.envelopes[index].getAncestry(), ancestry: ancestry, isBacklog: true, isRestored: true,
		chainAncestry: chainAncestry | s.envelopes[index].getAwaitedSteps(),
	})
}

func (w *world) appendFork(s *site, index int, branchSteps stepSet) {
	w.violation = cmp.Or(w.violation, w.checkFork(s, index))
	s.protocol.AppendEntry()
	s.protocol.RecordMergedEntries(false)
	w.writeEntry(s, entry{envelope: index, branchSteps: branchSteps, isBacklog: true})
}

// canRelease reports whether the group of s holds all of its first source, in entries that no Takeover can void.
func (w *world) canRelease(s *site) bool {
	if len(s.sources) == 0 || s.protocol.IsUnconfirmed() {
		return false
	}
	for index := range w.envelopeIDs {
		if extension, branchSteps := w.findMissingSteps(s, index); extension != nil || branchSteps != 0 {
			return false
		}
	}
	return s.isFinal(crosssite.Birth{}, crosssite.StepLocation{Site: s.id, Position: s.protocol.LogPosition}) || w.mutation == releaseBeforeFinality
}

func (g *group) getCommittedVoidedCreates() stepSet {
	records := g.voidedCreates
	for _, logged := range g.log {
		if logged.position > g.protocol.ConfirmedPosition && !g.protocol.IsWithdrawalCommitted(logged.position) {
			records &^= logged.ancestry &^ g.flushedVoidedCreates
		}
	}
	return records
}

// releaseSource first copies the source's committed records of voided creates. It keeps a source that needs a second pass.
func (w *world) releaseSource(s *site) {
	records := s.sources[0].getCommittedVoidedCreates() &^ s.voidedCreates
	merged, needsSecondPass := s.sources[0], w.planPass(s).NeedsSecondPass
	if s.sources = s.sources[1:]; needsSecondPass {
		merged.isDeferred = true
		w.addSource(s, merged)
	}
	if records != 0 && w.mutation != voidedCreateIsNotMerged {
		s.protocol.AppendEntry()
		w.writeEntry(s, entry{voidedCreates: records, isBacklog: true})
	}
}
