package shardhost

// This file gives the archiver access to the shards that this node leads.

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
)

// ListLedShards returns the shards that this node believes it leads.
func (h *Host) ListLedShards() (led []ids.Shard) {
	for _, hosted := range h.listReplicas() {
		if hosted.group.GetLeader() == h.router.self {
			led = append(led, hosted.shard)
		}
	}
	return led
}

// PeekShard calls read with rows that may lack the commands of the last second. It does not involve the group's goroutine.
// read must not wait.
func (h *Host) PeekShard(id ids.Shard, read func(shard.Reader)) error {
	hosted := h.findReplica(id)
	if hosted == nil {
		return shard.ErrNotLeader
	}
	return h.readSnapshot(hosted.openSnapshot, read)
}

func (h *Host) readSnapshot(openSnapshot func() shard.Snapshot, read func(shard.Reader)) error {
	h.closeMutex.RLock()
	defer h.closeMutex.RUnlock()
	if h.isClosed {
		return multiraft.ErrStopped
	}
	snapshot := openSnapshot()
	defer snapshot.Close()
	read(snapshot)
	return nil
}

// ReadShard is PeekShard with all commands that this node has applied as the leader of a seeded group.
func (h *Host) ReadShard(ctx context.Context, id ids.Shard, read func(shard.Reader)) error {
	var leader *hostedReplica
	err := h.runOnReplica(ctx, id, func(hosted *hostedReplica, done func(error)) {
		if !hosted.replica.IsLeader() || !hosted.replica.IsSeeded() {
			done(shard.ErrNotLeader)
			return
		}
		leader = hosted
		hosted.prepareReadOfAllRows()
		done(nil)
	})
	if err != nil {
		return err
	}
	readErr := h.readSnapshot(leader.openSnapshot, func(rows shard.Reader) {
		// The replica may have been deleted since.
		if shard.ReadHeader(rows).GetProtocol() == nil {
			err = shard.ErrNotLeader
		} else {
			read(rows)
		}
	})
	if readErr != nil {
		return readErr
	}
	return err
}

// CommitArchiveChange returns nil once all of change has applied. After any error, it may still apply.
func (h *Host) CommitArchiveChange(ctx context.Context, id ids.Shard, change *shard.ArchiveChange) error {
	return h.runOnReplica(ctx, id, func(hosted *hostedReplica, done func(error)) { hosted.replica.ProposeArchiveChange(change, done) })
}

// runOnReplica runs task on the group's goroutine, and returns what it passes to done.
func (h *Host) runOnReplica(ctx context.Context, id ids.Shard, task func(hosted *hostedReplica, done func(error))) error {
	hosted, results := h.findReplica(id), make(chan error, 1)
	if hosted == nil || !hosted.group.Do(func() { task(hosted, func(err error) { results <- err }) }) {
		return shard.ErrNotLeader
	}
	select {
	case err := <-results:
		return err
	case <-hosted.closed:
		return shard.ErrNotLeader
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Archiver is the blocking form of shard.Archive.
type Archiver interface {
	DrainOwedFiles(context.Context, ids.Shard, shard.OwedBatch, storeapi.Bases) []storeapi.DrainFailure
	SelectLostFiles(ctx context.Context, id ids.Shard, batch shard.OwedBatch, absent []ids.FileInfo) ([]ids.FileInfo, error)
}

// SetArchiver must precede the first replica.
func (h *Host) SetArchiver(archiver Archiver) { h.archiver = archiver }

func (r *hostedReplica) IsArchiveAttached() bool { return r.host.options.GetMap().GetArchive() != nil }

func (r *hostedReplica) DrainOwedFiles(batch shard.OwedBatch, bases storeapi.Bases, done func([]storeapi.DrainFailure)) {
	go func() {
		failures := r.host.archiver.DrainOwedFiles(r.host.ctx, r.shard, batch, bases)
		r.runTask(func() { done(failures) })
	}()
}

func (r *hostedReplica) SelectLostFiles(batch shard.OwedBatch, absent []ids.FileInfo, done func([]ids.FileInfo, error)) {
	go func() {
		lost, err := r.host.archiver.SelectLostFiles(r.host.ctx, r.shard, batch, absent)
		r.runTask(func() { done(lost, err) })
	}()
}
