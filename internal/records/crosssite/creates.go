package crosssite

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// A withdrawable create takes effect at both sites unless its origin voids it. Since the origin alone
// decides, it can acknowledge the create without the witness once it has detached, and it can give the
// create up for one of the peer that has the same key (journal/simultaneous-creates.md).

// tieBreakWinner is the site whose create remains if both sites append one with the same key.
const tieBreakWinner = ids.SiteA

// CreateVerdict says how the mirror treats a withdrawable create of the peer.
type CreateVerdict uint8

const (
	// CreateUndecided means that the mirror must not advance until the peer has sent a later confirmation.
	CreateUndecided CreateVerdict = iota
	// CreateKept means that the peer will never void the create. It applies even while the mirror is skipping.
	CreateKept
	// CreateVoided means that the peer has voided the create.
	CreateVoided
)

// EnableWithdrawal makes the create at the end of the log, and all later ones, withdrawable.
func (s *State) EnableWithdrawal() {
	if s.FirstWithdrawablePosition == 0 {
		s.FirstWithdrawablePosition = s.LogPosition
	}
}

func (s *State) isWithdrawable(position uint64) bool {
	return s.FirstWithdrawablePosition != 0 && position >= s.FirstWithdrawablePosition
}

// isKeptCreate reports whether step is a create that this site can no longer void.
func (s *State) isKeptCreate(birth Birth, step StepLocation) bool {
	return birth == Birth{s.getSelf(), step.Position} && s.isWithdrawable(step.Position) && step.Position < s.DetachPosition && !s.HasAbandonedCreates
}

// AbandonCreates follows a Detach. The unconfirmed creates before it then need a grant, and a Takeover voids them.
func (s *State) AbandonCreates() { s.KeptPosition, s.HasAbandonedCreates = 0, true }

// settleAbandonedCreates keeps them despite takeover if they may have been acknowledged.
func (s *State) settleAbandonedCreates(takeover *Marker) {
	if s.HasAbandonedCreates && s.isWithdrawable(s.DetachPosition) && (takeover.Doubt.IsPresent() || s.HasSoloGrant) {
		s.KeptPosition = s.DetachPosition
	}
	s.HasAbandonedCreates = false
}

// VoidsPeerCreates reports whether a Takeover under the open Detach voids the creates that the peer has not kept.
func (s *State) VoidsPeerCreates() bool {
	return s.IsSkipping && s.IsDetached && s.TakeoverPosition > s.DetachPosition && !s.MergesSkippedSteps()
}

// WillVoidCreate reports whether this site has abandoned create, and will void it when it ingests the Takeover that
// peer reports. peer may be nil. The create cannot become final before that, unless the peer's group is replaced.
func (s *State) WillVoidCreate(create StepLocation, peer *Confirmation) bool {
	isAbandoned := s.IsDetached && s.HasAbandonedCreates && !s.HasSoloGrant && !s.IsRecovering() &&
		create.Site == s.getSelf() && !create.IsBacklog && s.isWithdrawable(create.Position) && create.Position > s.ConfirmedPosition
	return isAbandoned && peer.GetVoidsCreates() && !s.IsObsolete(peer) && peer.TakeoverPosition > s.MirrorPosition && create.Position > peer.MirrorPosition
}

// GetFailoverPosition returns the position of this site's latest Detach or Takeover. A decision that a
// create key is free holds only while it is unchanged.
func (s *State) GetFailoverPosition() uint64 { return max(s.DetachPosition, s.TakeoverPosition) }

// WinsTieBreak reports whether the peer withdraws its create when both sites have appended one with the same key.
func (s *State) WinsTieBreak() bool { return s.getSelf() == tieBreakWinner }

// CanWithdraw reports whether a create loses against a withdrawable create of the peer with the same key.
func (s *State) CanWithdraw(create StepLocation) bool {
	return !s.WinsTieBreak() && s.isTentativeCreate(create)
}

func (s *State) isTentativeCreate(create StepLocation) bool {
	return create.Site == s.getSelf() && !create.IsBacklog && s.isWithdrawable(create.Position) &&
		create.Position > max(s.DetachPosition, s.ConfirmedPosition)
}

// HasCreatePrecedence reports whether the peer must withdraw a tentative create for the one that this site appends now.
// The peer may have appended it under a lease that had expired while its clocks were stopped.
func (s *State) HasCreatePrecedence() bool { return s.IsDetached && s.canClaimPrecedence() }

