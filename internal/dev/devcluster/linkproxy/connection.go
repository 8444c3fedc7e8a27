package linkproxy

import (
	"bytes"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxStreamBytes corresponds to a TCP window: it allows one stream 1 GB/s at a one-way delay of 15 ms.
	maxStreamBytes = 16 << 20
	// Above maxLoopBytes, only a stream with an empty queue reads.
	maxLoopBytes = 128 << 20
)

// connection joins the socket of the dialing process to the socket of the target.
type connection struct {
	loop              *eventLoop
	route             route
	dialer, target    socket
	forward, backward stream
	isClosed          bool
}

// stream is one direction of a connection.
type stream struct {
	connection *connection
	from, to   *socket
	link       *link
	// senderSlowdown and receiverSlowdown are nil for a healthy process.
	senderSlowdown, receiverSlowdown *slowdown
	// quantumSize is the size of the largest read.
	quantumSize int
	// isThrottled is true while the stream waits for space in the interface of a slow process.
	isThrottled bool
	// queue holds the bytes that were read and not yet written. Its first arrivedByteCount bytes have crossed the link.
	queue            byteQueue
	arrivedByteCount int
	// isStalled is true during a cut or hold. The stream then neither reads nor writes.
	isStalled bool
	// isScheduled is true while the stream waits in the link. isBacklogged is true if its socket held a whole quantum.
	isScheduled, isBacklogged bool
	// isTruncated is true once the stream has dropped bytes, after which it must deliver no others.
	isTruncated bool
	// isEndSent and hasEndArrived track the end of the stream across the link.
	isEndSent, hasEndArrived bool
}

// addConnection dials the target if targetDescriptor is noDescriptor.
func (l *eventLoop) addConnection(dialerDescriptor, targetDescriptor int, accepted route) {
	c := &connection{loop: l, route: accepted}
	c.dialer = socket{connection: c, process: accepted.source}
	c.target = socket{connection: c, process: accepted.target, descriptor: noDescriptor}
	c.forward, c.backward = c.newStream(&c.dialer, &c.target), c.newStream(&c.target, &c.dialer)
	l.connections[c] = struct{}{}
	err := c.dialer.attachDescriptor(dialerDescriptor)
	if targetDescriptor != noDescriptor {
		err = errors.Join(err, c.target.attachDescriptor(targetDescriptor))
	}
	if err != nil {
		slog.Warn("proxy cannot register a connection", "source", accepted.source, "error", err)
		c.closeSockets()
		return
	}
	c.forward.sendInitialBytes(accepted.sourceBytes)
	c.backward.sendInitialBytes(accepted.targetBytes)
	c.route.sourceBytes, c.route.targetBytes = nil, nil
	c.applyFaults()
}

func (s *stream) sendInitialBytes(data []byte) {
	s.applySlowdowns()
	for reader := bytes.NewReader(data); reader.Len() > 0; {
		_, count, _ := s.queue.appendFrom(blockSize, reader.Read)
		s.sendBytes(count, s.connection.loop.getTime())
	}
}

func (c *connection) newStream(from, to *socket) stream {
	return stream{connection: c, from: from, to: to, link: c.loop.links[getLinkIndex(from.process.GetSite(), to.process.GetSite())]}
}

func (c *connection) applyFaults() {
	for _, s := range []*stream{&c.forward, &c.backward} {
		s.isStalled = c.loop.faults.isStalled(s.from.process, s.to.process, c.route.isBulk)
		s.applySlowdowns()
		s.from.isDead = s.from.isDead || s.isSenderSilent()
		if s.from.isDead && s.isStalled {
			// A dead machine does not retransmit after the cut has ended.
			s.dropBytes()
		}
	}
	c.advanceStreams()
}

// advanceStreams takes every step that the current state allows. It follows each change of state.
func (c *connection) advanceStreams() {
	isTargetAbsent := c.target.descriptor == noDescriptor && (c.forward.isStalled || c.dialer.isDead)
	if c.dialer.isGone() && (c.target.isGone() || isTargetAbsent) {
		// No live process can observe this, and redials during a long fault must not accumulate.
		c.closeSockets()
	}
	for _, s := range []*stream{&c.forward, &c.backward} {
		if !c.isClosed && !s.isStalled {
			s.scheduleRead()
			s.writeBytes()
			s.forwardEnd()
		}
	}
}

