// Package ticker runs periodic work at multiples of an interval on the wall clock, so that the timers
// of one process, and the messages that they cause, share thread wake-ups.
package ticker

import (
	"context"
	"time"
)

// Run calls onTick once per interval until ctx ends. It drops the ticks that a paused or starved process
// misses and leaves at least half an interval between calls, so a count of calls measures running time.
func Run(ctx context.Context, interval time.Duration, onTick func()) {
	timer := time.NewTimer(getDelay(time.Now(), interval))
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
			onTick()
			timer.Reset(getDelay(time.Now(), interval))
		}
	}
}

func getDelay(now time.Time, interval time.Duration) time.Duration {
	return now.Add(interval / 2).Truncate(interval).Add(interval).Sub(now)
}
