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
	tenant, err := s.GetTenant(ctx, ids.NewTenant(update.TenantName))
	if err != nil {
		return Tenant{}, err
	}
	policy, failure := update.ApplyTo(tenant.Policy, s.options.GetAgreedTime().UnixMicro())
	if failure != nil {
		return Tenant{}, failure
	}
	if tenant.Policy, err = s.JoinTenantPolicy(ctx, tenant.ID, policy); err != nil {
		return Tenant{}, err
	}
	isReleased := func(name string) bool { return !tenant.Policy.FindHold(name).IsActive() }
	if slices.ContainsFunc(update.Holds, isReleased) || update.Retention != nil && tenant.Policy.GetRetention() < policy.GetRetention() {
		return Tenant{}, problem.Errorf(problem.VersionConflict, "a concurrent command has released a hold or shortened the retention that this one has set")
	}
	tenant.IsPolicyIncomplete = false
	return tenant, nil
}

// JoinTenantPolicy adds the placements and releases of policy to every shard of both sites, and returns the result.
func (s *Service) JoinTenantPolicy(ctx context.Context, tenant ids.Tenant, policy *custody.Policy) (*custody.Policy, error) {
	if !policy.IsValid() {
		return nil, problem.Errorf(problem.InvalidRequest, "the policy of tenant %x is malformed", tenant)
	}
	if s.options.IsPeerSiteGone() {
		return nil, problem.Unavailablef(problem.ReasonPeerUnreachable, "the other site cannot confirm the policy")
	}
	subject := shard.GetTenantSubject(tenant)
	results, err := s.submitToAllShards(ctx, &shard.Operation{
		Kind: shard.OperationKind_OPERATION_KIND_CUSTODY, EnvelopeKey: subject[:], Custody: &shard.CustodyRequest{Action: shard.CustodyAction_CUSTODY_ACTION_JOIN, Change: policy},
	})
	if cause, isProblem := errors.AsType[*problem.Error](err); isProblem {
		return nil, problem.Unavailablef(problem.ReasonOutcomeUnknown, "the policy may be in force in only some shards, so repeat the command: %s", cause.Detail)
	}
	for _, result := range results {
		policy = custody.Join(policy, result.Custody)
	}
	if err == nil && policy.QuotaRevision > 0 {
		s.notifyNodes(ctx, tenant, policy.QuotaRevision)
	}
	return policy, err
}
