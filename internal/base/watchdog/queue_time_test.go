package watchdog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueTimeCountsTowardsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, queueTime = 4 * time.Second, 3 * time.Second
		startTime := time.Now()
		ctx, cancel := WithTimeout(t.Context(), timeout)
		defer cancel()
		time.Sleep(queueTime)
		AddQueueTime(ctx, queueTime)
		ReportProgress(ctx)
		<-ctx.Done()
		require.Equal(t, timeout, time.Since(startTime))
	})
}

func TestQueuedOperationExpiresBeforeTheTimerOfItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, queueTime = 4 * time.Second, 3 * time.Second
		var watchdog Watchdog
		watchdog.StartOperation(t.Context(), timeout)
		watchdog.EndOperation()
		startTime := time.Now()
		ctx := watchdog.StartQueuedOperation(t.Context(), timeout, queueTime)
		ReportProgress(ctx)
		<-ctx.Done()
		require.Equal(t, timeout-queueTime, time.Since(startTime))
	})
}
