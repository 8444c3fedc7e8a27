// Package custody holds the rules of legal holds, retention periods, quotas and usage. It performs no I/O.
//
// Copies of a Policy are combined by Join, in any order and any number of times, with the same result. A release names
// the placement that it ends, so a late or repeated release cannot end a later placement.
package custody

import (
	"cmp"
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
	// maxReleasedCount bounds the released restrictions of a Policy. Join with an old copy reactivates one that was dropped.
	maxReleasedCount = 256
	// maxRevision leaves room for GetNextRevision.
	maxRevision = 1 << 62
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

// IsActive reports whether the restriction prevents purges. r may be nil.
func (r *Restriction) IsActive() bool { return r.GetPlacedRevision() > r.GetReleasedRevision() }

// NewRelease returns the change that ends this placement.
func (r *Restriction) NewRelease() *Restriction {
	release := proto.CloneOf(r)
	release.ReleasedRevision = r.PlacedRevision
	return release
}

func (r *Restriction) isValid() bool {
	hasOneKind := r.HoldName == "" && r.RetentionMicroseconds > 0 || r.RetentionMicroseconds == 0 && CheckHoldName(r.HoldName) == nil
	return hasOneKind && 0 <= r.ReleasedRevision && r.ReleasedRevision <= r.PlacedRevision && r.PlacedRevision < maxRevision
}

func compareRestrictions(a, b *Restriction) int {
	return cmp.Or(strings.Compare(a.HoldName, b.HoldName), cmp.Compare(a.RetentionMicroseconds, b.RetentionMicroseconds))
}

// IsValid reports whether a policy from another process can be stored. It is false for nil.
func (p *Policy) IsValid() bool {
	return p != nil && p.QuotaBytes >= 0 && p.QuotaRevision < maxRevision && utf8.ValidString(p.TenantName) &&
		!slices.ContainsFunc(p.Restrictions, func(r *Restriction) bool { return !r.isValid() })
}

// Join returns a new policy with every placement and release of policies, any of which may be nil.
func Join(policies ...*Policy) *Policy {
	joined := &Policy{}
	for _, policy := range policies {
		for _, added := range policy.GetRestrictions() {
			index, isFound := slices.BinarySearchFunc(joined.Restrictions, added, compareRestrictions)
			if !isFound {
				joined.Restrictions = slices.Insert(joined.Restrictions, index, &Restriction{HoldName: added.HoldName, RetentionMicroseconds: added.RetentionMicroseconds})
			}
			r := joined.Restrictions[index]
			r.PlacedRevision, r.ReleasedRevision = max(r.PlacedRevision, added.PlacedRevision), max(r.ReleasedRevision, added.ReleasedRevision)
		}
		if cmp.Or(cmp.Compare(policy.GetQuotaRevision(), joined.QuotaRevision), cmp.Compare(policy.GetQuotaBytes(), joined.QuotaBytes)) > 0 {
			joined.QuotaBytes, joined.QuotaRevision = policy.QuotaBytes, policy.QuotaRevision
		}
		joined.TenantName = max(joined.TenantName, policy.GetTenantName())
	}
	joined.dropOldestReleases()
	return joined
}

func (p *Policy) dropOldestReleases() {
	released := slices.DeleteFunc(slices.Clone(p.Restrictions), (*Restriction).IsActive)
	if len(released) > maxReleasedCount {
		slices.SortStableFunc(released, func(a, b *Restriction) int { return cmp.Compare(b.ReleasedRevision, a.ReleasedRevision) })
		p.Restrictions = slices.DeleteFunc(p.Restrictions, func(r *Restriction) bool { return slices.Contains(released[maxReleasedCount:], r) })
	}
}

// Includes reports whether joining other would not change p.
func (p *Policy) Includes(other *Policy) bool { return proto.Equal(Join(p), Join(p, other)) }

// GetRevision returns the highest revision in the policy, or 0.
func (p *Policy) GetRevision() int64 {
	revision := p.GetQuotaRevision()
	for _, r := range p.GetRestrictions() {
		revision = max(revision, r.PlacedRevision)
	}
	return revision
}

// GetNextRevision returns the revision of a change. The time orders it after the changes that a recovery has yet to restore.
func (p *Policy) GetNextRevision(nowUnixMicro int64) int64 {
	return max(p.GetRevision()+1, nowUnixMicro)
}

// FindHold returns the active or released hold with name, or nil.
func (p *Policy) FindHold(name string) *Restriction {
	if index, isFound := slices.BinarySearchFunc(p.GetRestrictions(), &Restriction{HoldName: name}, compareRestrictions); isFound {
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

// NewPlacement returns the change that places a hold. It renews an active one, so that no release in flight ends it.
func (p *Policy) NewPlacement(name string, nowUnixMicro int64) *Policy {
	return &Policy{Restrictions: []*Restriction{{HoldName: name, PlacedRevision: p.GetNextRevision(nowUnixMicro)}}}
}

// CheckPurge returns nil if no policy prevents a purge at now. completionTime is zero unless the envelope is completed.
func CheckPurge(envelopePolicy, tenantPolicy *Policy, completionTime, now time.Time) *problem.Error {
	if names := envelopePolicy.ListHolds(); len(names) > 0 {
		return problem.Errorf(problem.Retained, "the envelope is under legal hold %q", names[0])
	}
	if names := tenantPolicy.ListHolds(); len(names) > 0 {
		return problem.Errorf(problem.Retained, "all envelopes of the tenant are under legal hold %q", names[0])
	}
	retention := tenantPolicy.GetRetention()
	if endTime := completionTime.Add(retention); retention > 0 && !completionTime.IsZero() && now.Before(endTime) {
		return problem.Errorf(problem.Retained, "the tenant's retention period of %s keeps the envelope until %s", retention, endTime.UTC().Format(time.RFC3339))
	}
	return nil
}
