package pacing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogYieldsToStarvedWritesOnlyWhileThatMayHelp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabitsPerSecond = 80
		var detector StarvationDetector
		controller, origin := detector.LimitController(NewController(Settings{FixedMegabitsPerSecond: megabitsPerSecond})), time.Now()
		// pullBytes returns bytes per second, while each live write takes latency.
		pullBytes := func(duration, latency time.Duration) float64 {
			byteCount := 0
			for range duration / time.Millisecond {
				time.Sleep(time.Millisecond)
				detector.RecordLiveWrite(time.Now(), latency)
				now := time.Since(origin)
				if size, _ := controller.ReserveFragment(now, 16<<10); size > 0 {
					byteCount += size
					controller.FinishFragment(now, now, size, true)
				}
			}
			return float64(byteCount) / duration.Seconds()
		}
		require.Greater(t, pullBytes(time.Second, starvedLatency/2), 1e6)
		require.InEpsilon(t, starvedBytesPerSecond, pullBytes(yieldDuration, starvedLatency), 0.1)
		pullBytes(2*starvationLifetime, starvedLatency)
		require.Greater(t, pullBytes(time.Second, starvedLatency), 1e6, "the delay has another cause")
	})
}

func TestBurstsOfSlowWritesRaiseTheThresholdToo(t *testing.T) {
	var detector StarvationDetector
	now := time.Unix(1, 0)
	for range 12 {
		now = now.Add(starvationLifetime * 5 / 4)
		for range minStarvedCount {
			detector.RecordLiveWrite(now, starvedLatency)
		}
	}
	require.False(t, detector.IsStarved(now))
}