func (c *connection) closeSockets() {
	c.isClosed = true
	c.forward.dropBytes()
	c.backward.dropBytes()
	c.dialer.closeDescriptor(c.target.isDead)
	c.target.closeDescriptor(c.dialer.isDead)
	delete(c.loop.connections, c)
}

// isSenderSilent is false inside a site, where the sockets of a killed process close as they do without the proxy.
func (s *stream) isSenderSilent() bool {
	return s.connection.loop.faults.isDown[s.from.process] && s.from.process.GetSite() != s.to.process.GetSite()
}

// canRead applies back-pressure: it is false while the receiver does not accept bytes or the buffers are full.
func (s *stream) canRead() bool {
	if !s.from.isReadable || s.from.isDead || s.to.isGone() || s.isStalled || s.isThrottled || s.isEndSent || s.isTruncated {
		return false
	}
	isReceiverBlocked := s.arrivedByteCount > 0 && !s.to.isWritable
	return s.queue.length == 0 || !isReceiverBlocked && s.queue.length < maxStreamBytes && s.connection.loop.bufferedByteCount < maxLoopBytes
}

func (s *stream) scheduleRead() {
	if !s.isScheduled && s.canRead() {
		s.isScheduled = true
		s.link.addSender(s, s.isBacklogged)
	}
}

// readSegment is called when the link has space for the stream.
func (s *stream) readSegment() {
	s.isScheduled = false
	if !s.canRead() {
		return
	}
	capacity, count, err := s.queue.appendFrom(s.link.quantumSize, s.from.readBytes)
	isFull := count == capacity
	// Filling only the remainder of a block is no evidence of a backlog.
	s.isBacklogged = isFull && (s.isBacklogged || count == min(s.link.quantumSize, blockSize))
	// A short read empties the socket, and later bytes raise a new event. A past hang-up does not.
	s.from.isReadable = isFull || s.from.hasHungUp
	if count > 0 {
		s.sendBytes(count, s.from.receiveTime)
	} else if !errors.Is(err, unix.EAGAIN) {
		s.from.hasHungUp = true
		s.sendEnd()
	}
	s.connection.advanceStreams()
}

func (s *stream) sendBytes(count int, sendTime time.Duration) {
	s.connection.loop.bufferedByteCount += count
	s.link.sendSegment(s, count, sendTime)
}

func (s *stream) sendEnd() {
	if !s.isEndSent {
		s.isEndSent = true
		s.link.sendSegment(s, 0, s.connection.loop.getTime())
	}
}

func (s *stream) receiveSegment(size int) {
	if s.connection.isClosed {
		return
	}
	if size == 0 {
		s.hasEndArrived = true
	} else if !s.isTruncated {
		s.arrivedByteCount += size
	}
}

func (s *stream) writeBytes() {
	if s.to.isGone() {
		s.dropBytes()
	}
	if s.arrivedByteCount > 0 && s.to.descriptor == noDescriptor {
		if err := s.to.startConnect(s.connection.route.targetAddress); err != nil {
			slog.Warn("proxy cannot connect", "target", s.to.process, "error", err)
			s.connection.loop.failures.reportExhaustion(err)
			s.to.hasHungUp = true
			s.connection.backward.sendEnd()
		}
		return
	}
	for s.arrivedByteCount > 0 && s.to.isWritable {
		count, err := writeSocket(s.to.descriptor, s.queue.peekBytes(s.arrivedByteCount))
		if err != nil {
			// The next event reports either buffer space or the hang-up.
			s.to.isWritable = false
			return
		}
		s.arrivedByteCount -= count
		s.releaseBytes(count)
		s.scheduleRead()
	}
}

// forwardEnd closes the connection once the sender's end has reached the receiver. A process that is down sends none.
func (s *stream) forwardEnd() {
	if !s.from.isGone() || s.isSenderSilent() {
		return
	}
	if s.from.isDead {
		s.sendEnd()
	}
	if s.hasEndArrived && s.queue.length == 0 {
		s.connection.closeSockets()
	}
}

func (s *stream) releaseBytes(count int) {
	s.queue.discardBytes(count)
	s.connection.loop.bufferedByteCount -= count
}

func (s *stream) dropBytes() {
	s.releaseBytes(s.queue.length)
	s.arrivedByteCount, s.isTruncated = 0, true
}
