package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
)

func TestRequestThatWaitedForTheThrottleIsRefusedBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTimeout = 3800 * time.Millisecond
		limiter, account := newFixedLimiter(1), Account{Class: ClassBulk}
		limiter.onUse = func() {}
		limiter.takePermit(account, 1)
		ctx, cancel := watchdog.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		time.Sleep(maxThrottleWait)
		_, err := limiter.AcquirePermit(ctx, account, 1)
		require.True(t, problem.HasCode(err, problem.Overloaded), "AcquirePermit returned %v", err)
		require.Equal(t, waitTimeout, watchdog.GetUsedTime(ctx))
	})
}
