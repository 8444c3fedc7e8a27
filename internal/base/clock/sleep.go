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
