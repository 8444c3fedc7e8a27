package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/net/tcpsocket"
)

// receiveBuffers holds the buffers of the reads that are running, so an idle connection has none.
var receiveBuffers = sync.Pool{New: func() any { return new([maxWriteSize]byte) }}

// errWouldBlock is temporary, so crypto/tls keeps its state and the read can be repeated.
var errWouldBlock net.Error = unix.EAGAIN

// polledDriver moves the bytes of a connection in jobs of the event loop. It replaces the TCP
// connection under TLS, for which Read returns what the last system call received.
type polledDriver struct {
	net.Conn
	session             *session
	readJob, writeJob   *eventloop.Job
	hasHungUp, isOutput atomic.Bool

	// received belongs to readJob.
	received []byte
	// ciphertext, which the socket has not accepted yet, belongs to writeJob.
	ciphertext []byte

	// mutex keeps descriptor from being closed, and its number reused, during a system call.
	mutex       sync.RWMutex
	descriptor  int
	cancelWatch func()
}

// runPolled serves a session on the event loop until its connection fails.
func runPolled(s *session) error {
	d := &polledDriver{Conn: s.socket.Conn, session: s}
	d.readJob, d.writeJob = eventloop.NewJob(eventloop.PriorityInput, d.readFrames), eventloop.NewJob(eventloop.PriorityOutput, d.writeFrames)
	s.socket.Conn = d
	var err error
	// The runtime's poller must forget the socket, or it would wake a thread for every message.
	if d.descriptor, err = tcpsocket.Detach(s.tcp); err != nil {
		return err
	}
	defer d.closeDescriptor()
	if d.cancelWatch, err = eventloop.Watch(d.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP, d.handleEvents); err != nil {
		return err
	}
	d.readJob.Schedule() // The handshake may have read the first frames already.
	s.connection.attachWriter(d)
	return s.connection.waitForFailure()
}

func (d *polledDriver) scheduleWrite() { d.writeJob.Schedule() }

func (d *polledDriver) writeDirectly() { d.writeJob.RunOrSchedule() }

func (d *polledDriver) closeDescriptor() {
	if d.cancelWatch != nil {
		d.cancelWatch()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_ = unix.Close(d.descriptor)
	d.descriptor = -1
}

func (d *polledDriver) handleEvents(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		d.hasHungUp.Store(true)
	}
	if events&^unix.EPOLLOUT != 0 {
		d.readJob.Schedule()
	}
	if events&unix.EPOLLOUT != 0 && d.isOutput.Load() {
		d.writeJob.Schedule()
	}
}

// transferBytes returns 0 and no error if the call would block.
func (d *polledDriver) transferBytes(name string, call func(int, []byte) (int, error), buffer []byte) (int, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	switch count, err := call(d.descriptor, buffer); {
	case errors.Is(err, unix.EAGAIN):
		return 0, nil
	case err != nil:
		return 0, os.NewSyscallError(name, err)
	case count == 0:
		return 0, io.EOF
	default:
		return count, nil
	}
}

func (d *polledDriver) Read(buffer []byte) (int, error) {
	if len(d.received) == 0 {
		return 0, errWouldBlock
	}
	count := copy(buffer, d.received)
	d.received = d.received[count:]
	return count, nil
}

// readFrames makes one system call. A short read has emptied the socket, so the next bytes raise an event.
func (d *polledDriver) readFrames() {
	buffer := receiveBuffers.Get().(*[maxWriteSize]byte)
	defer receiveBuffers.Put(buffer)
	count, err := d.transferBytes("read", tcpsocket.Receive, buffer[:])
	if d.received = buffer[:count]; err == nil {
		err = d.session.handleFrames()
	}
	d.received = nil
	switch {
	case !errors.Is(err, errWouldBlock):
		d.session.connection.fail(err)
	case count == len(buffer) || count > 0 && d.hasHungUp.Load():
		d.readJob.Schedule()
	}
}

// writeFrames encrypts at most maxWriteSize bytes and makes one system call.
func (d *polledDriver) writeFrames() {
	var err error
	if len(d.ciphertext) == 0 {
		d.ciphertext, err = d.session.encryptNext()
	}
	if err == nil && len(d.ciphertext) > 0 {
		// The flag precedes the call, so that no event after a short write is ignored.
		d.isOutput.Store(true)
		var count int
		count, err = d.transferBytes("write", tcpsocket.Send, d.ciphertext)
		if d.ciphertext = d.ciphertext[count:]; len(d.ciphertext) == 0 {
			d.isOutput.Store(false)
			d.ciphertext = nil
			d.session.socket.releaseMerged()
		}
		if count > 0 && (len(d.ciphertext)+d.session.batch.length > 0 || d.session.connection.hasQueuedFrames()) {
			d.writeJob.Schedule()
		}
	}
	if err != nil {
		go d.session.connection.fail(err) // The caller of writeDirectly may hold a lock that a callback needs.
	}
}
