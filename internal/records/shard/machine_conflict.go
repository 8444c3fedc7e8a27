package shard

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// This file turns the peer's steps that contradict this site's into forks. Only an old disk, of a site or of the
// witness, lets both sites order one envelope.

// keepConflictingStep takes a mirrored step that does not follow target's last.
func (m *machine) keepConflictingStep(target *history, encoded []byte) {
	stored := mustDecode[StoredStep](encoded)
	version := stored.Step.GetVersion()
	switch {
	case target.hasStep(version, stored.Step.GetHash()) || stored.IsPurge && (target.isPurgeOrdered() || !target.exists()):
	case stored.IsPurge:
		m.keepBranch(target, mustEncode(newTombstone(target.steps[0].fingerprint[:], target.key.GetOrigin(), 0)))
	case target.isPurged:
		m.keepBranch(target, encoded)
	default:
		// The peer may have skipped this site's steps.
		ownSteps := slices.DeleteFunc(getEncodedSteps(target.steps[min(version-1, target.getVersion()):]), func(own []byte) bool {
			step := mustDecodeStep(own)
			return m.hasBranchStep(target.key, step.Version, step.Hash)
		})
		m.keepBranch(target, append(ownSteps, encoded)...)
	}
}

// findMissingCopySteps returns the steps of an express copy that this site does not store otherwise.
func (m *machine) findMissingCopySteps(expressCopy *ExpressCopy) (target *history, steps [][]byte) {
	target = m.histories.getHistory(ids.EnvelopeKey(expressCopy.EnvelopeKey))
	return target, m.findUnstoredSteps(target, slices.DeleteFunc(expressCopy.Steps, func(encoded []byte) bool {
		_, err := decodeUntrustedStep(encoded)
		return err != nil
	}))
}

// keepPassedCopy takes an express copy that the mirror has passed. The log has brought its steps, unless the peer has forgotten them.
func (m *machine) keepPassedCopy(expressCopy *ExpressCopy) {
	if target, steps := m.findMissingCopySteps(expressCopy); !target.isPurged {
		m.keepBranch(target, steps...)
	}
}

// mergeExpressCopy replaces only tentative steps, which the peer has voided by a takeover that never arrived.
func (m *machine) mergeExpressCopy(expressCopy *ExpressCopy) {
	target, steps := m.findMissingCopySteps(expressCopy)
	if len(steps) == 0 {
		return
	}
	wasFinal := func(step historyStep) bool {
		return expressCopy.TakeoverDoubt.IsLossPossible() || m.header.Protocol.WasFinal(target.getBirth(), step.location)
	}
	m.voidReplacedCreates(expressCopy)
	first := mustDecodeStep(steps[0])
	if parent := first.Version - 1; (parent == 0 || target.hasStep(parent, first.PreviousHash)) && !slices.ContainsFunc(target.steps[parent:], wasFinal) {
		m.removeSteps(target, parent)
	}
	for len(steps) > 0 && m.writeStep(target, new(decodedStep).mustDecodeStep(steps[0]), steps[0]) == nil {
		steps = steps[1:]
	}
	m.keepBranch(target, steps...)
}
