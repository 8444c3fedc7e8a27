package custody

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/problem"
)

// TenantUpdate is an operator's request to change the policy of a tenant. Nil and empty fields change nothing.
type TenantUpdate struct {
	TenantName           string
	Retention            *time.Duration
	QuotaBytes           *int64
	Holds, ReleasedHolds []string
	// AllowsShorterRetention confirms a Retention below the current one.
	AllowsShorterRetention bool
	// SeenRevision is the revision that the operator has read. The update ends no hold or longer retention that was placed later,
	// and repeats none that was released later.
	SeenRevision int64
}

// Validate returns nil if the update is well-formed.
func (u TenantUpdate) Validate() *problem.Error {
	for _, name := range slices.Concat(u.Holds, u.ReleasedHolds) {
		if failure := CheckHoldName(name); failure != nil {
			return failure
		}
		if slices.Contains(u.Holds, name) && slices.Contains(u.ReleasedHolds, name) {
			return problem.Errorf(problem.InvalidRequest, "hold %q cannot be placed and released in one update", name)
		}
	}
	if u.Retention != nil && *u.Retention != 0 && *u.Retention < time.Microsecond {
		return problem.Errorf(problem.InvalidRequest, "retention %s must be 0 or at least 1µs", *u.Retention)
	}
	if u.QuotaBytes != nil && *u.QuotaBytes < 0 {
		return problem.Errorf(problem.InvalidRequest, "quota of %d bytes is negative", *u.QuotaBytes)
	}
	return nil
}

// ApplyTo returns the policy that a valid update makes of current. placement is nil below cluster version 6.
func (u TenantUpdate) ApplyTo(current *Policy, placement *Placement, nowUnixMicro int64) (*Policy, *problem.Error) {
	revision := current.GetNextRevision(nowUnixMicro)
	change := &Policy{TenantName: u.TenantName}
	for _, name := range u.ReleasedHolds {
		hold := current.FindHold(name)
		if hold == nil {
			return nil, problem.Errorf(problem.NotFound, "tenant %q has no hold %q; its holds are %q", u.TenantName, name, current.ListHolds())
		}
		if failure := current.CheckRelease(hold, u.SeenRevision); failure != nil {
			return nil, failure
		}
		change.Restrictions = append(change.Restrictions, current.ReleaseRestriction(hold, placement != nil))
	}
	if failure := Join(current, change).CheckHoldCount(u.Holds...); failure != nil {
		return nil, failure
	}
	if failure := current.checkSize(); failure != nil && u.HasPlacement() {
		return nil, failure
	}
	for _, name := range u.Holds {
		change.Restrictions = append(change.Restrictions, &Restriction{HoldName: name, PlacedRevision: revision, Placements: listOptionalPlacement(placement)})
	}
	if u.QuotaBytes != nil {
		change.QuotaBytes, change.QuotaRevision = *u.QuotaBytes, revision
	}
	if u.Retention != nil {
		restrictions, failure := u.replaceRetention(current, placement, revision)
		if failure != nil {
			return nil, failure
		}
		change.Restrictions = append(change.Restrictions, restrictions...)
	}
	for _, r := range change.OmitReleases().Restrictions {
		if failure := current.findRestriction(r).checkPlacement(u.SeenRevision); failure != nil {
			return nil, failure
		}
	}
	return Join(current, change), nil
}

// HasPlacement reports whether the update places a hold or a retention period.
func (u TenantUpdate) HasPlacement() bool {
	return len(u.Holds) > 0 || u.Retention != nil && *u.Retention > 0
}

// CheckReleaseResults is CheckReleaseResult for the holds and the longer retention periods of previous that the update has released.
func (u TenantUpdate) CheckReleaseResults(previous, result *Policy) error {
	for _, r := range previous.GetRestrictions() {
		isShortened := u.Retention != nil && r.IsActive() && r.RetentionMicroseconds > u.Retention.Microseconds()
		if err := result.findRestriction(r).CheckReleaseResult(u.SeenRevision); err != nil && (isShortened || slices.Contains(u.ReleasedHolds, r.HoldName)) {
			return err
		}
	}
	return nil
}

// RaiseReleaseRevisions returns the releases that updated adds to previous, with a revision above that of result, which includes updated.
// It returns nil if result has no concurrent change, or none of these restrictions is inactive in it.
func RaiseReleaseRevisions(previous, updated, result *Policy) *Policy {
	var releases []*Restriction
	for _, r := range updated.GetRestrictions() {
		if stored := result.findRestriction(r); !r.IsActive() && r.PlacedRevision > previous.GetRevision() && !stored.IsActive() {
			releases = append(releases, result.ReleaseRestriction(stored, true))
		}
	}
	if len(releases) == 0 || updated.Includes(result) {
		return nil
	}
	return &Policy{Restrictions: releases}
}

// replaceRetention releases the periods in current and places the new one.
func (u TenantUpdate) replaceRetention(current *Policy, placement *Placement, revision int64) (restrictions []*Restriction, _ *problem.Error) {
	microseconds := u.Retention.Microseconds()
	// An earlier attempt may have released the longer periods, and failed before RaiseReleaseRevisions.
	mayBeRepeat := u.AllowsShorterRetention && current.GetRetention().Microseconds() == microseconds
	for _, r := range current.GetRestrictions() {
		switch isLonger := r.RetentionMicroseconds > microseconds; {
		case isLonger && mayBeRepeat && !r.IsActive():
			restrictions = append(restrictions, current.ReleaseRestriction(r, placement != nil))
		case r.HoldName != "" || !r.IsActive():
		case isLonger && !u.AllowsShorterRetention:
			return nil, problem.Errorf(problem.Retained, "retention %s is shorter than the %s of tenant %q; add --confirm-shorter-retention to proceed",
				*u.Retention, current.GetRetention(), u.TenantName)
		case isLonger && current.CheckRelease(r, u.SeenRevision) != nil:
			return nil, problem.Errorf(problem.VersionConflict, "a concurrent command has set the retention of tenant %q to %s", u.TenantName, current.GetRetention())
		case isLonger:
			restrictions = append(restrictions, current.ReleaseRestriction(r, placement != nil))
		default:
			restrictions = append(restrictions, r.NewRelease())
		}
	}
	if microseconds > 0 {
		restrictions = append(restrictions, &Restriction{RetentionMicroseconds: microseconds, PlacedRevision: revision, Placements: listOptionalPlacement(placement)})
	}
	return restrictions, nil
}
