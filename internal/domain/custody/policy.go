// Package custody holds the rules of legal holds, retention periods, quotas and usage. It performs no I/O.
//
// Copies of a Policy are combined by Join, in any order and any number of times, with the same result. A release names
// the placements that it ends by their writers and sequence numbers, so no delay, repeat or clock lets it end a later one.
package custody

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/problem"
)

const (
	// MaxHoldNameLength is in bytes.
	MaxHoldNameLength = 255
	// MaxHoldCount is the limit for the active holds of one envelope or tenant.
	MaxHoldCount = 100
	// maxPolicySize is the encoded size beyond which a policy takes no further placement, because no release is forgotten.
	maxPolicySize = 512 << 10
	// maxPolicySizeForUnknownHolds keeps the releases of names that were never placed from exhausting maxPolicySize.
	maxPolicySizeForUnknownHolds = maxPolicySize / 2
	// maxRevision leaves room for GetNextRevision.
	maxRevision = 1 << 62
	// UnknownRetentionStart is later than any time, so Join replaces it with the first one.
	UnknownRetentionStart = math.MaxInt64
)

// CheckHoldName returns nil if name can be a segment of a path. The HTTP server does not decode a path with an encoded slash.
func CheckHoldName(name string) *problem.Error {
	if len(name) > MaxHoldNameLength || strings.Trim(name, ".") == "" || strings.TrimSpace(name) != name || !utf8.ValidString(name) ||
		strings.ContainsFunc(name, func(r rune) bool { return r == '/' || unicode.IsControl(r) }) || strings.Contains(strings.ToUpper(name), "%2F") {
		return problem.Errorf(problem.InvalidRequest,
			"hold name %.80q must be 1 to %d bytes of UTF-8, not only dots, with no slash (also as %%2F), control character or outer space", name, MaxHoldNameLength)
	}
	return nil
}

// IsValid reports whether a policy from another process can be stored. It is false for nil.
func (p *Policy) IsValid() bool {
	return p != nil && p.QuotaBytes >= 0 && p.RetentionStartUnixMicro >= 0 && p.QuotaRevision < maxRevision && utf8.ValidString(p.TenantName) &&
		!slices.ContainsFunc(p.Restrictions, func(r *Restriction) bool { return !r.isValid() })
}

// Join returns a new policy with every placement and release of policies, any of which may be nil.
func Join(policies ...*Policy) *Policy {
	joined := &Policy{}
	var all []*Restriction
	for _, policy := range policies {
		all = append(all, policy.GetRestrictions()...)
		if cmp.Or(cmp.Compare(policy.GetQuotaRevision(), joined.QuotaRevision), cmp.Compare(policy.GetQuotaBytes(), joined.QuotaBytes)) > 0 {
			joined.QuotaBytes, joined.QuotaRevision = policy.QuotaBytes, policy.QuotaRevision
		}
		joined.TenantName = max(joined.TenantName, policy.GetTenantName())
		if start := policy.GetRetentionStartUnixMicro(); start != 0 {
			joined.RetentionStartUnixMicro = min(start, cmp.Or(joined.RetentionStartUnixMicro, start))
		}
	}
	slices.SortFunc(all, compareRestrictions)
	for start, end := 0, 1; start < len(all); end++ {
		if end == len(all) || compareRestrictions(all[start], all[end]) != 0 {
			joined.Restrictions, start = append(joined.Restrictions, joinRestrictions(all[start:end])), end
		}
	}
	return joined
}

// mapRestrictions returns a copy of p, which may be nil, with each result of convert that is not nil.
func (p *Policy) mapRestrictions(convert func(*Restriction) *Restriction) *Policy {
	result := &Policy{QuotaBytes: p.GetQuotaBytes(), QuotaRevision: p.GetQuotaRevision(), TenantName: p.GetTenantName(), RetentionStartUnixMicro: p.GetRetentionStartUnixMicro()}
	for _, r := range p.GetRestrictions() {
		if r = convert(r); r != nil {
			result.Restrictions = append(result.Restrictions, r)
		}
	}
	return result
}

// Includes reports whether joining other would not change p.
func (p *Policy) Includes(other *Policy) bool { return proto.Equal(Join(p), Join(p, other)) }

