package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) {
	startLoop()
	m.Run()
}

func runJob() {
	done := make(chan struct{})
	NewJob(PriorityInput, func() { close(done) }).Schedule()
	<-done
}

// The test hangs if a Schedule is lost, and the race detector reports runs that overlap.
func TestEveryScheduleIsFollowedByARun(t *testing.T) {
	const jobCount, senderCount, roundCount = 6, 4, 2000
	var senders sync.WaitGroup
	runCounts := make([]int, jobCount)
	for index := range jobCount {
		requests := make(chan chan int, senderCount)
		job := NewJob(Priority(index)%priorityCount, func() {
			for len(requests) > 0 {
				runCounts[index]++
				<-requests <- runCounts[index]
			}
		})
		for range senderCount {
			senders.Go(func() {
				replies := make(chan int, 1)
				for range roundCount {
					requests <- replies
					job.Schedule()
					<-replies
				}
			})
		}
	}
	senders.Wait()
	for _, runCount := range runCounts {
		require.Equal(t, senderCount*roundCount, runCount)
	}
}

func TestBlockedOrExitedJobDoesNotStopOthers(t *testing.T) {
	for _, leavesLoop := range []bool{false, true} {
		started, resume, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
		var job *Job
		job = NewJob(PriorityInput, func() {
			if leavesLoop {
				job.LeaveLoop()
			}
			close(started)
			<-resume
			close(finished)
		})
		job.Schedule()
		<-started
		runJob()
		close(resume)
		<-finished
	}
	NewJob(PriorityInput, runtime.Goexit).Schedule()
	runJob()
}

func TestJobThatReschedulesItselfDoesNotHideEvents(t *testing.T) {
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	var busy *Job
	busy = NewJob(PriorityInput, func() {
		if !isStopped.Load() {
			busy.Schedule()
		}
	})
	busy.Schedule()

	eventfd, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
	require.NoError(t, err)
	defer unix.Close(eventfd)
	runs := make(chan struct{}, 1)
	output := NewJob(PriorityOutput, func() { runs <- struct{}{} })
	cancel, err := Watch(eventfd, unix.EPOLLIN, func(uint32) { output.Schedule() })
	require.NoError(t, err)
	defer cancel()
	for range 10 {
		_, err = unix.Write(eventfd, eventfdIncrement)
		require.NoError(t, err)
		<-runs
	}
}