// canClaimPrecedence is false while the mirror may have confirmed a create of the peer and forgotten it.
func (s *State) canClaimPrecedence() bool {
	return !s.IsRecovering() && !s.getMirrorDoubt().IsPresent()
}

// LosesAgainstMirrored reports whether create must be withdrawn for the withdrawable create with the same key that
// was just mirrored. A Detach of the peer gives that one precedence.
func (s *State) LosesAgainstMirrored(create StepLocation, peer *Confirmation) bool {
	return s.CanWithdraw(create) ||
		peer.GetHasPrecedence() && s.MirrorPosition < peer.DetachPosition && peer.MirrorPosition < create.Position && s.CanYieldToPrecedence(create)
}

// CanYieldToPrecedence is CanWithdraw, at either site, against a create with precedence. After a cold start the
// group may have forgotten a Detach that made its earlier creates final.
func (s *State) CanYieldToPrecedence(create StepLocation) bool {
	return s.isTentativeCreate(create) && create.Position > s.Recovery.GetRestartPosition()
}

// MayCauseWithdrawal reports whether the peer may withdraw its create with the same key when it ingests create.
func (s *State) MayCauseWithdrawal(create StepLocation) bool {
	return create.Site == s.getSelf() && !create.IsRestored && (create.IsBacklog || create.Position < s.DetachPosition || s.WinsTieBreak())
}

// WithdrawCreate records that the caller voids the create at position.
func (s *State) WithdrawCreate(position uint64) {
	index, _ := slices.BinarySearch(s.WithdrawnPositions, position)
	s.WithdrawnPositions = slices.Insert(s.WithdrawnPositions, index, position)
}

// CommitConfirmation raises ConfirmedPosition to position, and forgets the withdrawals that the peer has passed.
func (s *State) CommitConfirmation(position uint64) {
	passedCount, _ := slices.BinarySearch(s.WithdrawnPositions, position+1)
	s.ConfirmedPosition, s.WithdrawnPositions = position, s.WithdrawnPositions[passedCount:]
}

// JudgeCreate returns the verdict on a withdrawable create that is the next entry of the mirror. peer is any
// confirmation of the peer's current group, or nil. conflictPosition locates this site's create with the same
// key if that can make the peer withdraw, and is 0 otherwise.
func (s *State) JudgeCreate(peer *Confirmation, conflictPosition uint64) CreateVerdict {
	position := s.MirrorPosition + 1
	_, isWithdrawn := slices.BinarySearch(peer.GetWithdrawnPositions(), position)
	// A peer that has detached or taken over since withdraws nothing. Its mirror may be waiting for this one.
	mayWithdraw := peer.GetMirrorPosition() < conflictPosition && max(peer.GetDetachPosition(), peer.GetTakeoverPosition()) < position
	switch {
	case isWithdrawn:
		return CreateVoided
	case position < peer.GetKeptPosition():
		return CreateKept
	case s.IsSkipping && peer.GetMirrorPosition() >= s.TakeoverPosition:
		return CreateVoided
	case s.IsSkipping || mayWithdraw:
		return CreateUndecided
	default:
		return CreateKept
	}
}

// RecordVerdict takes a result of JudgeCreate and its confirmation, so that a peer that lacks the decision is detected.
func (s *State) RecordVerdict(verdict CreateVerdict, peer *Confirmation) {
	s.PeerKeptPosition = max(s.PeerKeptPosition, peer.GetKeptPosition())
	if verdict == CreateKept {
		s.PeerKeptPosition = max(s.PeerKeptPosition, peer.GetDetachPosition())
	}
	if verdict == CreateVoided {
		s.RecordWithdrawal(peer)
	}
}

// RecordWithdrawal takes the confirmation by which this site has recorded a create of the peer as voided.
func (s *State) RecordWithdrawal(peer *Confirmation) {
	s.DiscardPosition = max(s.DiscardPosition, peer.GetMirrorPosition())
}

// SkipsAllEntries reports whether the mirror keeps no step before the peer's next Detach.
func (s *State) SkipsAllEntries(peer *Confirmation) bool {
	return s.IsSkipping && !s.MergesSkippedSteps() && peer.GetKeptPosition() <= s.MirrorPosition
}
