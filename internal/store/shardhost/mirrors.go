package shardhost

import (
	"context"

	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/shard"
)

// ListMirrors describes the replicas on this node that have a state and answer before ctx ends.
func (h *Host) ListMirrors(ctx context.Context) []failover.Mirror {
	mirrors, _ := collectFromReplicas(ctx, h, (*shard.Replica).IsSeeded, func(hosted *hostedReplica, done func(failover.Mirror)) {
		describeMirror := func(isLeadershipConfirmed bool) { done(hosted.replica.DescribeMirror(isLeadershipConfirmed)) }
		if mirror := hosted.replica.DescribeMirror(true); mirror.HasTakeover || mirror.IsDeclaredDestroyed {
			hosted.group.ConfirmLeadership(describeMirror)
		} else {
			describeMirror(false)
		}
	})
	return mirrors
}
