// Package crosssite holds the rules by which two sites agree on one shard: when an entry is final,
// which site is an envelope's home, and how homes move. It performs no I/O and reads no clock.
// docs/protocol.md explains these rules.
package crosssite

import "cmp"

// reseedStride is the multiple to which re-seeding raises a lost group's position and detach number.
// No group appends that many entries, so all numbers of the lost group become obsolete.
const reseedStride = 1 << 40

func getNextFloor(number uint64) uint64 { return (number/reseedStride + 1) * reseedStride }

// CanAppendMarker reports whether the precondition of a marker holds.
func (s *State) CanAppendMarker(kind MarkerKind) bool {
	canTransfer := !s.IsDetached && !s.IsMirrorOpen && !s.IsHeld()
	switch kind {
	case MarkerKind_MARKER_KIND_DETACH:
		return !s.IsDetached
	case MarkerKind_MARKER_KIND_RESYNC:
		return s.IsDetached && s.ConfirmedPosition >= s.DetachPosition && !s.HasDoubtfulPrivateEnvelopes() && !s.MergesSkippedSteps()
	case MarkerKind_MARKER_KIND_TAKEOVER:
		return s.HasTakeoverGrant && !s.MayLackPeerSteps() && !s.MergesSkippedSteps()
	case MarkerKind_MARKER_KIND_TRANSFER_OWN:
		return canTransfer && s.OwnWatermark == 0
	case MarkerKind_MARKER_KIND_TRANSFER_BACK:
		return canTransfer && s.PeerWatermark != 0
	default:
		return false
	}
}

// AppendEntry advances this site's log and returns the new entry's position.
func (s *State) AppendEntry() uint64 {
	s.LogPosition++
	return s.LogPosition
}

// AppendMarker appends a marker whose precondition the caller has checked, and applies its effect.
func (s *State) AppendMarker(kind MarkerKind) *Marker {
	marker, position := &Marker{Kind: kind}, s.AppendEntry()
	switch kind {
	case MarkerKind_MARKER_KIND_DETACH:
		s.DetachNumber++
		s.IsDetached, s.DetachPosition, marker.Argument = true, position, s.DetachNumber
		s.HasSoloGrant, s.HasTakeoverGrant, s.HasAbandonedCreates = false, false, false
		if s.isWithdrawable(position) {
			s.KeptPosition = position
		}
	case MarkerKind_MARKER_KIND_RESYNC:
		s.IsDetached, s.PartialGrantPosition, s.ExcludedBirths, marker.Argument = false, nil, nil, s.DetachNumber
		s.HasSoloGrant, s.HasTakeoverGrant, s.IsGrantFromPeer = false, false, false
		if s.Recovery != nil {
			marker.DoubtedBirths, s.Recovery.HasRunAlone = cloneRanges(s.Recovery.OwnDoubts), false
		}
	case MarkerKind_MARKER_KIND_TAKEOVER:
		s.startSkipping()
		s.TakeoverPosition, marker.Argument, marker.Doubt = position, s.MirrorPosition, s.TakeoverDoubt
		s.PeerWatermark, s.OwnWatermark = s.MirrorPosition, 0
	case MarkerKind_MARKER_KIND_TRANSFER_OWN:
		s.OwnWatermark = position
	case MarkerKind_MARKER_KIND_TRANSFER_BACK:
		s.PeerWatermark = 0
	}
	return marker
}

// CommitGrant records the witness's grant if it is for the open Detach. The caller must have waited
// until every lease that this site issued has expired.
func (s *State) CommitGrant(detachNumber uint64, allowsTakeover bool) {
	if s.IsDetached && detachNumber == s.DetachNumber {
		s.HasSoloGrant, s.IsGrantFromPeer = true, false
		s.HasTakeoverGrant = s.HasTakeoverGrant || allowsTakeover
	}
}

// IngestEffect is the work that the ingestion of an entry leaves to the caller.
type IngestEffect struct {
	// IsSkipped means that the entry must be discarded.
	IsSkipped bool
	// IsTakeover means that the caller must void the steps of its own log after the marker's
	// argument, up to the next Detach. Withdrawable creates below KeptPosition stay.
	IsTakeover bool
	// AppendedDetach is non-nil if a Detach was appended to this site's log.
	AppendedDetach *Marker
}

// SkipsEntry reports whether the mirror discards its next entry. JudgeCreate decides for a withdrawable create.
func (s *State) SkipsEntry(marker *Marker) bool {
	return s.IsSkipping && marker.GetKind() != MarkerKind_MARKER_KIND_DETACH
}

// IngestEntry advances the mirror by one entry. marker is nil for an entry that is no marker.
func (s *State) IngestEntry(marker *Marker) (effect IngestEffect) {
	s.MirrorPosition++
	if s.SkipsEntry(marker) {
		return IngestEffect{IsSkipped: true}
	}
	switch marker.GetKind() {
	case MarkerKind_MARKER_KIND_DETACH:
		s.IsMirrorOpen = true
		s.stopSkipping()
	case MarkerKind_MARKER_KIND_RESYNC:
		s.IsMirrorOpen, s.Closed, s.PeerTakeoverDoubt = false, marker.Argument, TakeoverDoubt_TAKEOVER_DOUBT_NONE
		if len(marker.DoubtedBirths) > 0 || s.Recovery != nil {
			s.Recovery = cmp.Or(s.Recovery, &Recovery{})
			s.Recovery.PeerDoubts = cloneRanges(marker.DoubtedBirths)
		}
	case MarkerKind_MARKER_KIND_TRANSFER_OWN:
		s.PeerWatermark = s.MirrorPosition
	case MarkerKind_MARKER_KIND_TRANSFER_BACK:
		s.OwnWatermark = 0
	case MarkerKind_MARKER_KIND_TAKEOVER:
		effect.IsTakeover, s.PeerTakeoverDoubt = true, max(s.PeerTakeoverDoubt, marker.Doubt)
		if s.DetachPosition <= marker.Argument {
			effect.AppendedDetach = s.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
			if !marker.Doubt.IsPresent() {
				s.KeptPosition = 0
			}
		}
		s.settleAbandonedCreates(marker)
		s.forgetVoidedBirths(marker)
		s.OwnWatermark, s.PeerWatermark = marker.Argument, 0
	}
	return effect
}

// Reseed gives up on the peer's group, and returns the state in which its replacement starts.
func (s *State) Reseed() *State {
	s.MirrorPosition, s.Closed = getNextFloor(s.MirrorPosition), getNextFloor(s.Closed)
	s.IsMirrorOpen, s.PeerTakeoverDoubt = false, TakeoverDoubt_TAKEOVER_DOUBT_NONE
	s.stopSkipping()
	s.LogFloor, s.MirrorFloor = s.LogPosition, s.MirrorPosition
	seeded := &State{
		Site:        uint32(s.getSelf().GetPeer()),
		LogPosition: s.MirrorPosition, ConfirmedPosition: s.MirrorPosition, DetachNumber: s.Closed,
		MirrorPosition: s.LogPosition, Closed: s.DetachNumber, IsMirrorOpen: s.IsDetached,
		OwnWatermark: s.PeerWatermark, PeerWatermark: s.OwnWatermark,
		LogFloor: s.MirrorFloor, MirrorFloor: s.LogFloor,
	}
	if s.IsDetached {
		seeded.Closed--
	}
	return seeded
}
