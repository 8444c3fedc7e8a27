package syncutil

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// synctest.Test also fails if a goroutine outlives stop.
func TestWorkerPoolRunsBlockedTasksConcurrentlyAndKeepsFewGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 3 * maxIdleWorkerCount
		stop := make(chan struct{})
		defer close(stop)
		pool := NewWorkerPool(stop)
		for range 2 {
			var startedCount atomic.Int32
			release := make(chan struct{})
			for range taskCount {
				pool.StartTask(func() {
					startedCount.Add(1)
					<-release
				})
			}
			synctest.Wait()
			require.EqualValues(t, taskCount, startedCount.Load())
			require.Zero(t, pool.idleCount.Load())
			close(release)
			synctest.Wait()
			require.EqualValues(t, maxIdleWorkerCount, pool.idleCount.Load())
		}
	})
}
