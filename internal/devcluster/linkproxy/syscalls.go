package linkproxy

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The non-blocking system calls in this file are raw, for the reason given in package rawsocket.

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

// pollEvents is epoll_wait with a timeout of 0.
func pollEvents(descriptor int, events []unix.EpollEvent) (int, error) {
	return convertResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0))
}

// requestShortTimeSlice lets the calling thread preempt others when it wakes, with an unchanged share of the CPU.
// It needs no privilege, and has no effect before Linux 6.12.
func requestShortTimeSlice() {
	const minTimeSlice = 100 * time.Microsecond
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		// The flag keeps the nodes, which are child processes, from inheriting the time slice.
		attributes.Runtime, attributes.Flags = uint64(minTimeSlice), unix.SCHED_FLAG_RESET_ON_FORK
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}

func convertResult(result, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
