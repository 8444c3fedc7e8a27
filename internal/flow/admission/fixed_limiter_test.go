package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestFixedLimiterServesTheLightestTenantAfterTheHoldTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, startTime := newFixedLimiter(1), time.Now()
		limiter.onUse = func() {}
		canceled, cancel := context.WithCancel(t.Context())
		var requests sync.WaitGroup
		waits := []time.Duration{-1, -1, -1, -1}
		for index, ctx := range []context.Context{t.Context(), canceled, t.Context(), t.Context()} {
			requests.Go(func() {
				if permit, err := limiter.WaitForPermit(ctx, Account{ids.Tenant{byte(index / 3)}, ClassBulk}, 1); err == nil {
					waits[index] = time.Since(startTime)
					permit.ReleaseWithin(time.Second)
				}
			})
			synctest.Wait()
		}
		cancel()
		requests.Wait()
		require.Equal(t, []time.Duration{0, -1, 2 * time.Second, time.Second}, waits)
	})
}
