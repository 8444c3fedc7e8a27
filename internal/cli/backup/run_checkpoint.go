package backup

import (
	"bytes"
	"context"
	"time"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
)

const (
	checkpointInterval = 10 * time.Second
	// maxPendingRecordCount bounds the memory for the inventory.
	maxPendingRecordCount = 1 << 14
)

// checkpointWriter commits the progress of a run. It is safe for concurrent use.
type checkpointWriter struct {
	recorder *repository.Recorder
	lock     *sharedLock
	sealKeys *sealKeyCopier
	// startShards is the progress from which the run has started.
	startShards []repository.ShardCheckpoint

	mutex          syncutil.ChannelMutex
	finishedShards map[int]repository.ShardCheckpoint
	commitTime     time.Time
}

func (w *checkpointWriter) finishShard(ctx context.Context, shardIndex int, next repository.ShardCheckpoint) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.finishedShards[shardIndex] = next; time.Since(w.commitTime) < checkpointInterval {
		return nil
	}
	return w.commitLocked(ctx, time.Time{})
}

// limitPendingRecords must not be called by a job of the lock.
func (w *checkpointWriter) limitPendingRecords(ctx context.Context) error {
	if w.recorder.CountPending() < maxPendingRecordCount {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.recorder.CountPending() < maxPendingRecordCount {
		return nil
	}
	return w.commitLocked(ctx, time.Time{})
}

// commitRun takes the zero completeTime for an incomplete run.
func (w *checkpointWriter) commitRun(ctx context.Context, completeTime time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.commitLocked(ctx, completeTime)
}

func (w *checkpointWriter) commitLocked(ctx context.Context, completeTime time.Time) error {
	if err := w.lock.startJob(ctx); err != nil {
		return err
	}
	defer w.lock.endJob()
	defer clear(w.finishedShards)
	w.commitTime = time.Now()
	return w.recorder.Commit(ctx, func(checkpoint *repository.Checkpoint, isOverwritten bool) {
		for index, next := range w.finishedShards {
			// The stored inventory covers only the stored cursor, and this run has recorded only the changes after its own.
			if !isOverwritten && bytes.Equal(checkpoint.Shards[index].Cursor, w.startShards[index].Cursor) {
				checkpoint.Shards[index] = next
			}
		}
		checkpoint.AddSealKeys(w.sealKeys.stored.Load().Keys)
		if completeTime.After(checkpoint.CompleteTime) {
			checkpoint.CompleteTime = completeTime
		}
	})
}
