package custody

import "slices"

// This file has the rules by which policies move between a cluster and a backup.

// OmitReleases returns the active placements of p, with its quota and name. Joining the result ends nothing.
func (p *Policy) OmitReleases() *Policy {
	return p.mapRestrictions(func(r *Restriction) *Restriction {
		return r.mapPlacements(func(placement *Placement) bool {
			isActive := placement.isActive()
			placement.ReleasedSequence = 0
			return isActive
		})
	})
}

// ListInactive returns the restrictions that are active in p, but not in other.
func (p *Policy) ListInactive(other *Policy) []*Restriction {
	return slices.DeleteFunc(slices.Clone(p.GetRestrictions()), func(r *Restriction) bool { return !r.IsActive() || other.findRestriction(r).IsActive() })
}

// UpdateBackup returns what a backup that has stored must hold once it has read live from the cluster. That is their
// Join, except that each active placement of live stays active, because the cluster may have lost a release.
func UpdateBackup(stored, live *Policy) *Policy {
	return Join(stored, live).mapRestrictions(func(r *Restriction) *Restriction {
		current := live.findRestriction(r)
		return r.mapPlacements(func(placement *Placement) bool {
			switch kept := current.findPlacement(placement.WriterId); {
			case kept.isActive() && !placement.isActive():
				placement.PlacedSequence, placement.ReleasedSequence = kept.PlacedSequence, kept.ReleasedSequence
			case placement.WriterId == legacyWriterID && current.GetReleasedRevision() >= placement.PlacedSequence:
				// A backup command of release 0.3 stores each placement as a legacy one.
				placement.ReleasedSequence = placement.PlacedSequence
			}
			return true
		})
	})
}
