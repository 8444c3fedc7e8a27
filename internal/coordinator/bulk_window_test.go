package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkWindowSettlesAtTheToleratedDelay(t *testing.T) {
	const shardCount, roundTrip = 12, 35 * time.Millisecond
	for name, test := range map[string]struct {
		// serviceTime is the cluster's time for one batch.
		serviceTime   time.Duration
		expectedCount int
	}{
		"limited by delay":  {time.Millisecond, 50},
		"limited by memory": {time.Microsecond, maxBatchCount},
		"overloaded":        {time.Second, minBatchesPerShard * shardCount},
	} {
		window := newBulkWindow(shardCount, roundTrip)
		for range 1000 {
			window.recordLatency(max(roundTrip, time.Duration(window.getBatchCount())*test.serviceTime))
		}
		require.InDelta(t, test.expectedCount, window.getBatchCount(), 1, name)
	}
}

func TestBulkWindowSpreadsStartsOverOneRoundTrip(t *testing.T) {
	const roundTrip = 36 * time.Millisecond
	window, startTime := newBulkWindow(12, roundTrip), time.Unix(1, 0)
	now := startTime
	for range window.getBatchCount() + 1 {
		now = now.Add(window.reserveStart(now))
	}
	require.Equal(t, roundTrip-maxPacingCredit, now.Sub(startTime))
}
