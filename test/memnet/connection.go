package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// bulkProtocolPrefix is in the TLS ClientHello of each connection that carries files.
const bulkProtocolPrefix = "serafin/1/bulk"

// segment is the data of one write. Empty data is the end of the stream.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// stream is one direction of a connection. Its methods require Network.mutex, except wakeReader.
type stream struct {
	network  *Network
	from, to *Host
	changed  *sync.Cond
	// timer calls wakeReader at the next arrival or at readDeadline.
	timer        *time.Timer
	segments     []segment
	readDeadline time.Time
	// unsent holds the data that waits for a capped interface. Its first quantum is in that interface while isTransmitting.
	unsent         [][]byte
	isTransmitting bool

	isBulk, isWriterClosed, isReaderClosed bool
}

func (n *Network) newStream(from, to *Host) *stream {
	s := &stream{network: n, from: from, to: to, changed: sync.NewCond(&n.mutex)}
	s.timer = time.AfterFunc(0, s.wakeReader)
	n.streams[s] = struct{}{}
	return s
}

func (s *stream) wakeReader() {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.changed.Broadcast()
}

func (s *stream) sendSegment(data []byte) {
	switch {
	case s.isReaderClosed:
	case s.isCapped():
		s.queueSegment(bytes.Clone(data))
	default:
		s.startTransit(bytes.Clone(data))
	}
}

// startTransit takes over data.
func (s *stream) startTransit(data []byte) {
	if s.from.isRemote(s.to) {
		s.network.linkBytes += len(data)
	}
	s.segments = append(s.segments, segment{data, time.Now().Add(s.network.drawDelay(s.from, s.to))})
	if len(s.segments) == 1 {
		s.changed.Broadcast()
	}
}

func (s *stream) closeWriter() {
	if !s.isWriterClosed {
		s.isWriterClosed = true
		s.sendSegment(nil)
	}
}

func (s *stream) closeReader() {
	s.isReaderClosed, s.segments, s.unsent = true, nil, nil
	delete(s.network.streams, s)
	s.changed.Broadcast()
}

func (s *stream) isStalled() bool {
	return s.network.isCut(s.from, s.to) || s.isBulk && s.network.isBulkHeld
}

// findDeliverable returns the next segment, or nil if there is none or a fault stalls it.
func (s *stream) findDeliverable() *segment {
	if len(s.segments) == 0 || s.isStalled() || len(s.segments[0].data) == 0 && s.from.isSilentTo(s.to) {
		return nil
	}
	return &s.segments[0]
}

func (s *stream) readBytes(buffer []byte) (int, error) {
	for ; !s.isReaderClosed; s.changed.Wait() {
		now, wakeTime := time.Now(), s.readDeadline
		if !wakeTime.IsZero() && !wakeTime.After(now) {
			return 0, &net.OpError{Op: "read", Net: "tcp", Err: os.ErrDeadlineExceeded}
		}
		next := s.findDeliverable()
		if pause := max(s.from.getRemainingPause(now), s.to.getRemainingPause(now)); next != nil && next.arrivalTime.Sub(now) < pause {
			next.arrivalTime = now.Add(pause)
		}
		switch {
		case next == nil:
		case next.arrivalTime.After(now):
			if wakeTime.IsZero() || next.arrivalTime.Before(wakeTime) {
				wakeTime = next.arrivalTime
			}
		case len(next.data) == 0:
			return 0, io.EOF
		default:
			count := copy(buffer, next.data)
			if next.data = next.data[count:]; len(next.data) == 0 {
				s.segments[0], s.segments = segment{}, s.segments[1:]
			}
			return count, nil
		}
		if !wakeTime.IsZero() {
			s.timer.Reset(wakeTime.Sub(now))
		}
	}
	return 0, &net.OpError{Op: "read", Net: "tcp", Err: net.ErrClosed}
}

// connection implements net.Conn.
type connection struct {
	input, output *stream
	hasWritten    bool
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	return c.input.readBytes(buffer)
}

func (c *connection) Write(data []byte) (int, error) {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	if c.output.isWriterClosed || c.input.isReaderClosed {
		return 0, &net.OpError{Op: "write", Net: "tcp", Err: net.ErrClosed}
	}
	if !c.hasWritten && c.output.from.isRemote(c.output.to) && bytes.Contains(data, []byte(bulkProtocolPrefix)) {
		c.input.isBulk, c.output.isBulk = true, true
	}
	if c.hasWritten = true; len(data) > 0 {
		c.output.sendSegment(data)
	}
	return len(data), nil
}

func (c *connection) Close() error {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	c.closeStreams()
	return nil
}

func (c *connection) closeStreams() {
	c.input.closeReader()
	c.output.closeWriter()
}

func (c *connection) CloseWrite() error {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	c.output.closeWriter()
	return nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.input.network.mutex.Lock()
	defer c.input.network.mutex.Unlock()
	c.input.readDeadline = deadline
	c.input.changed.Broadcast()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

// SetWriteDeadline has no effect, because a write never blocks.
func (*connection) SetWriteDeadline(time.Time) error { return nil }

func (c *connection) LocalAddr() net.Addr  { return hostAddress(c.input.to.name + ":0") }
func (c *connection) RemoteAddr() net.Addr { return hostAddress(c.input.from.name + ":0") }
