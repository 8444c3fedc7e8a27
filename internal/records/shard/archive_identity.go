package shard

// This file keeps the identity of each site's archive at the other site, because a wiped site forgets it.

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/clusterversion"
)

// ArchiveIdentity names one copy of an archive. ID is 0 for none. The other fields are those of ArchiveGeneration.
type ArchiveIdentity struct {
	ID           uint64
	Generation   int64
	IsConfigured bool
}

func newArchiveIdentity(id uint64, generation *ArchiveGeneration) ArchiveIdentity {
	return ArchiveIdentity{id, generation.GetNumber(), generation.GetIsConfigured()}
}

// EncodeGeneration returns nil for generation 0, which is the only one below cluster version 6.
func (a ArchiveIdentity) EncodeGeneration() *ArchiveGeneration {
	if a.Generation == 0 {
		return nil
	}
	return &ArchiveGeneration{Number: a.Generation, IsConfigured: a.IsConfigured}
}

// IsOutdatedCopyOf reports whether a is a location from which the archive other has been moved.
func (a ArchiveIdentity) IsOutdatedCopyOf(other ArchiveIdentity) bool {
	return a.ID == other.ID && a.Generation < other.Generation
}

// GetAdoptedArchive accepts a nil h, as the two functions below do.
func (h *Header) GetAdoptedArchive() ArchiveIdentity {
	return newArchiveIdentity(h.GetArchive().GetArchiveId(), h.GetArchive().GetGeneration())
}

// GetFormerArchive returns the archive that the site had before this group was seeded.
func (h *Header) GetFormerArchive() ArchiveIdentity {
	return newArchiveIdentity(h.GetFormerArchiveId(), h.GetFormerArchiveGeneration())
}

// FindAwaitedArchiveID returns an archive that the site must attach in place of attached, or 0.
func (h *Header) FindAwaitedArchiveID(attached ArchiveIdentity) uint64 {
	former, adopted := h.GetFormerArchive(), h.GetAdoptedArchive()
	// Without a generation, only an operator knows whether the archive has left the configured location.
	isUnproven := former.Generation == 0 && attached.IsConfigured
	switch {
	case former.ID != 0 && (former.ID != attached.ID || attached.IsOutdatedCopyOf(former) || isUnproven):
		return former.ID
	case attached.ID == 0 || attached.IsOutdatedCopyOf(adopted):
		return adopted.ID // The site map is from old disks.
	}
	return 0
}

// getReportedArchive returns the archive that a group which replaces this one must look for.
func (h *Header) getReportedArchive() ArchiveIdentity {
	return cmp.Or(h.GetFormerArchive(), h.GetAdoptedArchive())
}

// hasForgottenArchive reports whether the group is from before the site attached remembered, or moved it.
func (h *Header) hasForgottenArchive(remembered ArchiveIdentity) bool {
	own := h.getReportedArchive()
	return remembered.ID != 0 && (own.ID == 0 || own.IsOutdatedCopyOf(remembered))
}

// isNewPeerArchive is false for an outdated copy, which a peer on old disks reports.
func (h *Header) isNewPeerArchive(reported ArchiveIdentity) bool {
	known := newArchiveIdentity(h.PeerArchiveId, h.PeerArchiveGeneration)
	return reported.ID != 0 && reported != known && !reported.IsOutdatedCopyOf(known)
}

// HasMissedMove reports whether the group remembers an earlier location of the archive of peer. Either may be nil.
func (h *Header) HasMissedMove(peer *Header) bool {
	return newArchiveIdentity(h.GetPeerArchiveId(), h.GetPeerArchiveGeneration()).IsOutdatedCopyOf(peer.getReportedArchive())
}

// releaseFormerArchive ends the wait for the former archive once nothing is owed, and the group has adopted that or another one.
// A group without Header.FormerArchiveGeneration, as below cluster version 6, needs no adoption.
func (h *Header) releaseFormerArchive() {
	hasArchive := h.Archive != nil && !h.GetAdoptedArchive().IsOutdatedCopyOf(h.GetFormerArchive())
	if h.Owed.GetRecordCount() == 0 && (hasArchive || h.FormerArchiveGeneration == nil) {
		h.FormerArchiveId, h.FormerArchiveGeneration = 0, nil
	}
}

