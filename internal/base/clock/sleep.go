package clock

import (
	"context"
	"time"
)

// Sleep blocks until duration has elapsed or ctx ends, and returns ctx.Err().
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// SleepUntilTick is Sleep until the next multiple of interval on this process's clock, so that the polls of an idle process share thread wakeups.
func SleepUntilTick(ctx context.Context, interval time.Duration) error {
	return Sleep(ctx, AlignDelay(interval, interval))
}
