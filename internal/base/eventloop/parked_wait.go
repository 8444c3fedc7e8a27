package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
)

// parkedWaiter waits for an epoll instance in the runtime's poller, and makes only raw system calls. A blocking
// epoll_wait would wake the runtime's monitor thread, which then polls about 60 times until it takes the processor.
type parkedWaiter struct {
	// file is a second epoll instance. It reports the first one only while a wait has armed it, so
	// the events of a busy loop do not wake the runtime's poller.
	file              *os.File
	raw               syscall.RawConn
	descriptor, epoll int
	// endTime is the read deadline of file.
	endTime time.Duration
}

func newParkedWaiter(epoll int) (*parkedWaiter, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err = errors.Join(err, unix.SetNonblock(descriptor, true), unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, epoll, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})); err != nil {
		return nil, err
	}
	w := &parkedWaiter{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor, epoll: epoll, endTime: never}
	w.raw, err = w.file.SyscallConn()
	return w, err
}

// waitForEvents returns 0 events at endTime, a reading of clock.ReadClock.
func (w *parkedWaiter) waitForEvents(events []unix.EpollEvent, endTime time.Duration) (count int, err error) {
	if endTime != w.endTime {
		var deadline time.Time
		if w.endTime = endTime; endTime != never {
			deadline = time.Now().Add(endTime - clock.ReadClock())
		}
		if err := w.file.SetReadDeadline(deadline); err != nil {
			return 0, err
		}
	}
	readErr := w.raw.Read(func(uintptr) (isDone bool) {
		if count, err = pollEvents(w.epoll, events); count == 0 && err == nil {
			err = unix.EpollCtl(w.descriptor, unix.EPOLL_CTL_MOD, w.epoll, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return count != 0 || err != nil
	})
	if readErr != nil && !errors.Is(readErr, os.ErrDeadlineExceeded) {
		return 0, fmt.Errorf("wait in the runtime's poller: %w", readErr)
	}
	return count, err
}
