package linkproxy

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls in this file are raw, for the reason given in package rawsocket.

// timestampReader holds the arguments of recvmsg, so that a read allocates nothing.
type timestampReader struct {
	message unix.Msghdr
	vector  unix.Iovec
	control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
}

// readWithTimestamp reads from a non-blocking socket with SO_TIMESTAMPNS. receiveTime is when the kernel received
// the last of the bytes, or zero if it did not record that.
func (r *timestampReader) readWithTimestamp(descriptor int, buffer []byte) (count int, receiveTime time.Time, err error) {
	r.vector.Base, r.control.header = &buffer[0], unix.Cmsghdr{}
	r.vector.SetLen(len(buffer))
	r.message = unix.Msghdr{Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
	r.message.SetControllen(int(unsafe.Sizeof(r.control)))
	count, err = convertResult(unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.message)), 0))
	if r.control.header.Type == unix.SCM_TIMESTAMPNS {
		receiveTime = time.Unix(r.control.timestamp.Unix())
	}
	return count, receiveTime, err
}

// writeSocket writes to a non-blocking socket.
func writeSocket(descriptor int, data []byte) (int, error) {
	return convertResult(unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data))))
}

func setTimer(descriptor int, delay time.Duration) error {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, err := convertResult(unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0))
	return err
}

// waitForEpoll is epoll_wait. With isRaw, the thread keeps its processor of the runtime while it blocks.
func waitForEpoll(descriptor int, events []unix.EpollEvent, timeoutMilliseconds int, isRaw bool) (int, error) {
	if !isRaw {
		return unix.EpollWait(descriptor, events, timeoutMilliseconds)
	}
	return convertResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT,
		uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMilliseconds), 0, 0))
}

// waitForTimer returns when a timerfd has expired, or earlier for a signal. isRaw is as in waitForEpoll.
func waitForTimer(descriptor int, isRaw bool) {
	polls := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	if !isRaw {
		_, _ = unix.Poll(polls, noTimeout)
		return
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polls[0])), 1, 0, 0, 0, 0)
}

func convertResult(result, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
