package eventloop

import (
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
)

// Priority orders the jobs of one pass, so that one write covers all the work of the pass.
type Priority uint8

const (
	// PriorityInput is for jobs that handle events.
	PriorityInput Priority = iota
	// PriorityBatch is for jobs that collect the results of those.
	PriorityBatch
	// PriorityOutput is for jobs that write to a socket or a disk.
	PriorityOutput
	priorityCount
)

// The bits of Job.state.
const (
	// stateScheduled is set by Schedule, and cleared when a run starts.
	stateScheduled = 1 << iota
	// stateOwned is set while the job is queued or runs.
	stateOwned
)

// Job is a function that runs after each Schedule. Its runs never overlap, and each happens before the next.
type Job struct {
	loop     *loop
	priority Priority
	run      func()
	state    atomic.Uint32

	// The fields below belong to whoever has set stateOwned.

	isSlow bool
	// inlineStartTime is 0 unless the current run started on the loop's goroutine.
	inlineStartTime time.Duration
	next            *Job
}

// NewJob returns a job that is not scheduled. If run blocks without LeaveLoop, other jobs wait for 1 to 20 ms.
func NewJob(priority Priority, run func()) *Job {
	return &Job{loop: &processLoop, priority: priority, run: run}
}

// Schedule makes a run start after the call. It does not block, and never runs the job itself.
func (j *Job) Schedule() {
	if j.state.Or(stateScheduled|stateOwned)&stateOwned == 0 {
		j.loop.enqueueJob(j)
	}
	j.loop.replaceIfStalled()
}

// RunOrSchedule runs the job on the calling goroutine if Schedule would have to wake the loop for it.
func (j *Job) RunOrSchedule() {
	if j.loop.isIdle() && j.state.CompareAndSwap(0, stateOwned) {
		j.runOnce(0)
	} else {
		j.Schedule()
	}
}

// LeaveLoop lets the loop continue without the current run. The job calls it before it blocks or computes for long.
func (j *Job) LeaveLoop() { j.loop.replaceLoop(j.inlineStartTime) }

func (j *Job) runOnce(inlineStartTime time.Duration) {
	j.state.Swap(stateOwned)
	j.inlineStartTime = inlineStartTime
	startTime := clock.ReadClock()
	j.run()
	j.isSlow = clock.ReadClock()-startTime > maxInlineDuration
	if !j.state.CompareAndSwap(stateOwned, 0) {
		j.loop.enqueueJob(j)
	}
}

// jobQueue is a linked list, so that scheduling allocates nothing. An empty one is the zero value.
type jobQueue struct{ head, tail *Job }

func (q *jobQueue) push(job *Job) {
	if q.head == nil {
		q.head = job
	} else {
		q.tail.next = job
	}
	q.tail = job
}

func (q *jobQueue) pop() *Job {
	job := q.head
	if job == q.tail {
		*q = jobQueue{}
	} else {
		q.head, job.next = job.next, nil
	}
	return job
}
