package linkproxy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
)

const (
	// minWakeInterval makes close deadlines share a wake-up.
	minWakeInterval = 100 * time.Microsecond
	// maxPollInterval is the longest wait that ignores the sockets. Their timestamps make up for the later read,
	// except that two writes which one read returns both get the time of the second.
	maxPollInterval = 200 * time.Microsecond
	// idleTimeout is the time without traffic after which a loop releases its processor.
	idleTimeout   = 100 * time.Millisecond
	maxEventCount = 256
	// maxReadsPerIteration bounds the time between two deliveries.
	maxReadsPerIteration = 8
	// wakeEventID marks the events of the timer and of the task queue. Socket ids count from 1.
	wakeEventID = 0
	// noWait and noTimeout are timeouts of epoll_wait.
	noWait    = 0
	noTimeout = -1
)

// runningLoopCount counts the loops of all proxies in the process.
var runningLoopCount atomic.Int32

// eventLoop forwards a set of connections. Except for postTask and stop, only its own goroutine uses it.
type eventLoop struct {
	epollDescriptor, timerDescriptor, taskDescriptor int

	startTime     time.Time
	timerDeadline time.Duration
	// wakeTime is when the last wait that ignored the sockets ended.
	wakeTime     time.Duration
	links        [3]*link
	failures     failureQueue
	timers       timerHeap
	reader       timestampReader
	isCapped     bool
	faults       faults
	connections  map[*connection]struct{}
	sockets      map[int32]*socket
	lastSocketID int32
	// receivers is the scratch space of deliverSegments.
	receivers      []*connection
	processorCount int
	// bufferedByteCount is the sum of the queue lengths of all streams.
	bufferedByteCount int
	isStopping        bool
	stopped           chan struct{}

	taskMutex sync.Mutex
	tasks     []func()
}

func startEventLoop(options Options, failures failureQueue) (*eventLoop, error) {
	l := &eventLoop{
		startTime:      time.Now(),
		links:          [3]*link{newLink(options), newLink(options), siteLinkIndex: newLink(Options{})},
		failures:       failures,
		isCapped:       options.BandwidthMbit > 0,
		faults:         newFaults(map[ids.NodeID]bool{}),
		processorCount: runtime.GOMAXPROCS(0),
		connections:    map[*connection]struct{}{},
		sockets:        map[int32]*socket{},
		stopped:        make(chan struct{}),
	}
	var epollErr, timerErr, taskErr error
	l.epollDescriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	l.timerDescriptor, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	l.taskDescriptor, taskErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(epollErr, timerErr, taskErr,
		l.watchDescriptor(l.timerDescriptor, wakeEventID, unix.EPOLLIN), l.watchDescriptor(l.taskDescriptor, wakeEventID, unix.EPOLLIN))
	if err != nil {
		l.closeDescriptors()
		return nil, err
	}
	go l.run()
	return l, nil
}

// watchDescriptor is edge-triggered, so the timer and the task counter signal again without being read.
func (l *eventLoop) watchDescriptor(descriptor int, id int32, events uint32) error {
	return unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: id})
}

func (l *eventLoop) closeDescriptors() {
	for _, descriptor := range []int{l.epollDescriptor, l.timerDescriptor, l.taskDescriptor} {
		_ = unix.Close(descriptor)
	}
}

// postTask makes the loop's goroutine run task.
func (l *eventLoop) postTask(task func()) {
	l.taskMutex.Lock()
	defer l.taskMutex.Unlock()
	l.tasks = append(l.tasks, task)
	_, _ = unix.Write(l.taskDescriptor, binary.NativeEndian.AppendUint64(nil, 1)) // Fails only if the 64-bit counter overflows.
}

func (l *eventLoop) stop() {
	l.postTask(func() { l.isStopping = true })
	<-l.stopped
}

func (l *eventLoop) getTime() time.Duration { return time.Since(l.startTime) }

