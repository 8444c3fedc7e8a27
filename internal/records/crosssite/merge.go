package crosssite

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
)

// RestoredBirthPosition is the birth of an envelope that is restored from another copy. Every nonzero watermark
// covers it, so that one site at a time is the home of an envelope that neither knows yet.
const RestoredBirthPosition = 1

// IsCoveredByPartialLease is false for an envelope that is unknown or restored, since the peer may still be merging it.
func (b Birth) IsCoveredByPartialLease() bool { return b.Position > RestoredBirthPosition }

// MayPeerRestore reports whether origin is this site, and the peer is the home of its restored envelopes. The peer
// can then show one that this site lacks, unless this site holds its lease.
func (s *State) MayPeerRestore(origin ids.Site) bool {
	return origin == s.getSelf() && s.GetHome(Birth{origin, RestoredBirthPosition}) != origin
}

// RecordMergedEntries follows the entries that a merge has appended. isOrdinary means that they are uploads, or steps of an envelope that was
// known or has this origin. Under an open Detach those equal any other backlog, without which the peer answers for none of them.
func (s *State) RecordMergedEntries(isOrdinary bool) {
	if s.Recovery != nil && (!isOrdinary || !s.IsDetached) {
		s.Recovery.MergedPosition = new(s.LogPosition)
	}
}

// StartMergeTracking follows a cold start at cluster version 6.
func (s *State) StartMergeTracking() {
	s.Recovery.MergedPosition = cmp.Or(s.Recovery.MergedPosition, new(uint64))
}

// GetHoldEndPosition returns the position that the mirror must reach to end the hold for peer, which has finished its merge.
func (s *State) GetHoldEndPosition(peer *State) uint64 {
	if peer.Recovery == nil || peer.Recovery.MergedPosition == nil || s.Recovery.PeerHold == Hold_HOLD_ALL {
		return peer.LogPosition
	}
	return *peer.Recovery.MergedPosition
}

// HasUnservedDetach reports whether the group appended its Detach while unconfirmed, and has since found a defect.
// It has shown none of the creates that this Detach keeps, and its newer disks may have voided them.
func (s *State) HasUnservedDetach() bool {
	return s.HasDefect() && s.Recovery.Trust == Trust_TRUST_UNCONFIRMED && s.DetachNumber > s.Recovery.RestartDetachNumber
}

// IsKeptByUnservedDetach reports whether only such a Detach makes create final.
func (s *State) IsKeptByUnservedDetach(create StepLocation) bool {
	return s.HasUnservedDetach() && create.Site == s.getSelf() && !create.IsBacklog && create.Position > s.ConfirmedPosition
}

// WasFinal reports whether this state alone shows that a step that it holds may have been acknowledged.
// A backlog step was granted or private, also if its site has attached since.
func (s *State) WasFinal(birth Birth, step StepLocation) bool {
	return step.IsBacklog || s.IsFinal(birth, step, Evidence{ConfirmedPosition: s.ConfirmedPosition, HaveIssuedLeasesExpired: true})
}

// HasWithdrawn reports whether this site has withdrawn create. It is false again once the peer has confirmed that position.
func (s *State) HasWithdrawn(create StepLocation) bool {
	return create.Site == s.getSelf() && slices.Contains(s.WithdrawnPositions, create.Position)
}

// IsWithdrawalCommitted reports whether this state proves the withdrawal of the create at position, even if its last
// commands were never committed. Only a committed Detach gets a grant, and no create before a Detach is withdrawn after it.
func (s *State) IsWithdrawalCommitted(position uint64) bool {
	return s.GetHasSoloGrant() && position < s.DetachPosition && slices.Contains(s.WithdrawnPositions, position)
}

// IsMirroredOrVoided reports whether a confirmation or a Takeover has decided on this site's create, which this state
// then shows as final in both cases.
func (s *State) IsMirroredOrVoided(create StepLocation) bool {
	precedesTakeover := s.KeptPosition == 0 && s.isKeptCreate(Birth{create.Site, create.Position}, create)
	return create.Site == s.getSelf() && !create.IsBacklog && (create.Position <= s.ConfirmedPosition || precedesTakeover)
}

// HasReached reports whether this site's log or its mirror includes the position of step.
func (s *State) HasReached(step StepLocation) bool {
	if step.Site == s.getSelf() {
		return step.Position <= s.LogPosition
	}
	return step.Position <= s.MirrorPosition
}

// MayAwaitPeerBacklog reports whether the peer's current group may hold creates that it will ship late.
func (s *State) MayAwaitPeerBacklog() bool {
	return (s.IsSkipping || s.IsMirrorOpen) && !s.Recovery.GetIsPeerDestroyed()
}

// MayAwaitNewerDisk reports whether a missing voter may have later steps of a known envelope. A step that an
// older replica never committed would take the version of one of them.
func (s *State) MayAwaitNewerDisk(birth Birth) bool {
	r := s.Recovery
	return r.GetTrust() == Trust_TRUST_PARTIAL && birth.Origin == s.getSelf() && r.PrivatePosition < birth.Position && birth.Position <= r.RestartPosition
}

// MayFormerVoterExtend reports whether a former voter may have later steps of an unknown envelope of origin that is private in a
// quarantined replica. required is what the former voters need. No merge then restores the envelope, since both sites would serve it.
func (s *State) MayFormerVoterExtend(origin ids.Site, required failover.OperatorConfirmation) bool {
	return origin == s.getSelf() && s.Recovery.GetTrust() == Trust_TRUST_PARTIAL && required != failover.ConfirmsNothing
}

// AreOfSameGroup reports whether no re-seeding lies between two positions of one site's log.
func AreOfSameGroup(position, otherPosition uint64) bool {
	return CompareGroups(position, otherPosition) == 0
}

// GetGroupNumber takes a position of a site's log. The result rises with each re-seeding.
func GetGroupNumber(position uint64) uint64 { return getNextFloor(position) / getNextFloor(0) }

// CompareGroups takes two positions of one site's log, and is positive if position belongs to the later group.
func CompareGroups(position, otherPosition uint64) int {
	return cmp.Compare(getNextFloor(position), getNextFloor(otherPosition))
}

// EndCrossedTakeovers follows the ingestion of Takeover(position). If the peer appended it without having seen
// this site's, which takes a witness on an old disk, each site would wait for the other. Both send all envelopes to their origins.
func (s *State) EndCrossedTakeovers(position uint64) {
	if s.TakeoverPosition > position {
		s.OwnWatermark, s.PeerWatermark = 0, 0
	}
}

// FindMissedTakeover returns the argument of a Takeover that the peer's lost group never shipped. The steps that
// it voided would become final by the re-seeding, and fork the envelopes on which that group went on.
// A doubtful Takeover voids nothing: its group may have confirmed the steps and then forgotten them.
// Nor does any in a fully held state, which may be an old copy with other entries at those positions.
func (s *State) FindMissedTakeover(peerSources *Sources) (position uint64, isFound bool) {
	position = peerSources.GetTakeoverArgument()
	return position, peerSources.GetTakeoverPosition() > s.MirrorPosition && AreOfSameGroup(peerSources.TakeoverPosition, s.MirrorPosition) &&
		position >= max(s.ConfirmedPosition, s.LogFloor) && !peerSources.IsTakeoverDoubtful && !s.IsFullyHeld()
}
