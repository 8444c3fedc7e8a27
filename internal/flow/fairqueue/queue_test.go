package fairqueue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestFairQueueAlternatesTenantsAndExpiresHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, admitted := &Queue{capacity: 3}, make(chan string, 10)
		abandoned, cancel := context.WithCancel(t.Context())
		for _, name := range []string{"greedy", "greedy", "greedy", "greedy", "abandoned", "modest"} {
			go func() {
				ctx := t.Context()
				if name == "abandoned" {
					ctx = abandoned
				}
				if _, err := queue.AcquireCost(ctx, ids.NewTenant(name), 2, time.Second); err == nil {
					admitted <- name
				}
			}()
			synctest.Wait()
		}
		cancel()
		startTime := time.Now()
		for index, expected := range []string{"greedy", "greedy", "modest", "greedy", "greedy"} {
			require.Equal(t, expected, <-admitted)
			require.Equal(t, time.Duration(index)*time.Second, time.Since(startTime))
		}
		releaseCost, err := queue.AcquireCost(t.Context(), ids.Tenant{}, 100, time.Second)
		require.NoError(t, err)
		releaseCost()
		releaseCost()
		require.Zero(t, queue.usedCost)
		require.Empty(t, queue.waiters)
	})
}
