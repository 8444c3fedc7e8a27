package syncutil

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRequestsShareOnlyARunThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runs := NewSharedRuns[string, int64](1)
		var runCount atomic.Int64
		requireResult := func(minNumber RunNumber, expected int64) {
			result, err := runs.GetResult(t.Context(), "key", minNumber, func() int64 {
				defer time.Sleep(time.Second)
				return runCount.Add(1)
			})
			assert.NoError(t, err)
			assert.Equal(t, expected, result)
		}
		var requests sync.WaitGroup
		requests.Go(func() { requireResult(runs.GetNextNumber(), 1) })
		synctest.Wait()
		duringFirstRun := runs.GetNextNumber()
		for range 10 {
			requests.Go(func() { requireResult(duringFirstRun, 2) })
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := runs.GetResult(ctx, "key", duringFirstRun, nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		requests.Wait()
		requireResult(duringFirstRun, 2)
		requireResult(runs.GetNextNumber(), 3)
	})
}
