package recovery

import (
	"cmp"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// This file models the seeder of package shard, and `serafin site declare-destroyed`.

func (w *world) reportLoss(s *site) {
	s.loss, w.isLossReported = &shard.LossReport{Id: w.newID()}, true
}

func (w *world) reportPeerGroupLoss(s *site, peerSources *crosssite.Sources) {
	scope, peerSite := s.loss.GetScope(), uint32(s.id.GetPeer())
	if scope == nil || scope.Site != peerSite {
		scope = &shard.LossScope{PreviousId: s.loss.GetId(), Site: peerSite, LogPosition: s.protocol.MirrorPosition}
	}
	if w.reportLoss(s); peerSources.HasDefect {
		s.loss.Scope = scope
	}
}

func (s *site) summarizeSources(includesDownNode bool) *crosssite.Sources {
	summary := &crosssite.Sources{}
	for _, listed := range s.sources {
		summary.AddReplica(listed.protocol)
		summary.AddNode(listed.node)
	}
	if includesDownNode && s.downSource != nil {
		summary.AddNode(s.downSource.node)
	}
	return summary
}

// canStopSourceNode leaves out the cold starts, whose missing voters are faults of their own.
func (s *site) canStopSourceNode() bool {
	return len(s.sources) > 0 && s.missingDisk == nil && !s.isRecoveryRequested &&
		(s.group == nil || s.protocol.Recovery.Trust == crosssite.Trust_TRUST_CONFIRMED)
}

func (w *world) canSeed(s *site) bool {
	peer := w.getPeer(s)
	if w.mayLackBacklog(s, crosssite.VoterCounts{}) && !s.isRecoveryRequested && !s.hasRetired && w.mutation != seedIgnoresAnchor {
		return false
	}
	if peer.isRunning() {
		isTakeoverMissing := w.takeover[s.id] > peer.protocol.Closed && s.summarizeSources(false).TakeoverPosition <= peer.protocol.MirrorPosition
		if isTakeoverMissing && s.downSource != nil && !s.isRecoveryRequested && w.mutation != seedIgnoresLostTakeover {
			return false
		}
		return peer.protocol.Recovery.Trust != crosssite.Trust_TRUST_UNCONFIRMED || w.mutation == seedFromUnconfirmedGroup
	}
	return peer.isEmpty() && s.id == ids.SiteA
}

func (w *world) newInitialHash() uint64 {
	if w.mutation == emptyMirrorHasNoHash {
		return 0
	}
	return w.newID()
}

func (w *world) replaceGroup(s *site, protocol *crosssite.State) {
	s.group, s.lease, s.decided, s.isOld = &group{protocol: protocol, idEpoch: w.newID(), initialHash: w.newInitialHash()}, lease{}, nil, false
	isVoterDown := s.downSource != nil && !s.isVoterReplaced
	if s.hasRetired = false; isVoterDown || w.findRequiredConfirmation(s) != failover.ConfirmsNothing {
		w.applyChange(s, &crosssite.RecoveryChange{Trust: new(crosssite.Trust_TRUST_PARTIAL)})
	}
}

// startShard starts without envelopes. peerSources is nil if the peer is declared destroyed.
func (w *world) startShard(s *site, peerSources *crosssite.Sources) {
	w.replaceGroup(s, crosssite.NewRebuiltState(s.id, s.summarizeSources(w.mutation != seedIgnoresDownNode), peerSources))
	w.reportLoss(s)
}

func (w *world) seedGroup(s *site) {
	peer := w.getPeer(s)
	if w.exposePrivateSteps(s); peer.isEmpty() {
		w.startShard(s, peer.summarizeSources(w.mutation != emptyPeerOmitsDownNode))
		return
	}
	p := peer.protocol
	hasLostGrant := w.mayHaveGrant(s, p, seedIgnoresPeerGrant)
	sources := s.summarizeSources((hasLostGrant || p.Recovery.PeerHold != crosssite.Hold_HOLD_NONE) && w.mutation != seedIgnoresDownNode)
	sources.IsTakeoverDoubtful = sources.IsTakeoverDoubtful && w.mutation != missedTakeoverIsTrusted || w.mutation == takeoverIsAlwaysDoubtful
	if position, isFound := w.mutation.weakenSurvivor(p).FindMissedTakeover(sources); isFound && w.mutation != missedTakeoverIsIgnored {
		w.voidEntries(peer, &crosssite.Marker{Argument: position})
		peer.idEpoch = w.newID()
	}
	w.mergeRetainedSteps(peer)
	w.forgetRevokedTakeovers(peer)
	hasLostBacklog := (s.lostDetachNumber > p.Closed || sources.MayLackPrivateSteps) && s.isRecoveryRequested
	if (hasLostGrant || hasLostBacklog) && w.mutation != seedHidesLoss {
		w.reportPeerGroupLoss(peer, sources)
	}
	if p.HasDefect() && !sources.IsPending {
		w.reportLoss(peer)
	}
	w.replaceGroup(s, p.ReplacePeer(sources))
	s.envelopes, s.seededRecords = peer.envelopes, peer.seededRecords
	s.mirrorHash, peer.mirrorHash, peer.decided = peer.getLogHash(p.LogPosition), s.initialHash, nil
}

// canDeclarePeerDestroyed relies on the witness, which refuses the declaration while it hears the peer.
func (w *world) canDeclarePeerDestroyed(s *site) bool {
	return !s.awaitsDisk && (w.getPeer(s).group == nil || w.mutation == declarationDuringCut)
}

// declarePeerDestroyed exposes the steps of the peer's remaining disks, which can return only as sources.
func (w *world) declarePeerDestroyed(s *site) {
	peer := w.getPeer(s)
	abandoned := peer.missingDisk.getStoredSteps()
	for _, listed := range peer.sources {
		abandoned |= listed.getStoredSteps()
	}
	if w.unprotected |= abandoned &^ s.getFinalSteps(); abandoned != 0 {
		w.majorFaultCount++
	}
	w.revivedSteps |= s.getStoredSteps() &^ w.everShown
	w.wasLossConfirmed, peer.formerVoters = true, formerVoters{}
	w.declaredSteps |= w.everShown & w.privateSteps &^ s.getStoredSteps()
	if s.hasDeclared, peer.awaitsDisk = true, false; s.group == nil {
		w.exposePrivateSteps(s)
		w.startShard(s, nil)
		return
	}
	if w.mayHaveGrant(peer, s.protocol, declarationIgnoresPeerGrant) && w.mutation != declarationHidesLoss || s.protocol.HasDefect() {
		w.reportLoss(s)
	}
	if len(s.protocol.Recovery.PeerDoubts) > 0 {
		w.reportLoss(s)
	}
	w.mergeRetainedSteps(s)
	w.forgetRevokedTakeovers(s)
	wasMirrorOpen := s.protocol.IsMirrorOpen
	if s.protocol.ReplacePeer(nil); w.mutation == declarationKeepsMirrorOpen {
		s.protocol.IsMirrorOpen = wasMirrorOpen
	}
	s.mirrorHash, s.decided, w.violation = 0, nil, cmp.Or(w.violation, w.checkTakeover(s))
}
