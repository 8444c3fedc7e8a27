package tenants

import (
	"context"
	"errors"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/shard"
)

// UpdateTenant returns once every shard of both sites has the policy, and no purge that it forbids can take effect.
// It also completes the updates that were interrupted.
func (s *Service) UpdateTenant(ctx context.Context, update custody.TenantUpdate) (Tenant, error) {
	if failure := update.Validate(); failure != nil {
		return Tenant{}, failure
	}
	tenant, err := s.FindTenant(ctx, update.TenantName)
	if err != nil {
		return Tenant{}, err
	}
	previous, placement := tenant.Policy, s.options.NewPlacement()
	policy, failure := update.ApplyTo(previous, placement, s.options.GetAgreedTime().UnixMicro())
	if failure != nil {
		return Tenant{}, failure
	}
	if ids.NewTenant(update.TenantName) != tenant.ID {
		policy.TenantName = tenant.Policy.GetTenantName()
	}
	if placement != nil && update.HasPlacement() {
		if tenant.Policy, err = s.admitPlacement(ctx, tenant, policy, placement, update.SeenRevision); err != nil {
			return Tenant{}, err
		}
	}
	if tenant.Policy, err = s.JoinTenantPolicy(ctx, tenant, custody.Join(policy, tenant.Policy), update.QuotaBytes != nil); err != nil {
		return Tenant{}, err
	}
	// A read may have seen a concurrent change before the releases. No single shard orders the two, so the result bounds its revision.
	if releases := custody.RaiseReleaseRevisions(previous, policy, tenant.Policy); releases != nil {
		if tenant.Policy, err = s.JoinTenantPolicy(ctx, tenant, custody.Join(tenant.Policy, releases), false); err != nil {
			return Tenant{}, err
		}
	}
	if err := s.releaseAlias(ctx, tenant); err != nil {
		return Tenant{}, err
	}
	isReleased := func(name string) bool { return !tenant.Policy.FindHold(name).IsActive() }
	if slices.ContainsFunc(update.Holds, isReleased) || update.Retention != nil && tenant.Policy.GetRetention() < policy.GetRetention() {
		return Tenant{}, &problem.Error{Code: problem.VersionConflict, IsPartlyApplied: true,
			Detail: "a concurrent command has released a hold or shortened the retention that this one has set; its other changes are in force"}
	}
	if err := update.CheckReleaseResults(previous, tenant.Policy); err != nil {
		return Tenant{}, err
	}
	tenant.IsPolicyIncomplete = false
	return tenant, nil
}

// admitPlacement joins policy into the primary shard of current, and returns that shard's result. The shard orders placement
// against all releases: it either refuses it, or has it in the result of each release that it applies later.
func (s *Service) admitPlacement(ctx context.Context, current Tenant, policy *custody.Policy, placement *custody.Placement, seenRevision int64) (*custody.Policy, error) {
	if err := s.CheckChangeAvailable(); err != nil {
		return nil, err
	}
	operation := newJoinOperation(current, policy)
	operation.Custody.Placement, operation.Custody.SeenRevision = placement, &seenRevision
	result, err := s.options.SubmitOperation(ctx, s.getPrimaryShard(current.ID), operation)
	if cause, isProblem := errors.AsType[*problem.Error](err); isProblem && cause.Code != problem.VersionConflict {
		return nil, newIncompletePolicyError(cause)
	}
	return result.GetCustody(), err
}

func newJoinOperation(current Tenant, policy *custody.Policy) *shard.Operation {
	subject := shard.GetTenantSubject(current.ID)
	request := &shard.CustodyRequest{Action: shard.CustodyAction_CUSTODY_ACTION_JOIN, Change: policy.OmitStoredReleases(current.copies)}
	return &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_CUSTODY, EnvelopeKey: subject[:], Custody: request}
}

func newIncompletePolicyError(cause *problem.Error) error {
	return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the policy may be in force in only some shards, so repeat the command: %s", cause.Detail)
}

// releaseAlias ends the restrictions of the tenant's alias that its own policy now includes, so that no restore brings them back.
func (s *Service) releaseAlias(ctx context.Context, tenant Tenant) error {
	alias, err := s.sampleTenant(ctx, tenant.ID.GetAlias(), 0)
	release := &custody.Policy{}
	for _, r := range alias.Policy.OmitReleases().Restrictions {
		if tenant.Policy.Includes(&custody.Policy{Restrictions: []*custody.Restriction{r}}) {
			release.Restrictions = append(release.Restrictions, r.NewRelease())
		}
	}
	if err == nil && len(release.Restrictions) > 0 && alias.Usage.EnvelopeCount == 0 {
		_, err = s.JoinTenantPolicy(ctx, alias, release, false)
	}
	return err
}

// RestoreTenantPolicy adds the active placements of a valid policy, and its quota if the tenant has never had one. It returns the result.
func (s *Service) RestoreTenantPolicy(ctx context.Context, tenant ids.Tenant, policy *custody.Policy) (*custody.Policy, error) {
	if policy.TenantName != "" && ids.NewTenant(policy.TenantName) != tenant {
		return nil, problem.Errorf(problem.InvalidRequest, "%.80q is not the name of tenant %x", policy.TenantName, tenant)
	}
	current, err := s.sampleTenant(ctx, tenant, 0)
	if err != nil {
		return nil, err
	}
	change := policy.OmitReleases()
	// With the lowest revision, the quota also yields to a concurrent command.
	if change.QuotaRevision = min(change.QuotaRevision, 1); current.Policy.GetQuotaRevision() > 0 {
		change.QuotaBytes, change.QuotaRevision = current.Policy.QuotaBytes, current.Policy.QuotaRevision
	}
	return s.JoinTenantPolicy(ctx, current, change, false)
}

// CheckChangeAvailable returns an error if this node knows that no policy can change now.
func (s *Service) CheckChangeAvailable() error {
	if s.options.IsPeerSiteGone() {
		return problem.Unavailablef(problem.ReasonPeerUnreachable, "the other site cannot confirm the policy")
	}
	return s.options.CheckServing()
}

// JoinTenantPolicy adds the placements and releases of policy to every shard of both sites, and returns the result.
// current is a result of GetTenant. The releases that all shards had then are not sent again.
// With setsQuota it fails unless every later request will see the quota.
func (s *Service) JoinTenantPolicy(ctx context.Context, current Tenant, policy *custody.Policy, setsQuota bool) (*custody.Policy, error) {
	tenant := current.ID
	if !policy.IsValid() {
		return nil, problem.Errorf(problem.InvalidRequest, "the policy of tenant %x is malformed", tenant)
	}
	if err := s.CheckChangeAvailable(); err != nil {
		return nil, err
	}
	operation := newJoinOperation(current, policy)
	policy = custody.Join(current.Policy, policy)
	operation.Custody.KnownPolicyDigest = policy.ComputeDigest()
	results, err := s.submitToAllShards(ctx, operation, policy.SizeVT())
	if cause, isProblem := errors.AsType[*problem.Error](err); isProblem {
		return nil, newIncompletePolicyError(cause)
	}
	isJoined := map[string]bool{}
	for _, result := range results {
		if digest := string(result.Custody.ComputeDigest()); !isJoined[digest] {
			policy, isJoined[digest] = custody.Join(policy, result.Custody), true
		}
	}
	if err == nil && policy.QuotaRevision > 0 {
		if noticeErr := s.notifyNodes(ctx, tenant, policy.QuotaRevision); setsQuota {
			err = noticeErr
		}
	}
	return policy, err
}
