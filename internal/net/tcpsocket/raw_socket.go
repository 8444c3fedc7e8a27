package tcpsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file makes the reads and writes of a TCP connection raw system calls.
//
// The runtime treats an ordinary system call as one that may block: it wakes its monitor thread, and
// hands the processor to another thread if the call takes over 20 µs, which a send often does. The
// runtime's sockets are non-blocking, so that work is wasted; see journal/thread-wakeups.md.

// maxTransferSize bounds the time for which one call can delay the garbage collector.
const maxTransferSize = 320 << 10

// transfer is one direction of a connection. Its callback is allocated once.
type transfer struct {
	mutex   sync.Mutex
	buffer  []byte
	count   int
	err     error
	attempt func(descriptor uintptr) (isDone bool)
}

func (t *transfer) initialize(call func(int, []byte) (int, error)) {
	t.attempt = func(descriptor uintptr) bool {
		t.count, t.err = call(int(descriptor), t.buffer)
		return !errors.Is(t.err, syscall.EAGAIN)
	}
}

// Receive reads from a non-blocking socket into a prefix of buffer, which must not be empty.
func Receive(descriptor int, buffer []byte) (int, error) {
	return callSocket(syscall.SYS_RECVFROM, descriptor, buffer)
}

// Send writes a prefix of buffer, which must not be empty, to a non-blocking socket.
func Send(descriptor int, buffer []byte) (int, error) {
	return callSocket(syscall.SYS_SENDTO, descriptor, buffer)
}

func callSocket(trap uintptr, descriptor int, buffer []byte) (int, error) {
	for {
		count, _, errno := syscall.RawSyscall6(trap, uintptr(descriptor),
			uintptr(unsafe.Pointer(&buffer[0])), uintptr(min(len(buffer), maxTransferSize)), syscall.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(count), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// Detach closes tcp, a syscall.Conn, and returns a non-blocking descriptor of its socket that the runtime does not poll.
func Detach(tcp net.Conn) (descriptor int, err error) {
	raw, err := tcp.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	_ = tcp.Close() // It fails only if another goroutine has closed tcp.
	return descriptor, errors.Join(controlErr, err)
}

// runOnce transfers a prefix of buffer, which must not be empty. wait is a method of syscall.RawConn.
func (t *transfer) runOnce(name string, wait func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := wait(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.err != nil:
		return 0, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.err)}
	default:
		return t.count, nil
	}
}

type connection struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer transfer
	ahead          readAhead
	bbrRestartTime time.Time
	// returnedLength counts the bytes that Read has returned, and consumedLength those before its latest call.
	returnedLength uint64
	consumedLength atomic.Uint64
}

// Wrap returns a connection that behaves like tcp, deadlines included. tcp must be a *net.TCPConn to gain anything.
func Wrap(tcp net.Conn) net.Conn {
	socket, isTCP := tcp.(*net.TCPConn)
	if !isTCP {
		return tcp
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return tcp
	}
	c := &connection{Conn: tcp, raw: raw}
	c.reader.initialize(Receive)
	c.writer.initialize(Send)
	return c
}

func (c *connection) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	c.consumedLength.Store(c.returnedLength)
	defer func() { c.returnedLength += uint64(count) }()
	if len(c.ahead.unread) > 0 {
		return c.ahead.copyUnread(buffer), nil
	}
	count, err = c.reader.runOnce("read", c.raw.Read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (total int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	c.restartIdleBBR(len(buffer))
	for total < len(buffer) && err == nil {
		var count int
		count, err = c.writer.runOnce("write", c.raw.Write, buffer[total:])
		total += count
	}
	return total, err
}

// NonBlockingWriter is implemented by the result of Wrap for a *net.TCPConn.
type NonBlockingWriter interface {
	// WritePrefix returns the number of bytes that the socket has accepted at once. It is 0 after an error, which
	// the next Write reports. buffer must not be empty, and no Write may be running.
	WritePrefix(buffer []byte) int
}

func (c *connection) WritePrefix(buffer []byte) (count int) {
	_ = c.raw.Control(func(descriptor uintptr) { count, _ = Send(int(descriptor), buffer) })
	return count
}

// CloseWrite lets net/http deliver an early answer before it closes a connection with unread input.
func (c *connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

type listener struct{ net.Listener }

// WrapListener applies Wrap to every accepted connection.
func WrapListener(tcp net.Listener) net.Listener { return listener{tcp} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(accepted), nil
}
