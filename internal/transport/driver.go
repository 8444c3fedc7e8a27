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
	// batch and records belong to the writer.
	batch   byteQueue
	records []byte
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
	s.socket.isMerging = true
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

// encryptNext returns the TLS records of the next segment of frames, or nothing if none is queued. They
// are valid until the next call.
func (s *session) encryptNext() (records []byte, err error) {
	if s.batch.length == 0 {
		if s.connection.takeQueue(&s.batch); s.batch.length == 0 {
			return nil, nil
		}
		s.onWrite()
	}
	err = s.batch.consumeSegment(s.secure.Write)
	s.records = s.socket.takeMerged(s.records)
	return s.records, err
}

// writeQueued blocks until the queue is empty.
func (s *session) writeQueued() error {
	for {
		records, err := s.encryptNext()
		if err != nil || len(records) == 0 {
			return err
		}
		if _, err := s.socket.Conn.Write(records); err != nil {
			return err
		}
	}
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
		for {
			select {
			case <-notification:
			case <-s.connection.failed:
				return
			}
			if err := s.writeQueued(); err != nil {
				s.connection.fail(err)
			}
		}
	}()
	return s.connection.waitForFailure()
}
