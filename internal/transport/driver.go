package transport

import (
	"bufio"
	"crypto/tls"
	"net"
)

// session is a connection after its handshake.
type session struct {
	connection *connection
	// secure wraps socket, which wraps tcp.
	tcp    net.Conn
	socket *socket
	secure *tls.Conn
	reader frameReader
	// onWrite is called before each batch of frames is written.
	onWrite     func()
	handleFrame func(frame)
}

// bufferedConnection saves crypto/tls from making a system call for each record of 16 KiB.
type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// runSession serves a session until its connection fails, and closes its socket.
func runSession(channel Channel, s *session) error {
	defer s.tcp.Close()
	s.reader = frameReader{source: s.secure, channel: channel}
	if channel.isPolled() {
		return runPolled(s)
	}
	if channel != ChannelControl {
		s.socket.Conn = &bufferedConnection{s.socket.Conn, bufio.NewReaderSize(s.socket.Conn, maxWriteSize)}
	}
	return runBlocking(s)
}

// handleFrames returns the first error of a read.
func (s *session) handleFrames() error {
	for !s.connection.hasFailed() {
		received, err := s.reader.readFrame()
		if err != nil {
			return err
		}
		s.handleFrame(received)
	}
	return net.ErrClosed
}

// takeBatch is connection.takeQueue for frames that are about to be written.
func (s *session) takeBatch(written []byte) []byte {
	frames := s.connection.takeQueue(written)
	if len(frames) > 0 {
		s.onWrite()
	}
	return frames
}

// runBlocking serves a session with a goroutine for each direction.
func runBlocking(s *session) error {
	notification := make(chan struct{}, 1)
	s.connection.attachWriter(func() {
		select {
		case notification <- struct{}{}:
		default:
		}
	})
	go func() { s.connection.fail(s.handleFrames()) }()
	go func() {
		for frames := []byte(nil); ; {
			select {
			case <-notification:
			case <-s.connection.failed:
				return
			}
			frames = s.takeBatch(frames)
			if err := s.socket.writeEncrypted(s.secure, frames); err != nil {
				s.connection.fail(err)
			}
		}
	}()
	return s.connection.waitForFailure()
}
