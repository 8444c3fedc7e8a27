package crosssite

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"serafin.example/store/internal/base/ids"
)

// ApplyRecoveryChange returns the Detach that it has appended, or nil. It retains no part of change.
func (s *State) ApplyRecoveryChange(change *RecoveryChange) *Marker {
	if change.MirrorFloor != s.MirrorFloor {
		return nil
	}
	s.Recovery = cmp.Or(s.Recovery, &Recovery{})
	r := s.Recovery
	copyIfPresent(&r.RestartEpoch, change.RestartEpoch)
	copyIfPresent(&r.PeerRunId, change.PeerRunId)
	copyIfPresent(&r.PeerRestartEpoch, change.PeerRestartEpoch)
	copyIfPresent(&r.Trust, change.Trust)
	r.AwaitsMissingVoter = r.AwaitsMissingVoter && r.Trust != Trust_TRUST_CONFIRMED
	if change.OwnHold != nil {
		r.OwnHold, r.SourceNodes = *change.OwnHold, slices.Clone(change.SourceNodes)
	}
	if change.RunId != 0 {
		s.startRun(change.RunId)
	}
	if change.IsCompared {
		r.UncomparedPosition, r.CompleteMirrorPosition = nil, change.PeerLogPosition
	}
	if change.MayLackCommits && r.Trust == Trust_TRUST_UNCONFIRMED {
		r.UnprovenRunId = r.RunId
	}
	r.IsLossPossible = r.IsLossPossible || change.IsLossPossible
	copyIfPresent(&r.IsLossUnreported, change.IsLossUnreported)
	r.WitnessQueryNumber = max(r.WitnessQueryNumber, change.WitnessQueryNumber)
	r.HasRunAlone = r.HasRunAlone || change.IsPeerGone && s.IsDetached
	r.WasHalted = r.WasHalted || change.Defect == Defect_DEFECT_HALT
	if change.Defect > r.Defect {
		r.Defect, r.DefectReason = change.Defect, strings.Clone(change.DefectReason)
	}
	if change.PeerHold != nil {
		s.setPeerHold(*change.PeerHold)
	}
	if r.OwnDoubts = addDoubts(r.OwnDoubts, change.AddedDoubts); change.EndsDoubts {
		return s.endOwnDoubts()
	}
	if len(change.GrantedNumbers) == 2 {
		return s.adoptGrantedNumbers([2]uint64(change.GrantedNumbers))
	}
	return nil
}

func copyIfPresent[T any](target, source *T) {
	if source != nil {
		*target = *source
	}
}

// startRun keeps the doubts of earlier runs that were never resolved.
func (s *State) startRun(runID uint64) {
	r := s.Recovery
	r.AwaitsMissingVoter = s.AwaitsVoters()
	switch {
	case s.HasDoubtfulPrivateEnvelopes():
	case s.IsDetached:
		r.PrivatePosition = s.GetPrivatePosition()
	default:
		r.PrivatePosition = s.LogPosition
	}
	if r.Trust != Trust_TRUST_UNCONFIRMED {
		r.RestartDetachNumber = s.DetachNumber
	}
	r.IsLossPossible, r.IsLossUnreported = s.getMirrorDoubt().IsLossPossible(), s.MayHaveShownUnmirroredSteps()
	r.CompleteMirrorPosition, r.HadRunAloneAtRestart = math.MaxUint64, r.HasRunAlone
	r.UncomparedPosition = cmp.Or(r.UncomparedPosition, new(s.LogPosition))
	r.RunId, r.Trust, r.RestartPosition = runID, Trust_TRUST_UNCONFIRMED, s.LogPosition
}

// setPeerHold spares the envelopes that are homed here only under the witness's grant, which excludes a takeover by the peer.
func (s *State) setPeerHold(hold Hold) {
	r := s.Recovery
	switch {
	case hold == Hold_HOLD_NONE:
		r.PeerHold, r.PeerHoldPosition = hold, 0
	case !s.HasWitnessGrant():
		r.PeerHold, r.PeerHoldPosition = max(hold, r.PeerHold, Hold_HOLD_OLD), s.LogPosition
	default:
		r.PeerHold = max(hold, r.PeerHold)
	}
}

// NeedsGrantedNumbers reports whether a RecoveryChange with the witness's numbers would have an effect.
func (s *State) NeedsGrantedNumbers(granted [2]uint64) bool {
	return granted[s.getSelf()] > s.DetachNumber || s.Recovery.GetIsPeerDestroyed() && granted[s.getSelf().GetPeer()] > s.Closed
}

// adoptGrantedNumbers closes the grants that a group has forgotten. They would block every later handoff.
func (s *State) adoptGrantedNumbers(granted [2]uint64) *Marker {
	if number := granted[s.getSelf().GetPeer()]; s.Recovery.IsPeerDestroyed && number > s.Closed {
		s.Closed = getNextFloor(number)
	}
	if granted[s.getSelf()] <= s.DetachNumber {
		return nil
	}
	// The next Resync carries the number to the peer.
	s.DetachNumber = granted[s.getSelf()]
	if s.IsDetached {
		return nil
	}
	return s.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
}

