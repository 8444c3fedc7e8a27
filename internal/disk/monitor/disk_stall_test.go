package monitor

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
)

func TestOnlyAProbeBeyondTheTimeoutIsAStall(t *testing.T) {
	for _, duration := range []time.Duration{0, stallTimeout - time.Second, stallTimeout + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			require.Equal(t, duration > stallTimeout, waitForStall(ctx, func() error {
				_ = clock.Sleep(ctx, duration)
				return syscall.ENOSPC
			}, new(atomic.Bool)), "probes of %s", duration)
		})
	}
}

func TestDiskIsSlowUntilAProbeIsFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		var probeDuration atomic.Int64
		go waitForStall(t.Context(), func() error { return clock.Sleep(t.Context(), time.Duration(probeDuration.Load())) }, &isSlow)
		for _, duration := range []time.Duration{slowThreshold / 2, 2 * slowThreshold, 0} {
			probeDuration.Store(int64(duration))
			time.Sleep(stallTimeout)
			for range time.Minute / tickInterval {
				require.Equal(t, duration > slowThreshold, isSlow.Load(), "probes of %s", duration)
				time.Sleep(tickInterval)
			}
		}
	})
}

func TestProbeLeavesNoFile(t *testing.T) {
	probe := prober{directory: t.TempDir()}
	require.NoError(t, probe.probeDisk())
	entries, err := os.ReadDir(probe.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
