package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
)

const maxEventCount = 128

// poller is an edge-triggered epoll instance.
type poller struct {
	epoll, eventfd int
	parked         *parkedWaiter
	events         [maxEventCount]unix.EpollEvent
	// watches maps an id, which unlike a descriptor is not reused, to its func(events uint32). The eventfd has id 0.
	mutex       sync.RWMutex
	watches     map[int32]func(events uint32)
	lastWatchID int32
}

// newPoller panics if the process has no three descriptors left, as the runtime's poller does.
func newPoller() *poller {
	epoll, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	eventfd, eventfdErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	// Each write to the eventfd is an edge, so its counter is never read.
	watchErr := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, eventfd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET})
	parked, parkedErr := newParkedWaiter(epoll)
	if err := errors.Join(epollErr, eventfdErr, watchErr, parkedErr); err != nil {
		panic(fmt.Errorf("create the event loop's epoll instance: %w", err))
	}
	return &poller{epoll: epoll, eventfd: eventfd, parked: parked, watches: map[int32]func(uint32){}}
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
	// It fails only if the counter reaches 2^64.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.eventfd), uintptr(unsafe.Pointer(&eventfdIncrement[0])), uintptr(len(eventfdIncrement)))
}

// waitForEvents calls onReturn, and then the notify function of each event.
func (p *poller) waitForEvents(endTime time.Duration, shouldPark bool, onReturn func()) {
	var count int
	var err error
	if timeout := endTime - clock.ReadClock(); timeout <= 0 {
		count, err = pollEvents(p.epoll, p.events[:])
	} else if shouldPark {
		count, err = p.parked.waitForEvents(p.events[:], endTime)
	} else {
		count, err = unix.EpollWait(p.epoll, p.events[:], int((timeout + time.Millisecond - 1).Milliseconds()))
	}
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

// pollEvents does not block.
func pollEvents(epoll int, events []unix.EpollEvent) (int, error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
