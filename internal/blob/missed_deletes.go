package blob

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
)

// Cleanup deletes a file without a node that is away. That node deletes its copy when it returns, if another node
// remembers the delete and every other member rules out a copy. A later upload or pin would have needed one of them.

// serveCollectedKeys takes a groupSet.
func (r *LocalReplica) serveCollectedKeys(_ context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	var keys []ids.FileKey
	for _, group := range new(decodeGroupSet(payload)).listGroups() {
		keys = append(keys, r.cleanup.collected.listKeys(group)...)
	}
	return ids.JoinFileKeys(keys), nil
}

// serveMissedDeletes takes a groupSet.
func (r *LocalReplica) serveMissedDeletes(ctx context.Context, _ ids.NodeID, payload []byte) ([]byte, error) {
	r.applyMissedDeletes(ctx, decodeGroupSet(payload))
	return nil, nil
}

func (r *LocalReplica) findHeldGroups() (groups groupSet) {
	for group := range ids.FileGroup(ids.FileGroupCount) {
		if r.options.Packs.GetGroupSummary(group).FileCount > 0 {
			groups.addGroup(group)
		}
	}
	return groups
}

// applyMissedDeletes leaves a file to a later round of cleanup after any failure.
func (r *LocalReplica) applyMissedDeletes(ctx context.Context, groups groupSet) {
	if !r.Coverage.isEnabled() || groups == (groupSet{}) {
		return
	}
	// An upload to this process may still be on its way to the other nodes.
	condition := pack.DeleteCondition{Epoch: r.options.GetEpoch() + 1, UploadedBefore: r.cleanup.startTime}
	if gracePeriod := r.cleanup.gracePeriod.Load(); gracePeriod != nil {
		condition.UploadedBefore = slices.MaxFunc([]time.Time{r.cleanup.startTime, r.options.Packs.GetTime().Add(-*gracePeriod)}, time.Time.Compare)
	}
	others := slices.DeleteFunc(slices.Clone(r.options.GetSiteNodes()), func(node ids.NodeID) bool { return node == r.self })
	var collected []byte
	for _, reply := range callLiveNodes(ctx, r.environment, others, methodListCollected, coverageTimeout, groups[:]) {
		collected = append(collected, reply...)
	}
	held := slices.DeleteFunc(ids.SplitFileKeySet(collected), func(key ids.FileKey) bool {
		_, err := r.options.Packs.Stat(key)
		return err != nil
	})
	for keys := range slices.Chunk(held, maxBatchFiles) {
		if err := r.deleteOnlyCopies(ctx, keys, condition); err != nil {
			slog.Warn("cannot apply the deletes that this node has missed", "error", err)
			return
		}
	}
}

func (r *LocalReplica) deleteOnlyCopies(ctx context.Context, keys []ids.FileKey, condition pack.DeleteCondition) error {
	locations, err := r.quorum.runQuery(ctx, queryOptions{mode: modeStat, keys: keys, excludedNodes: []ids.NodeID{r.self}})
	if err != nil {
		return err
	}
	var stale []ids.FileKey
	for index, key := range keys {
		otherCount := locations[index].listLength
		if slices.Contains(locations[index].order.nodes[:], r.self) {
			otherCount--
		}
		if locations[index].absentCount == otherCount {
			stale = append(stale, key)
		}
	}
	_, err = r.DeleteFiles(stale, condition)
	return err
}

// reportMissedDeletes precedes a copy of files from source, and makes source delete those that it should not have.
func (r *Repairer) reportMissedDeletes(ctx context.Context, source ids.NodeID, files []ids.FileInfo) {
	var groups groupSet
	for _, file := range files {
		if r.cleanup.collected.hasKey(file.Key) {
			groups.addGroup(file.Key.GetGroup())
		}
	}
	if r.Coverage.isEnabled() && groups != (groupSet{}) {
		callLiveNodes(ctx, r.environment, []ids.NodeID{source}, methodApplyMissedDeletes, coverageTimeout+queryTimeout, groups[:])
	}
}
