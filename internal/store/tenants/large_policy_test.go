package tenants

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/shard"
)

func TestUpdateSendsNoReleaseThatAllShardsHave(t *testing.T) {
	service, shards := newFakeService()
	id, stored := ids.NewTenant("acme"), &custody.Policy{TenantName: "acme"}
	for index := range 3000 {
		stored.Restrictions = append(stored.Restrictions, &custody.Restriction{HoldName: fmt.Sprintf("case-%04d", index), PlacedRevision: 1, ReleasedRevision: 1})
	}
	for index := range shards {
		shards[index].policies[id] = custody.Join(stored)
	}
	shards[1].policies[id].Restrictions[7].ReleasedRevision = 0
	submitOperation := service.options.SubmitOperation
	var sentBytes atomic.Int64
	service.options.SubmitOperation = func(ctx context.Context, shardID ids.Shard, operation *shard.Operation) (*shard.Result, error) {
		sentBytes.Add(int64(operation.SizeVT()))
		return submitOperation(ctx, shardID, operation)
	}
	tenant, err := service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme", Holds: []string{"new"}})
	require.NoError(t, err)
	require.Less(t, sentBytes.Load(), int64(2000))
	require.Len(t, tenant.Policy.Restrictions, 3001)
	for index := range shards {
		require.Equal(t, []string{"new"}, shards[index].policies[id].ListHolds())
	}
}