// applyArchiveIdentities applies the fields of change that need no adopted archive, and the adoption.
func (m *machine) applyArchiveIdentities(change *ArchiveChange) {
	header, hasGenerations := m.header, m.isVersionActive(clusterversion.CorrectedRules)
	if change.ConfirmsArchiveLoss {
		header.FormerArchiveId, header.FormerArchiveGeneration = 0, nil
	}
	if change.PeerArchiveId != 0 {
		header.PeerArchiveId = change.PeerArchiveId
	}
	if change.IsAdoption && change.ArchiveId != header.Archive.GetArchiveId() {
		if header.Archive == nil {
			header.Archive = &ArchiveState{TimeUnixMicro: m.commandTimeUnixMicro}
		}
		state := header.Archive
		state.ArchiveId, state.BackfillCursor, state.Audit, state.Scrub = change.ArchiveId, []byte{}, nil, nil
		state.Generation, state.IsFirstBackfill = nil, hasGenerations && state.LocatorCount == 0
	}
	if !hasGenerations {
		return
	}
	if change.PeerArchiveId != 0 {
		header.PeerArchiveGeneration = newArchiveIdentity(change.PeerArchiveId, change.PeerArchiveGeneration).EncodeGeneration()
	}
	if former := newArchiveIdentity(change.FormerArchiveId, change.FormerArchiveGeneration); header.hasForgottenArchive(former) {
		header.FormerArchiveId, header.FormerArchiveGeneration = former.ID, cmp.Or(former.EncodeGeneration(), &ArchiveGeneration{})
	}
	if adopted := newArchiveIdentity(change.ArchiveId, change.Generation); change.IsAdoption && header.Archive != nil && !adopted.IsOutdatedCopyOf(header.GetAdoptedArchive()) {
		header.Archive.Generation = adopted.EncodeGeneration()
		header.releaseFormerArchive()
	}
}

// recordArchiveIdentities commits the peer's archive, and this site's own if only the peer remembers it.
func (l *leader) recordArchiveIdentities() {
	report, header := l.peer.report, l.machine.header
	hasGenerations := l.machine.isVersionActive(clusterversion.CorrectedRules)
	reported := ArchiveIdentity{ID: report.GetArchiveId()}
	if hasGenerations {
		reported = newArchiveIdentity(reported.ID, report.GetArchiveGeneration())
	}
	remembered := newArchiveIdentity(report.GetPeerArchiveId(), report.GetPeerArchiveGeneration())
	if own := header.getReportedArchive(); hasGenerations && own.ID != 0 && own != remembered {
		l.lease.lastUseTime = l.now // An idle shard sends no report.
	}
	var change *ArchiveChange
	switch {
	case header.isNewPeerArchive(reported) && l.machine.isVersionActive(clusterversion.ExtendedRules):
		change = &ArchiveChange{PeerArchiveId: reported.ID, PeerArchiveGeneration: reported.EncodeGeneration()}
	// The last report of a destroyed peer must not undo `serafin archive confirm-loss`.
	case hasGenerations && header.hasForgottenArchive(remembered) && !l.peer.isAbsent && !l.peer.isOutOfService():
		change = &ArchiveChange{FormerArchiveId: remembered.ID, FormerArchiveGeneration: remembered.EncodeGeneration()}
	default:
		return
	}
	if !slices.ContainsFunc(l.proposer.inFlight, func(each proposal) bool {
		return each.command.ArchiveChange.GetPeerArchiveId() != 0 || each.command.ArchiveChange.GetFormerArchiveId() != 0
	}) {
		l.proposer.proposeCommand(&Command{ArchiveChange: change})
	}
}

// MayHaveVoidLocators reports whether locators of an archive other than attachedID may not be marked as damaged yet. s may be nil.
func (s *ArchiveState) MayHaveVoidLocators(attachedID uint64) bool {
	return s.GetLocatorCount() > 0 && (s.ArchiveId != attachedID || s.BackfillCursor != nil && !s.IsFirstBackfill)
}
