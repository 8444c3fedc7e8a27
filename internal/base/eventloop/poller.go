package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 128
	// maxWaitDuration fits the 32 bits of a timeout in milliseconds.
	maxWaitDuration = time.Hour
)

// poller is an edge-triggered epoll instance.
type poller struct {
	epoll, eventfd int
	events         [maxEventCount]unix.EpollEvent
	// watches maps an id, which unlike a descriptor is not reused, to its func(events uint32). The eventfd has id 0.
	mutex       sync.RWMutex
	watches     map[int32]func(events uint32)
	lastWatchID int32
}

// newPoller panics if the process has no two descriptors left, as the runtime's poller does.
func newPoller() *poller {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	eventfd, eventfdErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	// Each write to the eventfd is an edge, so its counter is never read.
	watchErr := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, eventfd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET})
	if err := errors.Join(epollErr, eventfdErr, watchErr); err != nil {
		panic(fmt.Errorf("create the event loop's epoll instance: %w", err))
	}
	return &poller{epoll: epoll, eventfd: eventfd, watches: map[int32]func(uint32){}}
}

// Watch calls notify on each edge of the selected epoll events of descriptor, until cancel is called.
// notify may only schedule jobs. The caller closes descriptor after cancel.
func Watch(descriptor int, events uint32, notify func(events uint32)) (cancel func(), err error) {
	startLoop()
	p := processLoop.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastWatchID++
	id := p.lastWatchID
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: id}); err != nil {
		return nil, fmt.Errorf("watch descriptor %d: %w", descriptor, err)
	}
	p.watches[id] = notify
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.watches, id)
	}, nil
}

var eventfdIncrement = binary.NativeEndian.AppendUint64(nil, 1)

func (p *poller) interruptWait() {
	_, _ = unix.Write(p.eventfd, eventfdIncrement) // It fails only if the counter reaches 2^64.
}

// waitForEvents calls onReturn, and then the notify function of each event.
func (p *poller) waitForEvents(timeout time.Duration, onReturn func()) {
	count, err := unix.EpollWait(p.epoll, p.events[:], int((min(timeout, maxWaitDuration) + time.Millisecond - 1).Milliseconds()))
	if err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Errorf("wait for events: %w", err))
	}
	onReturn()
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for index := range count {
		if notify := p.watches[p.events[index].Fd]; notify != nil {
			notify(p.events[index].Events)
		}
	}
}
