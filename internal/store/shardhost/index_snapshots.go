package shardhost

import (
	"context"
	"slices"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
)

// IndexSnapshot is the state of a shard at a moment when this node was its only leader.
type IndexSnapshot struct {
	shard.Snapshot
	Shard ids.Shard
	State shard.IndexState
}

// OpenIndexSnapshots returns a snapshot of each shard that this node leads and whose reference index is available. It omits
// the shards that outlast ctx. Only the rows in [start, end) are current. The caller must close the snapshots.
func (h *Host) OpenIndexSnapshots(ctx context.Context, start, end []byte) (snapshots []IndexSnapshot) {
	var mutex sync.Mutex
	hasReturned := false
	openSnapshot := func(hosted *hostedReplica) {
		state := hosted.replica.GetIndexState()
		if state == shard.IndexUnavailable {
			return
		}
		hosted.group.PrepareRead(slices.Concat(hosted.prefix, start), slices.Concat(hosted.prefix, end))
		mutex.Lock()
		defer mutex.Unlock()
		if !hasReturned {
			snapshots = append(snapshots, IndexSnapshot{hosted.openSnapshot(), hosted.shard, state})
		}
	}
	h.visitLeaders(ctx, (*multiraft.Group).ConfirmLeadership, openSnapshot)
	mutex.Lock()
	defer mutex.Unlock()
	hasReturned = true
	return snapshots
}

// visitLeaders calls visit on the group's goroutine of each leader that confirm accepts. It returns after the
// last call, or when ctx ends, after which calls may still follow.
func (h *Host) visitLeaders(ctx context.Context, confirm func(*multiraft.Group, func(isConfirmed bool)), visit func(*hostedReplica)) {
	replicas, pendingCount := h.listReplicas(), 0
	finished := make(chan struct{}, len(replicas))
	for _, hosted := range replicas {
		onConfirmation := func(isConfirmed bool) {
			if isConfirmed {
				visit(hosted)
			}
			finished <- struct{}{}
		}
		if hosted.group.GetLeader() == h.router.self && hosted.group.Do(func() { confirm(hosted.group, onConfirmation) }) {
			pendingCount++
		}
	}
	for range pendingCount {
		select {
		case <-finished:
		case <-ctx.Done():
			return
		}
	}
}