// AddReplica counts a quarantined replica. state is nil if it is unreadable.
func (s *Sources) AddReplica(state *State) {
	s.IsPending, s.IsPeerDestroyed = true, s.IsPeerDestroyed || state.GetRecovery().GetIsPeerDestroyed()
	s.HasDefect = s.HasDefect || state.HasDefect()
	s.MayLackPrivateSteps = s.MayLackPrivateSteps || state.HasDefect() && state.mayHaveHadPrivateEnvelopes()
	s.HasOwnDoubts = s.HasOwnDoubts || len(state.GetRecovery().GetOwnDoubts()) > 0
	s.HasPeerDoubts = s.HasPeerDoubts || len(state.GetRecovery().GetPeerDoubts()) > 0
	// A group whose defect was found while it was unconfirmed has asked for no grant on its old disks.
	hasServedWithDefect := state.HasDefect() && (state.Recovery.WasHalted || state.Recovery.Trust != Trust_TRUST_UNCONFIRMED)
	s.IsTakeoverDoubtful = s.IsTakeoverDoubtful || hasServedWithDefect || state.GetTakeoverDoubt().IsLossPossible()
	if state.GetTakeoverPosition() > s.TakeoverPosition {
		s.TakeoverPosition, s.TakeoverArgument = state.TakeoverPosition, state.PeerWatermark
	}
	s.MaxNumber = max(s.MaxNumber, state.GetLogPosition(), state.GetMirrorPosition(), state.GetDetachNumber(), state.GetClosed())
}

// AddNode counts a node that has, or may have, an unmerged replica.
func (s *Sources) AddNode(node ids.NodeID) {
	s.IsPending = true
	if index, isFound := slices.BinarySearch(s.Nodes, uint32(node)); !isFound {
		s.Nodes = slices.Insert(s.Nodes, index, uint32(node))
	}
}

func (s *Sources) chooseHold(hold Hold) Hold {
	if !s.GetIsPending() {
		return Hold_HOLD_NONE
	}
	return hold
}

// ReplacePeer is Reseed for a peer site that has peerSources, or that is declared destroyed if peerSources is nil.
func (s *State) ReplacePeer(peerSources *Sources) *State {
	s.Recovery = cmp.Or(s.Recovery, &Recovery{})
	r, hold, maxNumber := s.Recovery, Hold_HOLD_PEER_HOMES, peerSources.GetMaxNumber()
	if s.IsUnconfirmed() || r.PeerHold == Hold_HOLD_ALL {
		// Event ids and feed cursors may name the positions that this log has forgotten.
		hold, s.LogPosition = Hold_HOLD_ALL, getNextFloor(max(s.LogPosition, maxNumber))
	}
	s.setPeerHold(peerSources.chooseHold(hold))
	r.PeerRunId, r.PeerRestartEpoch, r.UncomparedPosition, r.Defect, r.DefectReason = 0, 0, nil, Defect_DEFECT_NONE, ""
	r.IsPeerDestroyed, r.CompleteMirrorPosition = peerSources == nil, 0
	s.MirrorPosition, s.Closed = max(s.MirrorPosition, maxNumber), max(s.Closed, maxNumber)
	seeded := s.Reseed()
	seeded.Recovery = &Recovery{
		PeerRunId: r.RunId, OwnHold: peerSources.chooseHold(Hold_HOLD_ALL), SourceNodes: slices.Clone(peerSources.GetNodes()),
		// No witness asks the new group again, so it keeps the promise of the lost one.
		WitnessQueryNumber: r.WitnessQueryNumber,
	}
	if r.IsPeerDestroyed {
		r.PeerDoubts = nil
	}
	seeded.Recovery.OwnDoubts, seeded.Recovery.PeerDoubts = cloneRanges(r.PeerDoubts), cloneRanges(r.OwnDoubts)
	if r.OwnHold != Hold_HOLD_NONE {
		// The replaced group no longer covers this site's quarantined replicas.
		r.OwnHold, seeded.Recovery.PeerHold = Hold_HOLD_ALL, Hold_HOLD_ALL
	}
	return seeded
}

// NewRebuiltState returns the state of a shard that has no live copy at either site. peerSources is nil if
// the peer is declared destroyed.
func NewRebuiltState(site ids.Site, ownSources, peerSources *Sources) *State {
	floor := getNextFloor(max(ownSources.GetMaxNumber(), peerSources.GetMaxNumber(), reseedStride))
	return &State{
		Site: uint32(site), LogPosition: floor, ConfirmedPosition: floor, LogFloor: floor, DetachNumber: floor,
		MirrorPosition: floor, MirrorFloor: floor, Closed: floor,
		Recovery: &Recovery{
			OwnHold: ownSources.chooseHold(Hold_HOLD_ALL), SourceNodes: slices.Clone(ownSources.GetNodes()),
			PeerHold: peerSources.chooseHold(Hold_HOLD_ALL), IsPeerDestroyed: peerSources == nil,
			OwnDoubts: inheritDoubts(ownSources, peerSources), PeerDoubts: inheritDoubts(peerSources, ownSources),
		},
	}
}

// HasMirroredEntries reports whether the sender has ingested an entry of its peer's latest group.
func (c *Confirmation) HasMirroredEntries() bool { return c.GetMirrorPosition()%reseedStride != 0 }

// IsFirstGroup reports whether no other group has held this site's side of the shard.
func (s *State) IsFirstGroup() bool {
	return s.LogFloor == 0 && s.MirrorFloor == 0 || s.getSelf() == ids.SiteB && s.LogFloor == reseedStride
}