// ComputeDigest returns the SHA-256 of the encoding of p, which may be nil.
func (p *Policy) ComputeDigest() []byte {
	encoded, _ := p.MarshalVT() // It fails for no Policy.
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// OmitStoredReleases returns p without the released restrictions that each of copies has already. A copy may be nil.
func (p *Policy) OmitStoredReleases(copies []*Policy) *Policy {
	return p.mapRestrictions(func(r *Restriction) *Restriction {
		if r.IsActive() || slices.ContainsFunc(copies, func(stored *Policy) bool { return !proto.Equal(stored.findRestriction(r), r) }) {
			return r
		}
		return nil
	})
}

// GetRevision returns the highest revision in the policy, or 0.
func (p *Policy) GetRevision() int64 {
	revision := p.GetQuotaRevision()
	for _, r := range p.GetRestrictions() {
		revision = max(revision, r.PlacedRevision)
	}
	return revision
}

// CheckRelease returns nil unless r, a restriction of p or nil, may have a placement that the read with seenRevision lacked.
// A seenRevision of math.MaxInt64 is no condition.
func (p *Policy) CheckRelease(r *Restriction, seenRevision int64) *problem.Error {
	switch {
	case !r.IsActive() || seenRevision >= maxRevision:
	case r.PlacedRevision > seenRevision:
		return problem.Errorf(problem.VersionConflict, "hold %q was placed at revision %d, after revision %d on which the release is based", r.HoldName, r.PlacedRevision, seenRevision)
	case seenRevision > p.GetRevision():
		// The read belongs to a history that the cluster has lost.
		return problem.Errorf(problem.VersionConflict, "the release of hold %q is based on revision %d, but the current revision is %d", r.HoldName, seenRevision, p.GetRevision())
	}
	return nil
}

// CheckReleaseResult fails if r, which may be nil, is still active in the result of a release that is conditional on seenRevision.
// That is no refusal: the release has ended the earlier placements, and a concurrent one may end the rest. A repeat gets the final answer.
func (r *Restriction) CheckReleaseResult(seenRevision int64) error {
	if r.IsActive() && seenRevision < maxRevision {
		return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the release has ended only the earlier placements, so repeat it: %s was placed again after revision %d", r.Describe(), seenRevision)
	}
	return nil
}

// GetNextRevision returns the revision of a change. The time orders it after the changes that a recovery has yet to restore.
func (p *Policy) GetNextRevision(nowUnixMicro int64) int64 {
	return max(p.GetRevision()+1, nowUnixMicro)
}

// FindHold returns the active or released hold with name, or nil.
func (p *Policy) FindHold(name string) *Restriction {
	return p.findRestriction(&Restriction{HoldName: name})
}

// findRestriction returns the restriction with the name or period of key, or nil.
func (p *Policy) findRestriction(key *Restriction) *Restriction {
	if index, isFound := slices.BinarySearchFunc(p.GetRestrictions(), key, compareRestrictions); isFound {
		return p.Restrictions[index]
	}
	return nil
}

// ListHolds returns the names of the active holds in ascending order. The result is not nil.
func (p *Policy) ListHolds() []string {
	names := []string{}
	for _, r := range p.GetRestrictions() {
		if r.HoldName != "" && r.IsActive() {
			names = append(names, r.HoldName)
		}
	}
	return names
}

// GetRetention returns the longest active retention period, or 0. Only concurrent changes leave several active.
func (p *Policy) GetRetention() (retention time.Duration) {
	for _, r := range p.GetRestrictions() {
		if r.IsActive() {
			retention = max(retention, time.Duration(r.RetentionMicroseconds)*time.Microsecond)
		}
	}
	return retention
}

// CheckHoldCount returns nil if p may get holds with names.
func (p *Policy) CheckHoldCount(names ...string) *problem.Error {
	active := p.ListHolds()
	if count := len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(active, names))))); count > max(MaxHoldCount, len(active)) {
		return problem.Errorf(problem.TooLarge, "%d holds exceed the limit of %d", count, MaxHoldCount)
	}
	return nil
}

// checkSize returns nil if p may get further placements.
func (p *Policy) checkSize() *problem.Error {
	if size := p.SizeVT(); size > maxPolicySize {
		return problem.Errorf(problem.TooLarge, "the %d active and released holds and retention periods take %d bytes; none can be placed beyond %d bytes",
			len(p.Restrictions), size, maxPolicySize)
	}
	return nil
}

// NewPlacement returns the change that places a hold with a legacy placement.
func (p *Policy) NewPlacement(name string, nowUnixMicro int64) *Policy {
	return &Policy{Restrictions: []*Restriction{{HoldName: name, PlacedRevision: p.GetNextRevision(nowUnixMicro)}}}
}

// PlaceHold returns the change that places a hold. It renews an active one, so that no release in flight ends it.
// The change is empty if p has placement already. It fails if name was released after the read with seenRevision,
// because the call may have timed out before that release. placement is nil below cluster version 6.
func (p *Policy) PlaceHold(name string, placement *Placement, seenRevision, nowUnixMicro int64) (*Policy, *problem.Error) {
	change := p.NewPlacement(name, nowUnixMicro)
	switch hold := p.FindHold(name); {
	case placement == nil:
		return change, p.CheckHoldCount(name)
	case hold.includesPlacement(placement):
		return &Policy{}, nil
	case hold.checkPlacement(seenRevision) != nil:
		return &Policy{}, hold.checkPlacement(seenRevision)
	}
	change.Restrictions[0].Placements = []*Placement{placement}
	return change, cmp.Or(p.CheckHoldCount(name), p.checkSize())
}

