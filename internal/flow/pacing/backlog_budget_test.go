package pacing

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// Otherwise one shard's owed files could wait until every other shard has drained.
func TestThrottleAdmitsOwedBatchesInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount = 32
		budget := NewBackgroundBudget(NewThrottle(1, func() CPUTimes { return CPUTimes{} }))
		admissions := make(chan int, callerCount)
		for index := range callerCount {
			go func() {
				assert.NoError(t, budget.WaitForFiles(t.Context(), 512))
				admissions <- index
			}()
			time.Sleep(time.Millisecond)
		}
		for index := range callerCount {
			assert.Equal(t, index, <-admissions)
		}
	})
}

func TestOwedListsShareAnEighthOfACoreAmongAnyNumberOfLeaders(t *testing.T) {
	for _, leaderCount := range []int{1, 3, 26} {
		synctest.Test(t, func(t *testing.T) {
			budget, endTime := NewBackgroundBudget(nil), time.Now().Add(8*time.Second)
			var readCount atomic.Int64
			var leaders sync.WaitGroup
			for range leaderCount {
				leaders.Go(func() {
					for ; time.Now().Before(endTime); readCount.Add(1) {
						time.Sleep(time.Millisecond)
						time.Sleep(budget.ReserveOwedListRead(time.Millisecond))
					}
				})
			}
			leaders.Wait()
			assert.InEpsilon(t, 1000, readCount.Load(), 0.05)
		})
	}
}
