package eventloop

import (
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
)

const (
	// maxMeanTaskDuration is about the CPU time of a hand-off to another thread and back.
	maxMeanTaskDuration = 120 * time.Microsecond
	// taskSampleDivisor is the inverse weight of one task in the moving average.
	taskSampleDivisor = 16
)

// TaskRunner runs independent tasks of one kind that may block but usually do not, such as reads of cached
// pages. They run on the loop while their mean duration is short. A task that blocks there delays the loop
// once: until it returns, the others get goroutines. The zero value is ready for use.
type TaskRunner struct {
	// meanDuration is a moving average. Concurrent updates may lose a sample.
	meanDuration atomic.Int64
	// hasInlineTask is true while a task runs that was started as a Job.
	hasInlineTask atomic.Bool
}

// StartTask does not block. It passes a task that must not run on the loop to startGoroutine.
func (r *TaskRunner) StartTask(task func(), startGoroutine func(func())) {
	runTimed := func() {
		startTime := clock.ReadClock()
		task()
		mean := r.meanDuration.Load()
		r.meanDuration.Store(mean + (int64(clock.ReadClock()-startTime)-mean)/taskSampleDivisor)
	}
	if !processLoop.isStarted.Load() || r.isSlow() {
		startGoroutine(runTimed)
		return
	}
	NewJob(PriorityInput, func() {
		if r.isSlow() || r.hasInlineTask.Swap(true) {
			startGoroutine(runTimed)
			return
		}
		defer r.hasInlineTask.Store(false)
		runTimed()
	}).Schedule()
}

func (r *TaskRunner) isSlow() bool { return r.meanDuration.Load() > int64(maxMeanTaskDuration) }