// ReleaseRestriction returns the release of r, a restriction of p. With hasPlacementIDs, which needs cluster version 6, it has
// a new revision, so that a placement that has read p or an earlier policy fails. That revision is the lowest possible one,
// because a read of it must not vouch for a placement in flight.
func (p *Policy) ReleaseRestriction(r *Restriction, hasPlacementIDs bool) *Restriction {
	release := r.NewRelease()
	if !hasPlacementIDs {
		return release
	}
	return release.replacePlacements(p.GetRevision()+1, release.listPlacements())
}

// ReleaseHold returns the change that releases a hold, or nil if the release stores nothing. With hasPlacementIDs it also
// records the release of an inactive hold, so that a delayed placement fails, unless a release has followed the read with seenRevision.
func (p *Policy) ReleaseHold(name string, seenRevision int64, hasPlacementIDs bool) (*Policy, *problem.Error) {
	hold := p.FindHold(name)
	switch conflict := p.CheckRelease(hold, seenRevision); {
	case conflict != nil:
		return nil, conflict
	case hold.IsActive():
	case !hasPlacementIDs, hold.GetPlacedRevision() > seenRevision, hold == nil && p.SizeVT() > maxPolicySizeForUnknownHolds:
		return nil, nil
	case hold == nil:
		// With sequence number 0 the release ends no placement, not even one that a merge or a restore adds later.
		hold = &Restriction{HoldName: name, Placements: []*Placement{{WriterId: legacyWriterID}}}
	}
	return &Policy{Restrictions: []*Restriction{p.ReleaseRestriction(hold, hasPlacementIDs)}}, nil
}

// AdmitReleases returns a copy of change, in which each release that p lacks has a revision above that of p, unless its restriction
// stays active. The revision from ReleaseRestriction exceeds only that of the releaser's read, which a concurrent change may have raised.
func (p *Policy) AdmitReleases(change *Policy) *Policy {
	return change.mapRestrictions(func(r *Restriction) *Restriction {
		release := &Policy{Restrictions: []*Restriction{r}}
		if p.Includes(release) || Join(p, release).findRestriction(r).IsActive() {
			return r
		}
		return r.replacePlacements(p.GetNextRevision(r.PlacedRevision), r.listPlacements())
	})
}

// AdmitPlacement is PlaceHold for the restrictions of change that have placement. It returns a copy of change, in which
// the revisions of those exceed that of p.
func (p *Policy) AdmitPlacement(change *Policy, placement *Placement, seenRevision int64) (*Policy, *problem.Error) {
	admitted := Join(change)
	for _, r := range admitted.Restrictions {
		stored := p.findRestriction(r)
		if !r.IsActive() || !r.includesPlacement(placement) || stored.includesPlacement(placement) {
			continue
		}
		if conflict := stored.checkPlacement(seenRevision); conflict != nil {
			return &Policy{}, conflict
		}
		r.PlacedRevision = p.GetNextRevision(r.PlacedRevision)
	}
	return admitted, nil
}

// CheckPurge returns nil if no policy prevents a purge at now. completionTime is zero unless the envelope is completed.
func CheckPurge(envelopePolicy, tenantPolicy *Policy, completionTime, now time.Time) *problem.Error {
	if names := envelopePolicy.ListHolds(); len(names) > 0 {
		return problem.Errorf(problem.Retained, "the envelope is under legal hold %q", names[0])
	}
	if names := tenantPolicy.ListHolds(); len(names) > 0 {
		return problem.Errorf(problem.Retained, "all envelopes of the tenant are under legal hold %q", names[0])
	}
	retention, start := tenantPolicy.GetRetention(), envelopePolicy.GetRetentionStartUnixMicro()
	switch {
	case retention == 0 || completionTime.IsZero():
		return nil
	case start == UnknownRetentionStart:
		return problem.Errorf(problem.Retained, "the envelope was completed at a disputed time, so the tenant's retention period of %s starts once the sites agree on the time", retention)
	case start > max(completionTime.UnixMicro(), 0):
		completionTime = time.UnixMicro(start)
	}
	if endTime := completionTime.Add(retention); now.Before(endTime) {
		return problem.Errorf(problem.Retained, "the tenant's retention period of %s keeps the envelope until %s", retention, endTime.UTC().Format(time.RFC3339))
	}
	return nil
}
