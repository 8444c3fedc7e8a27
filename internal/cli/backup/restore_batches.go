package backup

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// A batch of a restore ends at either limit, which bounds the owed lists of the cluster.
	maxBatchEnvelopeCount = 16 << 10
	maxBatchByteCount     = 16 << 30
	syncPollInterval      = 200 * time.Millisecond
)

// batchLimiter pauses all jobs after each batch, until the cluster has absorbed it. It is safe for concurrent use.
type batchLimiter struct {
	waitForCluster func(context.Context) error
	// jobSlots has the size maxBatchEnvelopeCount.
	jobSlots *semaphore.Weighted
	// The jobs add what they send.
	envelopeCount, byteCount atomic.Int64
	mutex                    syncutil.ChannelMutex
}

// startJob must be followed by endJob unless it fails.
func (b *batchLimiter) startJob(ctx context.Context) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.envelopeCount.Load() >= maxBatchEnvelopeCount || b.byteCount.Load() >= maxBatchByteCount {
		if err := b.jobSlots.Acquire(ctx, maxBatchEnvelopeCount); err != nil {
			return err
		}
		b.jobSlots.Release(maxBatchEnvelopeCount)
		if err := b.waitForCluster(ctx); err != nil {
			return err
		}
		b.envelopeCount.Store(0)
		b.byteCount.Store(0)
	}
	return b.jobSlots.Acquire(ctx, 1)
}

func (b *batchLimiter) endJob() { b.jobSlots.Release(1) }

// waitUntilInSync fails once the cluster's backlog has not changed for RetryTimeout, unless disks are full.
func (r *restore) waitUntilInSync(ctx context.Context) error {
	var previous storeapi.Status
	for changeTime := time.Now(); ; {
		status, err := r.Cluster.GetStatus(ctx, ids.SiteA)
		switch {
		case err == nil && status.State == storeapi.InSync:
			return nil
		case status.RecordsOwed != previous.RecordsOwed || status.FilesOwed != previous.FilesOwed:
			previous, changeTime = status, time.Now()
		case time.Since(changeTime) >= r.RetryTimeout && r.hasRecentFullDisk(ctx):
			if err := r.waitForSpace(ctx); err != nil {
				return err
			}
		case time.Since(changeTime) >= r.RetryTimeout && err != nil:
			return err
		case time.Since(changeTime) >= r.RetryTimeout:
			return fmt.Errorf("the next batch needs state %s, but the cluster has state %s; see `serafin status`", storeapi.InSync, status.State)
		}
		if err := clock.Sleep(ctx, syncPollInterval); err != nil {
			return err
		}
	}
}
