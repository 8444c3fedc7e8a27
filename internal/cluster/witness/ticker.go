package witness

import (
	"context"
	"time"
)

// runTicker calls onTick at multiples of interval on the wall clock until ctx ends, so it shares wake-ups with
// the failure detector. It drops the ticks that a paused or starved process misses and leaves at least
// half an interval between calls, so a count of calls measures running time.
func runTicker(ctx context.Context, interval time.Duration, onTick func()) {
	timer := time.NewTimer(getTickDelay(time.Now(), interval))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			onTick()
			timer.Reset(getTickDelay(time.Now(), interval))
		}
	}
}

func getTickDelay(now time.Time, interval time.Duration) time.Duration {
	return now.Add(interval / 2).Truncate(interval).Add(interval).Sub(now)
}
