package eventloop

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAtMostOneBlockedTaskRunsOnTheLoop(t *testing.T) {
	const taskCount = 100
	var runner TaskRunner
	var started sync.WaitGroup
	var goroutineCount atomic.Int32
	resume := make(chan struct{})
	defer close(resume)
	started.Add(taskCount)
	for range taskCount {
		runner.StartTask(func() {
			started.Done()
			<-resume
		}, func(task func()) {
			goroutineCount.Add(1)
			go task()
		})
	}
	started.Wait()
	require.EqualValues(t, taskCount-1, goroutineCount.Load())
	runJob()
}

func TestTaskAfterALongOneGetsAGoroutine(t *testing.T) {
	var runner TaskRunner
	runner.StartTask(func() { time.Sleep(2 * taskSampleDivisor * maxMeanTaskDuration) }, func(task func()) { go task() })
	require.Eventually(t, runner.isSlow, time.Minute, time.Millisecond)
	hasGoroutine := false
	runner.StartTask(func() {}, func(func()) { hasGoroutine = true })
	require.True(t, hasGoroutine)
}
