package custody

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/problem"
)

// legacyWriterID stands for all placements from before cluster version 6. Their sequence number is their revision.
const legacyWriterID = 0

// PlacementSource numbers the placements of one process. It is safe for concurrent use.
type PlacementSource struct {
	writerID     uint64
	lastSequence atomic.Int64
}

// NewPlacementSource returns a source with a random writer id.
func NewPlacementSource() *PlacementSource { return &PlacementSource{writerID: rand.Uint64() | 1} }

// NewPlacement returns an active placement that no existing release ends.
func (s *PlacementSource) NewPlacement() *Placement {
	return &Placement{WriterId: s.writerID, PlacedSequence: s.lastSequence.Add(1)}
}

func (p *Placement) isActive() bool { return p.GetPlacedSequence() > p.GetReleasedSequence() }

// IsValid is false for nil.
func (p *Placement) IsValid() bool {
	return p != nil && 0 <= p.ReleasedSequence && p.ReleasedSequence <= p.PlacedSequence && p.PlacedSequence < maxRevision
}

func comparePlacements(a, b *Placement) int { return cmp.Compare(a.WriterId, b.WriterId) }

// IsActive reports whether the restriction prevents purges. r may be nil.
func (r *Restriction) IsActive() bool { return r.GetPlacedRevision() > r.GetReleasedRevision() }

// NewRelease returns the change that ends the placements of r, and no others.
func (r *Restriction) NewRelease() *Restriction {
	release := proto.CloneOf(r)
	release.ReleasedRevision = r.PlacedRevision
	for _, placement := range release.Placements {
		placement.ReleasedSequence = placement.PlacedSequence
	}
	return release
}

// checkPlacement returns nil unless r is released, and has a revision that the read with seenRevision lacked. r may be nil.
func (r *Restriction) checkPlacement(seenRevision int64) *problem.Error {
	if r.GetPlacedRevision() <= seenRevision || r.IsActive() {
		return nil
	}
	return problem.Errorf(problem.VersionConflict, "%s was released, and has changed since revision %d, on which this placement is based", r.Describe(), seenRevision)
}

// Describe returns the kind of r, and its name or period.
func (r *Restriction) Describe() string {
	if r.HoldName == "" {
		return fmt.Sprint("retention period ", time.Duration(r.RetentionMicroseconds)*time.Microsecond)
	}
	return fmt.Sprintf("hold %q", r.HoldName)
}

func (r *Restriction) isValid() bool {
	hasOneKind := r.HoldName == "" && r.RetentionMicroseconds > 0 || r.RetentionMicroseconds == 0 && CheckHoldName(r.HoldName) == nil
	for index, placement := range r.Placements {
		if !placement.IsValid() || r.PlacedRevision == 0 || index > 0 && comparePlacements(r.Placements[index-1], placement) >= 0 {
			return false
		}
	}
	return hasOneKind && 0 <= r.ReleasedRevision && r.ReleasedRevision <= r.PlacedRevision && r.PlacedRevision < maxRevision &&
		r.IsActive() == slices.ContainsFunc(r.listPlacements(), (*Placement).isActive)
}

func compareRestrictions(a, b *Restriction) int {
	return cmp.Or(strings.Compare(a.HoldName, b.HoldName), cmp.Compare(a.RetentionMicroseconds, b.RetentionMicroseconds))
}

// listPlacements also covers the format of cluster version 5. r may be nil, and the caller must not change the result.
func (r *Restriction) listPlacements() []*Placement {
	if len(r.GetPlacements()) > 0 || r.GetPlacedRevision() == 0 {
		return r.GetPlacements()
	}
	return []*Placement{{WriterId: legacyWriterID, PlacedSequence: r.PlacedRevision, ReleasedSequence: r.ReleasedRevision}}
}

// findPlacement returns the entry of writerID, or nil. r may be nil.
func (r *Restriction) findPlacement(writerID uint64) *Placement {
	placements := r.listPlacements()
	if index, isFound := slices.BinarySearchFunc(placements, &Placement{WriterId: writerID}, comparePlacements); isFound {
		return placements[index]
	}
	return nil
}

// includesPlacement reports whether r has placement or a later one of its writer. r may be nil.
func (r *Restriction) includesPlacement(placement *Placement) bool {
	return r.findPlacement(placement.WriterId).GetPlacedSequence() >= placement.PlacedSequence
}

// replacePlacements returns a copy of r with placements, which are sorted. It keeps the format of cluster version 5 if that suffices.
func (r *Restriction) replacePlacements(revision int64, placements []*Placement) *Restriction {
	result := &Restriction{HoldName: r.HoldName, RetentionMicroseconds: r.RetentionMicroseconds, PlacedRevision: revision}
	if len(placements) == 1 && placements[0].WriterId == legacyWriterID && placements[0].PlacedSequence == revision {
		result.ReleasedRevision = placements[0].ReleasedSequence
	} else if result.Placements = placements; !slices.ContainsFunc(placements, (*Placement).isActive) {
		result.ReleasedRevision = revision
	}
	return result
}

// mapPlacements returns a copy of r in which convert has changed a copy of each placement. It drops those for which convert returns false.
func (r *Restriction) mapPlacements(convert func(*Placement) (isKept bool)) *Restriction {
	var placements []*Placement
	for _, placement := range r.listPlacements() {
		if placement = proto.CloneOf(placement); convert(placement) {
			placements = append(placements, placement)
		}
	}
	if len(placements) == 0 {
		return nil
	}
	slices.SortFunc(placements, comparePlacements)
	return r.replacePlacements(r.PlacedRevision, placements)
}

// joinRestrictions takes one or more copies of one restriction. The result shares no memory with them.
func joinRestrictions(copies []*Restriction) *Restriction {
	var all, joined []*Placement
	var revision int64
	for _, r := range copies {
		all, revision = append(all, r.listPlacements()...), max(revision, r.PlacedRevision)
	}
	slices.SortFunc(all, comparePlacements)
	for index, added := range all {
		if index == 0 || added.WriterId != all[index-1].WriterId {
			joined = append(joined, &Placement{WriterId: added.WriterId})
		}
		last := joined[len(joined)-1]
		last.PlacedSequence, last.ReleasedSequence = max(last.PlacedSequence, added.PlacedSequence), max(last.ReleasedSequence, added.ReleasedSequence)
	}
	return copies[0].replacePlacements(revision, joined)
}

// listOptionalPlacement returns no element for nil, which selects the format of cluster version 5.
func listOptionalPlacement(placement *Placement) []*Placement {
	if placement == nil {
		return nil
	}
	return []*Placement{placement}
}
