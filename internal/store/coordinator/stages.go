package coordinator

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/records/shard"
)

// recordLeaderCall divides span, which covers a call to a shard's leader, into stages. reply is nil if the call failed.
func (c *shardClient) recordLeaderCall(ctx context.Context, span timing.Span, id ids.Shard, reply *shard.Reply) {
	span.RecordShard(id)
	if gate, confirmation := reply.GetWaits(); gate+confirmation > 0 {
		// The concurrent calls of a bulk send or a list count only once.
		remainder, peerLeader := span.GetDuration(), ids.NodeID(reply.PeerLeader)
		timing.Record(ctx, timing.StageGate, peerLeader, min(gate, remainder))
		timing.Record(ctx, timing.StageConfirmation, peerLeader, min(confirmation, remainder-gate))
	}
	span.EndSpan(timing.StageCommit, c.options.Shards.GetCachedLeader(c.site, id))
}
