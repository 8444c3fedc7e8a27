package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"
)

// maxEventCount ends a run in which the code under test schedules work without bound.
const maxEventCount = 3_000_000

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(added any) { *q = append(*q, added.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// violation is the panic value with which a failed check ends a run.
type violation struct {
	check, detail string
}

func (v violation) Error() string { return v.check + ": " + v.detail }

// scheduler owns the simulated time and the only source of randomness.
type scheduler struct {
	now        time.Duration
	random     *rand.Rand
	queue      eventQueue
	eventCount int
	// trace is nil unless the run is a replay.
	trace io.Writer
	// coverage counts the paths that the run has reached.
	coverage map[string]int
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	if s.eventCount++; s.eventCount > maxEventCount {
		s.failCheck("livelock", "the run has scheduled more than %d events", maxEventCount)
	}
	heap.Push(&s.queue, event{s.now + max(delay, 0), s.eventCount, run})
}

// repeatTask runs task for the rest of the run, at intervals that getInterval returns.
func (s *scheduler) repeatTask(getInterval func() time.Duration, task func()) {
	s.schedule(getInterval(), func() {
		task()
		s.repeatTask(getInterval, task)
	})
}

// advanceTime may be called from inside an event, which models a pause in the middle of that event.
func (s *scheduler) advanceTime(duration time.Duration) {
	endTime := s.now + duration
	for len(s.queue) > 0 && s.queue[0].time <= endTime {
		next := heap.Pop(&s.queue).(event)
		s.now = next.time
		next.run()
	}
	s.now = max(s.now, endTime)
}

// waitUntil fails check unless findUnmetCondition returns "" within timeout.
func (s *scheduler) waitUntil(check string, timeout time.Duration, findUnmetCondition func() string) {
	const pollInterval = 50 * time.Millisecond
	for deadline := s.now + timeout; ; s.advanceTime(pollInterval) {
		unmet := findUnmetCondition()
		if unmet == "" {
			return
		}
		if s.now >= deadline {
			s.failCheck(check, "after %v, %s", timeout, unmet)
		}
	}
}

func (s *scheduler) drawBool(probability float64) bool { return s.random.Float64() < probability }

// drawDuration is log-uniform, so that short and long durations are both frequent.
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), s.random.Float64()))
}

func drawElement[T any](s *scheduler, elements ...T) T { return elements[s.random.IntN(len(elements))] }

// drawRecent returns one of the last count elements.
func drawRecent[T any](s *scheduler, elements []T, count int) T {
	return drawElement(s, elements[max(len(elements)-count, 0):]...)
}

func (s *scheduler) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) failCheck(check, format string, arguments ...any) {
	panic(violation{check, fmt.Sprintf("at %.4f s: %s", s.now.Seconds(), fmt.Sprintf(format, arguments...))})
}
