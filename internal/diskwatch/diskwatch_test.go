package diskwatch

import (
	"context"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ctxtime"
)

func TestOnlyAProbeBeyondTheTimeoutIsAStall(t *testing.T) {
	for _, duration := range []time.Duration{0, stallTimeout - time.Second, stallTimeout + time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			require.Equal(t, duration > stallTimeout, waitForStall(ctx, func() error {
				_ = ctxtime.Sleep(ctx, duration)
				return syscall.ENOSPC
			}), "probes of %s", duration)
		})
	}
}

func TestProbeLeavesNoFile(t *testing.T) {
	probe := prober{directory: t.TempDir()}
	require.NoError(t, probe.probeDisk())
	entries, err := os.ReadDir(probe.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
