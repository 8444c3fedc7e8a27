package crosssite

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// Birth locates an envelope's Create entry.
type Birth struct {
	Origin ids.Site
	// Position is 0 for an envelope that this site does not know.
	Position uint64
}

// StepLocation locates a step in the log of the site that ordered it.
type StepLocation struct {
	Position uint64
	Site     ids.Site
	// IsBacklog is set if that site was detached when it appended the step.
	IsBacklog bool
	// IsRestored is set, with IsBacklog, if Site did not order the step but appended it from another copy.
	IsRestored bool
}

// Evidence is what the shard's leader knows beyond the replicated state.
type Evidence struct {
	// ConfirmedPosition is the highest position of any accepted confirmation.
	ConfirmedPosition uint64
	// HaveIssuedLeasesExpired covers the leases of all leaders of this group.
	HaveIssuedLeasesExpired bool
}

func (s *State) getSelf() ids.Site { return ids.Site(s.Site) }

// GetHome returns the site that orders an envelope's steps. For an unknown envelope it is the origin.
func (s *State) GetHome(birth Birth) ids.Site {
	watermark := s.PeerWatermark
	if birth.Origin == s.getSelf() {
		watermark = s.OwnWatermark
	}
	if birth.Position != 0 && birth.Position <= watermark {
		return birth.Origin.GetPeer()
	}
	return birth.Origin
}

// IsPrivate reports whether the envelope was born here after the open Detach, or has a partial grant. No takeover can include it.
func (s *State) IsPrivate(birth Birth) bool {
	return s.IsDetached && birth.Origin == s.getSelf() && birth.Position > s.GetPrivatePosition() && !slices.Contains(s.ExcludedBirths, birth.Position)
}

// CanAppendStep reports whether this site may order the next step of an existing envelope.
func (s *State) CanAppendStep(birth Birth) bool {
	return s.GetHome(birth) == s.getSelf() && (!s.IsDetached || s.HasSoloGrant || s.IsPrivate(birth))
}

// IsAtBothSites reports whether both sites have applied a step that was not voided.
func (s *State) IsAtBothSites(step StepLocation, evidence Evidence) bool {
	return step.Site != s.getSelf() || step.Position <= evidence.ConfirmedPosition
}

// IsFinal reports whether a step that was not voided may be shown to a client.
func (s *State) IsFinal(birth Birth, step StepLocation, evidence Evidence) bool {
	return s.IsAtBothSites(step, evidence) || s.IsGranted(step.Position) || (s.IsPrivate(birth) || s.isKeptCreate(birth, step)) && evidence.HaveIssuedLeasesExpired
}

// IsGranted reports whether the open grant, or one that a Resync has ended, covers position of this site's log.
func (s *State) IsGranted(position uint64) bool { return s.HasSoloGrant || position <= s.FinalPosition }

// KeepGrantedEntriesFinal precedes a Resync. The peer takes nothing over until it has mirrored that marker, and so these entries.
func (s *State) KeepGrantedEntriesFinal() {
	if s.HasSoloGrant {
		s.FinalPosition = s.LogPosition
	}
}

// IsGated reports whether a site ingests the step only while it holds all files of the envelope.
// Such a step at both sites therefore implies that those files are at both sites.
func (s *State) IsGated(step StepLocation) bool {
	return !step.IsBacklog && !s.IsSeeded(step)
}

// IsSeeded reports whether one site received the step by snapshot or by a merge, without its files.
func (s *State) IsSeeded(step StepLocation) bool {
	if step.IsRestored {
		return true
	}
	if step.Site == s.getSelf() {
		return step.Position <= s.LogFloor
	}
	return step.Position <= s.MirrorFloor
}

// CanReadWithoutPeer reports whether the peer cannot have a final step of the envelope that this
// site lacks, even with no lease. Terminal envelopes need no check at all.
func (s *State) CanReadWithoutPeer(birth Birth) bool {
	if birth.Position == 0 {
		return birth.Origin == s.getSelf()
	}
	return s.IsPrivate(birth) || s.HasSoloGrant && s.GetHome(birth) == s.getSelf()
}

// CanUseLease reports whether an unexpired lease that names the peer's detach number is valid.
func (s *State) CanUseLease(detachNumber uint64) bool { return s.Closed == detachNumber }

// NewConfirmation returns this site's current confirmation.
func (s *State) NewConfirmation() *Confirmation {
	return &Confirmation{
		MirrorPosition: s.MirrorPosition, TakeoverPosition: s.TakeoverPosition, LogPosition: s.LogPosition,
		DetachPosition: s.DetachPosition, HasPrecedence: s.canClaimPrecedence(), PeerWatermark: s.getTakeoverWatermark(), VoidsCreates: s.VoidsPeerCreates(),
		KeptPosition: s.KeptPosition, WithdrawnPositions: slices.Clone(s.WithdrawnPositions), DiscardPosition: s.DiscardPosition,
	}
}

// IsObsolete reports whether a confirmation comes from a group that re-seeding has replaced.
func (s *State) IsObsolete(confirmation *Confirmation) bool {
	return confirmation.GetLogPosition() < s.MirrorFloor
}

// CanAccept reports whether a confirmation counts. One that follows a Takeover may cover skipped
// entries, so it counts only after this site has ingested the Takeover and voided them. Likewise, a deposed
// leader may still hold a create that its group has withdrawn.
func (s *State) CanAccept(confirmation *Confirmation) bool {
	return !s.IsObsolete(confirmation) && max(confirmation.GetTakeoverPosition(), confirmation.GetDiscardPosition()) <= s.MirrorPosition &&
		confirmation.GetMirrorPosition() <= s.LogPosition
}
