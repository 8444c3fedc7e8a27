package shardhost

import (
	"context"
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// GetConditions describes the shards that this node leads.
func (h *Host) GetConditions(ctx context.Context) ([]shard.Condition, error) {
	return collectFromLeaders(ctx, h, func(leader *hostedReplica, done func(shard.Condition)) { done(leader.replica.GetCondition()) })
}

// DiagnoseEnvelope returns the state of an envelope in this node's replica of its shard.
func (h *Host) DiagnoseEnvelope(ctx context.Context, key ids.EnvelopeKey) (shard.EnvelopeDiagnosis, error) {
	id, results := key.GetID().GetShard(h.options.ShardCount), make(chan shard.EnvelopeDiagnosis, 1)
	hosted := h.findReplica(id)
	if hosted == nil || !hosted.group.Do(func() { results <- hosted.replica.DiagnoseEnvelope(key) }) {
		return shard.EnvelopeDiagnosis{}, fmt.Errorf("this node runs no replica of shard %d", id)
	}
	select {
	case diagnosis := <-results:
		return diagnosis, nil
	case <-ctx.Done():
		return shard.EnvelopeDiagnosis{}, ctx.Err()
	}
}
