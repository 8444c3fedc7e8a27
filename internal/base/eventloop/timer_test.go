package eventloop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clock"
)

// The short delays keep the loop busy, and the long ones let it park. The test hangs if a wait misses a new timer.
func TestTimerEndsTheWaitAndIsNeverEarly(t *testing.T) {
	distant := AfterFunc(never, func() { t.Error("the timer with the maximum delay has expired") })
	for _, delay := range []time.Duration{0, time.Millisecond / 2, 4 * maxBusyPassInterval, time.Millisecond} {
		for range 20 {
			startTime, expiryTimes := clock.ReadClock(), make(chan time.Duration, 1)
			timer := AfterFunc(time.Hour, func() { expiryTimes <- clock.ReadClock() })
			timer.Reset(delay)
			require.GreaterOrEqual(t, <-expiryTimes-startTime, delay)
			require.False(t, timer.Stop())
		}
	}
	require.True(t, distant.Stop())
}

func TestCallbackRunsUnlessStopSucceeds(t *testing.T) {
	var callers sync.WaitGroup
	var runCount, expectedCount atomic.Int32
	for range 500 {
		callers.Go(func() {
			runs := make(chan int32, 1)
			timer := AfterFunc(rand.N(4*time.Millisecond), func() { runs <- runCount.Add(1) })
			if time.Sleep(rand.N(5 * time.Millisecond)); !timer.Stop() {
				expectedCount.Add(1)
				<-runs
			}
			assert.False(t, timer.Stop())
		})
	}
	callers.Wait()
	lastExpired := make(chan struct{})
	AfterFunc(5*time.Millisecond, func() { close(lastExpired) })
	<-lastExpired
	require.Equal(t, expectedCount.Load(), runCount.Load())
}

func TestBlockedCallbackDoesNotStopOtherTimers(*testing.T) {
	secondExpired, finished := make(chan struct{}), make(chan struct{})
	AfterFunc(4*maxBusyPassInterval, func() {
		AfterFunc(time.Millisecond, func() { close(secondExpired) })
		<-secondExpired
		close(finished)
	})
	<-finished
}

// The test hangs if a request is lost, and the race detector reports runs that overlap.
func TestEveryRunOrScheduleIsFollowedByARun(t *testing.T) {
	const senderCount, roundCount = 4, 2000
	requests, runCount := make(chan chan int, senderCount), 0
	job := NewJob(PriorityOutput, func() {
		for len(requests) > 0 {
			runCount++
			<-requests <- runCount
		}
	})
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			replies := make(chan int, 1)
			for range roundCount {
				requests <- replies
				job.RunOrSchedule()
				<-replies
			}
		})
	}
	senders.Wait()
	require.Equal(t, senderCount*roundCount, runCount)
}
