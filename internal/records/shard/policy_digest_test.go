package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

func TestRepliesOmitOnlyAPolicyWithAKnownDigest(t *testing.T) {
	p, tenant := newDisputedPair(t), ids.NewTenant("demo")
	subject := GetTenantSubject(tenant)
	submitOperation := func(operation *Operation) *Result {
		results := p.submitCall(ids.SiteA, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{operation}}}))
		require.Len(t, results, 1)
		require.NoError(t, results[0].GetError())
		return results[0]
	}
	policy := &custody.Policy{Restrictions: []*custody.Restriction{{HoldName: "case", PlacedRevision: 1}}}
	for expectedCount, digest := range [][]byte{policy.ComputeDigest(), (&custody.Policy{}).ComputeDigest()} {
		request := &CustodyRequest{Action: CustodyAction_CUSTODY_ACTION_JOIN, Change: policy, KnownPolicyDigest: digest}
		require.Len(t, submitOperation(&Operation{Kind: OperationKind_OPERATION_KIND_CUSTODY, EnvelopeKey: subject[:], Custody: request}).Custody.ListHolds(), expectedCount)
		query := &TenantQuery{Tenant: tenant[:], KnownPolicyDigests: [][]byte{digest}}
		state := submitOperation(&Operation{Kind: OperationKind_OPERATION_KIND_LIST_TENANTS, TenantQuery: query}).TenantPage.Tenants[0]
		require.Len(t, state.Policy.ListHolds(), expectedCount)
		require.Equal(t, expectedCount == 0, state.PolicyDigest != nil)
	}
}
