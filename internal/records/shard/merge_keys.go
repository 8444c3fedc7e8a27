package shard

import (
	"slices"
)

// This file orders the restoration of an unacknowledged create against a repeat of its request at the peer.
// It only delays a merge. The create is left out only once this site stores another envelope with its key.
// A held peer answers the lookup of an unknown key. It refuses that of a known key, but still ships the envelope.

// ensureKeyIsDeniedAtPeer reports whether the home may propose the merge. Otherwise the operation is suspended or finished.
func (e mergeOperation) ensureKeyIsDeniedAtPeer(target *history) bool {
	evaluator, o, m := e.evaluator, e.operation, e.evaluator.machine
	switch key := o.key.GetCreateKey(); {
	case !o.MergeRequest.IsCreateUnacknowledged || len(o.MergeRequest.Steps) == 0 || target.exists():
		return true
	case evaluator.peer.isDestroyed():
		return true
	case o.isKeyFreeAtPeer && o.lookupPosition == evaluator.protocol.GetFailoverPosition():
		return true
	case !evaluator.peer.isAbsent && !evaluator.peer.isOutOfService():
		if !slices.Contains(evaluator.operations.listCreateMerges(), o) {
			evaluator.operations.createMerges = append(evaluator.operations.createMerges, o)
		}
		o.isMergeLookup = true
		evaluator.forwarder.lookUpKey(o)
	case m.isDenied(key) || m.hasExpressCopy(key):
		evaluator.operations.awaitHandoff(o)
	default:
		return true
	}
	return false
}

// newMergeLookup returns the lookup of the create that o restores. Its MergeRequest distinguishes it from that of a client's create.
func (o *operation) newMergeLookup() *Operation {
	return &Operation{
		Kind: OperationKind_OPERATION_KIND_FIND_CREATE, EnvelopeKey: o.EnvelopeKey, Request: mustDecodeStep(o.MergeRequest.Steps[0]).Request,
		MergeRequest: &MergeRequest{IsCreateUnacknowledged: true},
	}
}

// listCreateMerges returns createMerges, after removing the operations that can no longer apply.
func (s *operationScheduler) listCreateMerges() []*operation {
	s.createMerges = slices.DeleteFunc(s.createMerges, func(o *operation) bool { return o.isFinished && !o.isProposed })
	return s.createMerges
}

// ensureLookupFollowsMerges reports whether the peer's lookup of an unknown key may be answered, and parks it otherwise.
// The winner of the tie-break overrides its own denial once the loser has denied the key. So the winner answers a merge
// only while it is not creating the key, and each answer of the loser invalidates the denial that its merges have received.
func (s *operationScheduler) ensureLookupFollowsMerges(lookup *operation) bool {
	key, mustWait := lookup.key.GetCreateKey(), false
	if s.protocol.WinsTieBreak() {
		mustWait = lookup.MergeRequest != nil && slices.ContainsFunc(s.all, func(o *operation) bool {
			return !o.isFinished && o.key.GetCreateKey() == key &&
				(o.Kind == OperationKind_OPERATION_KIND_WRITE && isCreate(o.Request) || slices.Contains(s.createMerges, o))
		})
	} else {
		for _, merge := range slices.Clone(s.listCreateMerges()) {
			switch {
			case merge.key.GetCreateKey() != key:
			case merge.isProposed:
				mustWait = true
			default:
				merge.isKeyFreeAtPeer = false
				s.evaluateOperation(merge)
			}
		}
	}
	if mustWait {
		s.parkOperation(lookup)
	}
	return !mustWait
}
