package watchdog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func requireStallAfter(ctx context.Context, t *testing.T, expected time.Duration) {
	startTime := time.Now()
	<-ctx.Done()
	require.Equal(t, expected, time.Since(startTime))
	require.ErrorIs(t, context.Cause(ctx), ErrStalled)
}

func TestReportAndSuspendDelayTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 5 {
			time.Sleep(50 * time.Second)
			ReportProgress(ctx)
		}
		Suspend(ctx)
		time.Sleep(time.Hour)
		Resume(ctx)
		requireStallAfter(ctx, t, time.Minute)
	})
}

func TestWatchdogGivesEachOperationItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watchdog Watchdog
		for _, timeout := range []time.Duration{time.Second, time.Minute, time.Hour} {
			previous := watchdog.StartOperation(t.Context(), time.Minute)
			time.Sleep(10 * time.Second)
			watchdog.EndOperation()
			require.ErrorIs(t, context.Cause(previous), context.Canceled)
			requireStallAfter(watchdog.StartOperation(t.Context(), timeout), t, timeout)
			watchdog.EndOperation()
		}
	})
}
