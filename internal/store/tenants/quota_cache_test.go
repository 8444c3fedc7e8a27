package tenants

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/internal/records/shard"
)

func TestNodeThatStartsBelowVersion6FindsAQuotaWhoseNoticeItMissed(t *testing.T) {
	s, shards := newFakeService()
	s.lifetime, s.options.Transport = t.Context(), transporttest.NewNetwork(t).StartTransport(ids.NewNodeID(ids.SiteA, 1))
	s.options.GetSiteNodes = func() []ids.NodeID { return nil }
	require.False(t, s.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules))
	tenant := ids.NewTenant("demo")
	_, err := s.measureQuotaStatus(t.Context(), quotaRequest{Tenant: tenant}) // The meter caches the absence of a quota.
	require.NoError(t, err)
	for _, each := range shards {
		each.policies[tenant] = &custody.Policy{QuotaBytes: 1, QuotaRevision: 1}
	}
	s.options.SubmitOperation = func(_ context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
		time.Sleep(maxRefreshWait * 2 / 3) // A measurement has two rounds of calls.
		return shards[id].submitOperation(operation)
	}
	status, err := s.getQuotaStatus(t.Context(), tenant, func(custody.QuotaStatus) bool { return false })
	require.NoError(t, err)
	require.EqualValues(t, 1, status.QuotaBytes)
}
