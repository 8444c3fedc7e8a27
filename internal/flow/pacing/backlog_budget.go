package pacing

// This file holds the part of BackgroundBudget that pays for a catch-up or a rebuild.

import (
	"context"
	"time"

	"serafin.example/store/internal/base/clock"
)

// weightOwedList limits the leaders of one node to an eighth of a core for reading their owed lists.
const weightOwedList WorkWeight = 8

const maxOwedListPause = time.Second

func (b *BackgroundBudget) getThrottle() *Throttle {
	if b == nil {
		return nil
	}
	return b.throttle
}

// RecordLiveCall takes the latency of a call inside the site for which a request waited.
func (b *BackgroundBudget) RecordLiveCall(latency time.Duration) {
	b.getThrottle().RecordLiveCall(latency, time.Now)
}

// ReserveRecords is Throttle.ReserveRecords.
func (b *BackgroundBudget) ReserveRecords(now time.Time, recordCount int) time.Duration {
	return b.getThrottle().ReserveRecords(now, recordCount)
}

// ReserveOwedListRead returns the pause after a read of an owed list. The read also takes its cost from the shared
// bucket, but does not wait for that, because a catch-up precedes all other background work.
func (b *BackgroundBudget) ReserveOwedListRead(workDuration time.Duration) time.Duration {
	if b == nil {
		return 0
	}
	b.ReserveWork(WeightRepair, workDuration)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pause := min(max(time.Until(b.owedListEndTime), -workDuration)+getCost(weightOwedList, workDuration), maxOwedListPause)
	b.owedListEndTime = time.Now().Add(pause)
	return pause
}

// WaitForFiles precedes the lookup of fileCount owed files. Its error is that of ctx.
func (b *BackgroundBudget) WaitForFiles(ctx context.Context, fileCount int) error {
	return b.waitForThrottle(ctx, (*Throttle).ReserveFiles, fileCount)
}

// WaitForBytes follows the pull of byteCount owed bytes. Its error is that of ctx.
func (b *BackgroundBudget) WaitForBytes(ctx context.Context, byteCount int) error {
	return b.waitForThrottle(ctx, (*Throttle).ReserveBytes, byteCount)
}

// waitForThrottle admits its callers in order.
func (b *BackgroundBudget) waitForThrottle(ctx context.Context, reserve func(*Throttle, time.Time, int) time.Duration, amount int) error {
	if b.getThrottle() == nil {
		return ctx.Err()
	}
	if err := b.throttleTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.throttleTurn.Release(1)
	for {
		delay := reserve(b.throttle, time.Now(), amount)
		if delay == 0 {
			return nil
		}
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}
