package recovery

import (
	"slices"

	"serafin.example/store/internal/records/crosssite"
)

// This file models what a Takeover voids, and the merge of the steps that a doubtful one skips.

func (w *world) appendTakeover(s *site) {
	p := s.protocol
	if w.mutation == takeoverIsNeverDoubtful {
		p.Recovery.CompleteMirrorPosition = 0
	}
	if w.appendMarker(s, crosssite.MarkerKind_MARKER_KIND_TAKEOVER); !p.MergesSkippedSteps() {
		s.recordTakeover(takeoverRecord{s.id.GetPeer(), p.MirrorPosition, p.MirrorPosition, s.mirrorHash})
	}
	// The operator has confirmed restored disks, or the peer's loss.
	w.isRollbackUnnoticed = w.isRollbackUnnoticed || w.restoresWholeMachines && s.wasRestored && p.MergesSkippedSteps() && w.isLossReported
}

// voidEntries removes the steps that the peer's takeover has skipped, and appends the skipped forks again.
func (w *world) voidEntries(s *site, takeover *crosssite.Marker) {
	position := takeover.Argument
	if position < s.protocol.LogPosition && !takeover.Doubt.IsPresent() {
		s.recordTakeover(takeoverRecord{s.id, position, position + 1, s.getLogHash(position + 1)})
	}
	for _, logged := range s.log {
		target := &s.envelopes[logged.envelope]
		keptCount := slices.IndexFunc(target.chain, func(step storedStep) bool {
			return step.location.Site == s.id && step.location.Position == logged.position
		})
		switch {
		case logged.position <= position || logged.isWithdrawable && s.protocol.KeptPosition != 0:
		case logged.marker.GetKind() == crosssite.MarkerKind_MARKER_KIND_DETACH:
			return
		case logged.branchSteps != 0 && w.mutation != skippedForkIsNotRepeated:
			w.appendFork(s, logged.envelope, logged.branchSteps)
		case logged.ancestry != 0 && (!s.protocol.ExemptsEnvelope(takeover, w.getBirth(s, logged.envelope)) || w.mutation == doubtExemptsNoEnvelope):
			if takeover.Doubt.IsPresent() {
				s.retainedSteps = append(slices.Clip(s.retainedSteps), logged)
			}
			if keptCount >= 0 {
				w.voidSteps(s, logged.envelope, keptCount)
			}
		}
	}
}

// voidSteps leaves the first keptCount steps of an envelope.
func (w *world) voidSteps(s *site, index, keptCount int) {
	target, previous := &s.envelopes[index], s.envelopes[index]
	if target.chain = target.chain[:keptCount]; keptCount == 0 {
		target.birth, s.deletedCreates[index] = crosssite.Birth{}, &envelope{birth: previous.birth, chain: previous.chain[:1]}
	}
	if create := previous.chain[0]; keptCount == 0 && !create.location.IsRestored {
		s.voidedCreates, w.voidedCreates = s.voidedCreates|create.ancestry, w.voidedCreates|create.ancestry
	}
}

func (g *group) recordTakeover(record takeoverRecord) {
	if record.hash != 0 {
		g.takeovers = append(slices.Clip(g.takeovers), record)
	}
}

func (w *world) forgetRevokedTakeovers(s *site) {
	if s.protocol.MayHaveRevokedTakeover() && w.mutation != revokedTakeoverIsKept {
		s.takeovers = slices.DeleteFunc(slices.Clone(s.takeovers), func(record takeoverRecord) bool { return record.site != s.id })
	}
}

func (w *world) mergeSkippedStep(s *site, skipped *entry, doubt crosssite.TakeoverDoubt, canAppendStep func(crosssite.Birth) bool) {
	switch target := &s.envelopes[skipped.envelope]; {
	case !doubt.IsPresent() || skipped.isWithdrawable || (target.getAncestry() | target.branchSteps).hasAll(skipped.ancestry):
	case w.hasPurge(skipped.ancestry) && !doubt.IsLossPossible():
	case w.hasPurge(target.getAncestry()) && s.isPurgeComplete(target.chain[len(target.chain)-1].location):
	case canAppendStep(w.getMergeBirth(s, skipped.envelope)) && skipped.parent == target.getAncestry():
		w.restoreStep(s, skipped.envelope, skipped.ancestry, skipped.chainAncestry)
	case doubt.IsLossPossible():
		w.appendFork(s, skipped.envelope, skipped.ancestry)
	}
}

// mergeRetainedSteps precedes a re-seeding of the peer.
func (w *world) mergeRetainedSteps(s *site) {
	if w.mutation == voidedStepIsNotRetained {
		s.retainedSteps = nil
	}
	for _, retained := range s.retainedSteps {
		w.mergeSkippedStep(s, &retained, s.protocol.PeerTakeoverDoubt, func(crosssite.Birth) bool { return true })
	}
	s.retainedSteps = nil
}
