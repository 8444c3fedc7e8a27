package linkproxy

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
)

const (
	noDescriptor = -1
	// cappedReceiveBufferSize replaces autotuning, which would hide many megabytes in front of the router queue.
	cappedReceiveBufferSize = 256 << 10
	// maxReadLag is the longest wait in a socket that counts towards the delay. It bounds the burst after a cut or
	// after back-pressure, and the error from a step of the wall clock, which the kernel's timestamps use.
	maxReadLag = 5 * time.Millisecond
)

// socket is the proxy's end of the TCP connection with one process.
type socket struct {
	connection *connection
	process    ids.NodeID
	id         int32
	// descriptor is noDescriptor on the target's side until the first bytes arrive there.
	descriptor             int
	isReadable, isWritable bool
	// receiveTime is when the last byte of the latest read reached the socket.
	receiveTime time.Duration
	// hasHungUp is true once the process has closed its end. Unread bytes may remain.
	hasHungUp bool
	// isDead is true once the process has been down during the lifetime of the connection.
	isDead bool
}

// isGone reports whether the process can no longer receive bytes.
func (s *socket) isGone() bool { return s.hasHungUp || s.isDead }

func (s *socket) attachDescriptor(descriptor int) error {
	loop := s.connection.loop
	loop.lastSocketID = max(loop.lastSocketID+1, 1)
	s.descriptor, s.id = descriptor, loop.lastSocketID
	loop.sockets[s.id] = s
	err := errors.Join(unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	if loop.isCapped {
		err = errors.Join(err, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, cappedReceiveBufferSize))
	}
	return errors.Join(err, loop.watchDescriptor(descriptor, s.id, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP))
}

// startConnect does not block. The outcome is reported by an event.
func (s *socket) startConnect(address netip.AddrPort) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = unix.Connect(descriptor, &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())})
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		return errors.Join(err, unix.Close(descriptor))
	}
	return s.attachDescriptor(descriptor)
}

func (s *socket) recordEvents(events uint32) {
	s.hasHungUp = s.hasHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	s.isReadable = s.isReadable || events&unix.EPOLLIN != 0 || s.hasHungUp
	s.isWritable = s.isWritable || events&unix.EPOLLOUT != 0
}

func (s *socket) readBytes(buffer []byte) (count int, err error) {
	loop := s.connection.loop
	count, receiveTime, err := loop.reader.readWithTimestamp(s.descriptor, buffer)
	now := time.Now()
	s.receiveTime = now.Sub(loop.startTime) - computeReadLag(receiveTime, now)
	return count, err
}

// computeReadLag returns how long bytes have waited in a socket. receiveTime is zero if the kernel reported none.
func computeReadLag(receiveTime, now time.Time) time.Duration {
	if receiveTime.IsZero() {
		return 0
	}
	return min(max(now.Sub(receiveTime), 0), maxReadLag)
}

func (s *socket) closeDescriptor(shouldReset bool) {
	if s.descriptor == noDescriptor {
		return
	}
	if shouldReset {
		_ = unix.SetsockoptLinger(s.descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	// Closing alone leaves the registration in place while a forked child still shares the descriptor.
	_ = unix.EpollCtl(s.connection.loop.epollDescriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	_ = unix.Close(s.descriptor)
	delete(s.connection.loop.sockets, s.id)
	s.descriptor = noDescriptor
}
