package multiraft

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/clock"
)

// TrimLogs deletes from each Raft log the entries that have applied before the call. It first waits for catchUpTime,
// and again while a responsive follower lacks them, because a follower that needs a deleted entry gets a snapshot.
func (h *Host) TrimLogs(ctx context.Context, catchUpTime time.Duration) error {
	targetIndexes := map[*Group]uint64{}
	for _, group := range *h.groups.Load() {
		index, err := callGroup(ctx, group, func() (uint64, error) { return group.markTrimIndex(), nil })
		if err != nil && !errors.Is(err, ErrStopped) {
			return err
		}
		targetIndexes[group] = index
	}
	for len(targetIndexes) > 0 {
		if err := clock.Sleep(ctx, catchUpTime); err != nil {
			return err
		}
		for group, index := range targetIndexes {
			isTrimmed, err := callGroup(ctx, group, func() (bool, error) { return group.trimToMark(index), nil })
			if isTrimmed || errors.Is(err, ErrStopped) { // A replica stops only to be removed with its log.
				delete(targetIndexes, group)
			} else if err != nil {
				return err
			}
		}
	}
	return h.logWrites.syncWrites()
}

// markTrimIndex makes the next trim delete all entries that have applied, and returns the index of the last.
func (g *Group) markTrimIndex() uint64 {
	applied := g.log.applied
	applied.NextTrimIndex, applied.NextTrimTerm, applied.BytesAfterNextTrim = applied.Index, applied.Term, 0
	return applied.Index
}

// trimToMark reports whether the DB has no entry up to index.
func (g *Group) trimToMark(index uint64) bool {
	if g.log.applied.TrimmedIndex < index && !g.hasLaggingFollower() {
		batch := g.host.options.DB.NewBatch()
		defer batch.Close()
		if err := errors.Join(g.trimLog(batch), putRecord(batch, g.keys.applied, g.log.applied), g.deferWrites(batch)); err != nil {
			g.fail(err)
		}
	}
	g.commitWrites()
	return g.log.applied.TrimmedIndex >= index
}
