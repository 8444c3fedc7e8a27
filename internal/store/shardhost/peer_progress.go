package shardhost

import (
	"context"

	"serafin.example/store/internal/base/ids"
)

// IsPeerCaughtUp is shard.Replica.IsPeerCaughtUp. It is false after an error.
func (h *Host) IsPeerCaughtUp(ctx context.Context, id ids.Shard) bool {
	var isCaughtUp bool
	err := h.runOnReplica(ctx, id, func(hosted *hostedReplica, done func(error)) {
		isCaughtUp = hosted.replica.IsPeerCaughtUp()
		done(nil)
	})
	return err == nil && isCaughtUp
}
