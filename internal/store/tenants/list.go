package tenants

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/shard"
)

const (
	// A full sample has about fullSampleTotal files, and at least minFullSampleSize from each shard.
	fullSampleTotal   = 1 << 16
	minFullSampleSize = 512
	// smallSampleSize files per shard are all that most tenants have.
	smallSampleSize = shard.MaxSampleSize / shard.MaxTenantPageLength
)

// Tenant is the policy and the usage of a tenant at this site.
type Tenant struct {
	ID ids.Tenant
	// Policy is the join of all shards' copies.
	Policy *custody.Policy
	Usage  custody.Total
	// IsPolicyIncomplete means that a shard of either site may lack a part of Policy.
	IsPolicyIncomplete bool
	// IsUsageIncomplete means that the envelopes from before cluster version 5 are still being counted.
	IsUsageIncomplete bool
	// copies has the distinct policies of the shards, with nil for a shard that has none.
	copies []*custody.Policy
}

// queryShards returns the tenants that all shards' pages cover, in ascending order.
func (s *Service) queryShards(ctx context.Context, query *shard.TenantQuery) (tenants []Tenant, hasMore bool, err error) {
	results, err := s.fetchTenantPages(ctx, query)
	states, isUsageIncomplete := map[ids.Tenant][]*shard.TenantState{}, false
	for _, result := range results {
		page := result.TenantPage
		hasMore, isUsageIncomplete = hasMore || page.GetHasMore(), isUsageIncomplete || page.GetIsUsagePartial()
		for _, state := range page.GetTenants() {
			if id := state.Usage.GetTenant(); len(id) == len(ids.Tenant{}) {
				states[ids.Tenant(id)] = append(states[ids.Tenant(id)], state)
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(states), func(a, b ids.Tenant) int { return bytes.Compare(a[:], b[:]) }) {
		if len(tenants) == shard.MaxTenantPageLength {
			return tenants, true, nil
		}
		tenant := combineStates(id, states[id], s.options.ShardCount)
		tenant.IsUsageIncomplete = isUsageIncomplete
		tenants = append(tenants, tenant)
	}
	return tenants, hasMore, err
}

// fetchTenantPages reads one shard first, so that the others send only the policies that differ. Equal policies of the results are one pointer.
func (s *Service) fetchTenantPages(ctx context.Context, query *shard.TenantQuery) ([]*shard.Result, error) {
	if err := s.options.CheckServing(); err != nil {
		return nil, err
	}
	operation := &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_LIST_TENANTS, TenantQuery: &shard.TenantQuery{Tenant: query.Tenant, IsPage: query.IsPage}}
	first, err := s.options.SubmitOperation(ctx, 0, operation.NewAttempt(false))
	if err != nil {
		return nil, err
	}
	policiesByDigest := map[string]*custody.Policy{}
	operation.TenantQuery = proto.CloneOf(query)
	for _, state := range first.TenantPage.GetTenants() {
		digest := state.Policy.ComputeDigest()
		policiesByDigest[string(digest)], operation.TenantQuery.KnownPolicyDigests = state.Policy, append(operation.TenantQuery.KnownPolicyDigests, digest)
	}
	results, err := s.submitToAllShards(ctx, operation, first.TenantPage.SizeVT())
	for _, result := range results {
		for _, state := range result.TenantPage.GetTenants() {
			if state.PolicyDigest == nil {
				state.PolicyDigest = state.Policy.ComputeDigest()
			}
			digest := string(state.PolicyDigest)
			state.Policy = cmp.Or(policiesByDigest[digest], state.Policy)
			policiesByDigest[digest] = state.Policy
		}
	}
	return results, err
}

// combineStates takes the states of the shards that know the tenant.
func combineStates(id ids.Tenant, states []*shard.TenantState, shardCount int) Tenant {
	var policies []*custody.Policy
	var usages []*custody.Usage
	for _, state := range states {
		if usages = append(usages, state.Usage); !slices.Contains(policies, state.Policy) {
			policies = append(policies, state.Policy)
		}
	}
	if len(states) < shardCount {
		policies = append(policies, nil)
	}
	joined := custody.Join(policies...)
	// Only the primary shard is sure to have the name.
	name := &custody.Policy{TenantName: joined.TenantName}
	isBehind := func(policy *custody.Policy) bool { return !custody.Join(policy, name).Includes(joined) }
	return Tenant{
		ID: id, Policy: joined, Usage: custody.SumUsage(usages), copies: policies,
		IsPolicyIncomplete: joined.GetRevision() > 0 && (slices.ContainsFunc(states, (*shard.TenantState).GetIsPolicyTentative) || slices.ContainsFunc(policies, isBehind)),
	}
}

// GetTenant also succeeds for a tenant that has neither data nor a policy.
func (s *Service) GetTenant(ctx context.Context, id ids.Tenant) (Tenant, error) {
	return s.sampleTenant(ctx, id, min(max(fullSampleTotal/s.options.ShardCount, minFullSampleSize), shard.MaxSampleSize))
}

// FindTenant takes a name, or the hexadecimal id of an existing tenant, which stands for its name in lists.
func (s *Service) FindTenant(ctx context.Context, name string) (Tenant, error) {
	named, err := s.GetTenant(ctx, ids.NewTenant(name))
	id, isID := ids.ParseTenant(name)
	if err != nil || !isID || named.Usage.EnvelopeCount > 0 || id == ids.AuditTenant {
		return named, err
	}
	if identified, err := s.GetTenant(ctx, id); err != nil || identified.Usage.EnvelopeCount > 0 || identified.Policy.GetTenantName() != "" {
		return identified, err
	}
	return named, nil
}

// isAlias reports whether the name of tenant selects another tenant, whose policy then includes that of tenant.
func (s *Service) isAlias(ctx context.Context, tenant Tenant) (bool, error) {
	if _, isID := ids.ParseTenant(tenant.Policy.GetTenantName()); !isID || tenant.Usage.EnvelopeCount > 0 {
		return false, nil
	}
	found, err := s.FindTenant(ctx, tenant.Policy.TenantName)
	return found.ID != tenant.ID && len(tenant.Policy.ListInactive(found.Policy)) == 0, err
}

func (s *Service) sampleTenant(ctx context.Context, id ids.Tenant, sampleSize int) (Tenant, error) {
	tenants, _, err := s.queryShards(ctx, &shard.TenantQuery{Tenant: id[:], SampleSize: uint32(sampleSize)})
	if len(tenants) == 0 {
		return Tenant{ID: id, copies: []*custody.Policy{nil}}, err
	}
	return tenants[0], err
}

// ListTenants returns a page of tenants by ascending id. An empty cursor is the start and the end.
func (s *Service) ListTenants(ctx context.Context, cursor []byte) (tenants []Tenant, nextCursor []byte, err error) {
	listed, hasMore, err := s.queryShards(ctx, &shard.TenantQuery{Tenant: cursor, IsPage: true, SampleSize: smallSampleSize})
	if err != nil {
		return nil, nil, err
	}
	if hasMore {
		nextCursor = bytes.Clone(listed[len(listed)-1].ID[:])
	}
	for _, tenant := range slices.DeleteFunc(listed, func(tenant Tenant) bool { return tenant.ID == ids.AuditTenant }) {
		isAlias, err := s.isAlias(ctx, tenant)
		// The page of a shard omits a tenant that has nothing there but the policy of its alias.
		if err == nil && (tenant.Usage.StandardError > 0 || tenant.IsPolicyIncomplete) {
			tenant, err = s.GetTenant(ctx, tenant.ID)
		}
		if err != nil {
			return nil, nil, err
		} else if !isAlias {
			tenants = append(tenants, tenant)
		}
	}
	return tenants, nextCursor, nil
}

// ListTenantPolicies returns the policy of each tenant that has one, or a known name.
func (s *Service) ListTenantPolicies(ctx context.Context) (map[ids.Tenant]*custody.Policy, error) {
	policies := map[ids.Tenant]*custody.Policy{}
	for cursor := []byte(nil); ; {
		tenants, hasMore, err := s.queryShards(ctx, &shard.TenantQuery{Tenant: cursor, IsPage: true})
		for _, tenant := range tenants {
			if cursor = tenant.ID[:]; tenant.Policy.SizeVT() > 0 {
				policies[tenant.ID] = tenant.Policy
			}
		}
		if !hasMore {
			return policies, err
		}
	}
}