func (l *eventLoop) run() {
	runningLoopCount.Add(1)
	defer runningLoopCount.Add(-1)
	events := make([]unix.EpollEvent, maxEventCount)
	for threadID := 0; !l.isStopping; {
		// runtime.LockOSThread would add two thread hand-offs to each preemption, which occurs every 10 ms.
		if current := unix.Gettid(); current != threadID {
			threadID = current
			_ = setThreadScheduling(HasRaisedPriority()) // The loop also works with the default scheduling.
		}
		count, err := l.waitForEvents(events)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			panic(fmt.Errorf("epoll_wait on descriptor %d: %w", l.epollDescriptor, err))
		}
		for _, event := range events[:count] {
			if event.Fd == wakeEventID {
				l.runTasks()
			} else if ready := l.sockets[event.Fd]; ready != nil {
				ready.recordEvents(event.Events)
				ready.connection.advanceStreams()
			}
		}
		for _, current := range l.links {
			l.readSegments(current)
		}
	}
	for open := range l.connections {
		open.closeSockets()
	}
	l.closeDescriptors()
	close(l.stopped)
}

func (l *eventLoop) runTasks() {
	l.taskMutex.Lock()
	tasks := l.tasks
	l.tasks = nil
	l.taskMutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// readSegments also delivers, so that a burst of reads delays no arrival.
func (l *eventLoop) readSegments(current *link) {
	for range current.sparse.getLength() + maxReadsPerIteration {
		sender := current.takeSender(l.deliverSegments())
		if sender == nil {
			break
		}
		sender.readSegment()
	}
}

// deliverSegments writes the segments that have arrived, and returns the time up to which it did.
// Segments of one stream share a write, so a loop that falls behind has less to do per segment.
func (l *eventLoop) deliverSegments() time.Duration {
	now := l.getTime()
	for _, current := range l.links {
		for arrived, ok := current.takeArrival(now); ok; arrived, ok = current.takeArrival(now) {
			if arrived.extraDelay > 0 {
				l.delaySegment(arrived)
				continue
			}
			arrived.stream.receiveSegment(arrived.size)
			l.receivers = append(l.receivers, arrived.stream.connection)
		}
	}
	l.expireTimers(now)
	for _, receiver := range l.receivers {
		if !receiver.isClosed {
			receiver.advanceStreams()
		}
	}
	clear(l.receivers)
	l.receivers = l.receivers[:0]
	return now
}

// waitForEvents blocks until the next deadline. If that is more than maxPollInterval away, an event also ends the wait.
func (l *eventLoop) waitForEvents(events []unix.EpollEvent) (int, error) {
	deadline, now := min(l.links[0].getDeadline(), l.links[1].getDeadline(), l.links[siteLinkIndex].getDeadline(), l.timers.getDeadline()), l.getTime()
	if deadline <= now {
		return waitForEpoll(l.epollDescriptor, events, noWait, true)
	}
	isRaw := l.canKeepProcessor(now)
	if deadline = max(deadline, l.wakeTime+minWakeInterval); deadline != noDeadline && deadline != l.timerDeadline {
		l.timerDeadline = deadline
		if err := setTimer(l.timerDescriptor, deadline-now); err != nil {
			panic(fmt.Errorf("timerfd_settime on descriptor %d: %w", l.timerDescriptor, err))
		}
	}
	if deadline-now > maxPollInterval {
		return waitForEpoll(l.epollDescriptor, events, noTimeout, isRaw)
	}
	waitForTimer(l.timerDescriptor, isRaw)
	l.wakeTime = l.deliverSegments()
	return waitForEpoll(l.epollDescriptor, events, noWait, true)
}

// canKeepProcessor reports whether the loop may block without telling the runtime. Otherwise the runtime's monitor
// thread polls every 20 µs to take the processor back, which is a third of the proxy's CPU time. A loop that keeps
// its processor gets a preemption signal every 10 ms, so an idle one releases it.
func (l *eventLoop) canKeepProcessor(now time.Duration) bool {
	isIdle := now-max(l.links[0].idleTime, l.links[1].idleTime, l.links[2].idleTime) > idleTimeout
	return !isIdle && 2*int(runningLoopCount.Load()) <= l.processorCount
}

func (l *eventLoop) applyFaults() {
	for open := range l.connections {
		open.applyFaults()
	}
}
