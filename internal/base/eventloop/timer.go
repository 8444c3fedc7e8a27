package eventloop

import (
	"container/heap"
	"time"

	"serafin.example/store/internal/base/clock"
)

// Timer is a time.Timer that the loop's own wait observes. A runtime timer wakes one thread when it becomes the
// earliest, and others at its expiry time even if it was stopped. See journal/loop-timers.md.
type Timer struct {
	// runtimeTimer is set instead of all other fields if the loop had not started.
	runtimeTimer *time.Timer
	job          Job

	// The loop's mutex guards the fields below.

	expiryTime time.Duration
	// heapIndex is notPending after the expiry and after Stop.
	heapIndex int
}

const notPending = -1

// AfterFunc is time.AfterFunc, except that callback runs as a Job, and up to 1 ms late. It suits timers that
// start while the loop is active, because waking an idle loop costs more than a runtime timer.
func AfterFunc(delay time.Duration, callback func()) *Timer {
	if !processLoop.isStarted.Load() {
		return NewRuntimeTimer(delay, callback)
	}
	timer := &Timer{job: Job{loop: &processLoop, priority: PriorityInput, run: callback}, heapIndex: notPending}
	timer.Reset(delay)
	return timer
}

// NewRuntimeTimer is time.AfterFunc, for a timer that must not depend on the loop.
func NewRuntimeTimer(delay time.Duration, callback func()) *Timer {
	return &Timer{runtimeTimer: time.AfterFunc(delay, callback)}
}

// Reset makes the timer expire after delay, whether or not it is pending.
func (t *Timer) Reset(delay time.Duration) {
	if t.runtimeTimer != nil {
		t.runtimeTimer.Reset(delay)
		return
	}
	l, now := t.job.loop, clock.ReadClock()
	l.mutex.Lock()
	if t.expiryTime = now + min(delay, never-now); t.heapIndex == notPending {
		heap.Push(&l.timers, t)
	} else {
		heap.Fix(&l.timers, t.heapIndex)
	}
	if t.expiryTime < l.waitEndTime {
		l.interruptAndUnlock()
	} else {
		l.mutex.Unlock()
	}
}

// Stop reports whether it has prevented a run of the callback.
func (t *Timer) Stop() bool {
	if t.runtimeTimer != nil {
		return t.runtimeTimer.Stop()
	}
	l := t.job.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isPending := t.heapIndex != notPending
	if isPending {
		heap.Remove(&l.timers, t.heapIndex)
	}
	return isPending
}

// popExpiredTimer returns nil if no timer has expired.
func (l *loop) popExpiredTimer(now time.Duration) *Timer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.timers.getEarliestTime() > now {
		return nil
	}
	return heap.Pop(&l.timers).(*Timer)
}

// timerHeap implements heap.Interface.
type timerHeap []*Timer

func (h timerHeap) getEarliestTime() time.Duration {
	if len(h) == 0 {
		return never
	}
	return h[0].expiryTime
}

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(first, second int) bool { return h[first].expiryTime < h[second].expiryTime }

func (h timerHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *timerHeap) Push(element any) {
	timer := element.(*Timer)
	timer.heapIndex, *h = len(*h), append(*h, timer)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	timer := (*h)[lastIndex]
	timer.heapIndex, (*h)[lastIndex] = notPending, nil
	*h = (*h)[:lastIndex]
	return timer
}
