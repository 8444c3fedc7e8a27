package custody

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// This file has the rules for the policies of cluster version 5, which identifies a placement only by its revision.

// maxLegacyReleasedCount bounds the released restrictions of a policy below cluster version 6.
const maxLegacyReleasedCount = 256

// HasPlacements reports whether p needs cluster version 6.
func (p *Policy) HasPlacements() bool {
	return p.GetRetentionStartUnixMicro() != 0 || slices.ContainsFunc(p.GetRestrictions(), func(r *Restriction) bool { return len(r.Placements) > 0 })
}

// ConvertToLegacy returns p as a program of cluster version 5 reads it.
func (p *Policy) ConvertToLegacy() *Policy {
	legacy := p.mapRestrictions(func(r *Restriction) *Restriction {
		r = proto.CloneOf(r)
		r.Placements = nil
		return r
	})
	legacy.RetentionStartUnixMicro = 0
	return legacy
}

// JoinLegacy is the Join of the replicas below cluster version 6. It forgets all but the releases of the latest placements.
func JoinLegacy(stored, change *Policy) *Policy {
	p := Join(stored.ConvertToLegacy(), change.ConvertToLegacy())
	released := slices.DeleteFunc(slices.Clone(p.Restrictions), (*Restriction).IsActive)
	if len(released) > maxLegacyReleasedCount {
		slices.SortStableFunc(released, func(a, b *Restriction) int { return cmp.Compare(b.ReleasedRevision, a.ReleasedRevision) })
		p.Restrictions = slices.DeleteFunc(p.Restrictions, func(r *Restriction) bool { return slices.Contains(released[maxLegacyReleasedCount:], r) })
	}
	return p
}

// isOutrankedBy reports whether other is the release of a legacy placement with a higher revision than the active one p.
// Nothing shows whether that release followed p, if the two come from different histories. Either may be nil.
func (p *Placement) isOutrankedBy(other *Placement) bool {
	return p.isActive() && !other.isActive() && other.GetReleasedSequence() > p.PlacedSequence
}

// OmitUnprovenReleases returns p, which is a copy from another disk, without the releases that would end a placement
// of live by the order of the clocks alone.
func (p *Policy) OmitUnprovenReleases(live *Policy) *Policy {
	return p.mapRestrictions(func(r *Restriction) *Restriction {
		return r.mapPlacements(func(placement *Placement) bool {
			return placement.WriterId != legacyWriterID || !live.findRestriction(r).findPlacement(legacyWriterID).isOutrankedBy(placement)
		})
	})
}

// ReassignOutrankedPlacements returns the legacy placements of p that unrelated releases in target would end, as
// placements of writerID. p comes from another cluster than target.
func (p *Policy) ReassignOutrankedPlacements(target *Policy, writerID uint64) *Policy {
	return p.mapRestrictions(func(r *Restriction) *Restriction {
		return r.mapPlacements(func(placement *Placement) bool {
			isOutranked := placement.WriterId == legacyWriterID && placement.isOutrankedBy(target.findRestriction(r).findPlacement(legacyWriterID))
			placement.WriterId = writerID | 1
			return isOutranked
		})
	})
}
