package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/eventloop"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
)

const (
	// maxQueuedBytes bounds the write queue of a connection. One frame may exceed it.
	maxQueuedBytes = 32 << 20
	// Replies of up to maxSmallReplySize have another maxQueuedBytes once the queue is full.
	maxSmallReplySize = 64 << 10
	// maxDirectWriteSize is the length up to which a frame costs less to write than to pass to another thread.
	maxDirectWriteSize = 12 << 10
)

var errQueueFull = fmt.Errorf("write queue exceeds %d bytes", maxQueuedBytes)

// pendingCall is a call that awaits its reply. Its methods accept a nil receiver where noted.
type pendingCall struct {
	done       func([]byte, error)
	isFinished atomic.Bool
	timer      atomic.Pointer[eventloop.Timer]
	connection *connection
	id         uint32
	method     Method
	channel    Channel
	// isLarge is true if the request has at least LargePayloadSize bytes.
	isLarge bool
	// startTime is a reading of monotime, or 0 for a call without a timeout.
	startTime time.Duration
}

func (p *pendingCall) finish(payload []byte, err error) {
	if p.isFinished.Swap(true) {
		return
	}
	if timer := p.timer.Load(); timer != nil {
		timer.Stop()
	}
	if p.connection != nil {
		p.connection.takeCall(p.id)
	}
	p.done(payload, err)
}

// frameWriter writes the queued frames of a connection. Its methods neither block nor run the callback of a call.
type frameWriter interface {
	scheduleWrite()
	// writeDirectly writes on the calling goroutine if that saves a thread wakeup, and otherwise calls scheduleWrite.
	writeDirectly()
}

// connection is the write queue and the table of pending calls of one TLS connection.
type connection struct {
	peer ids.NodeID
	// channel is set only for an inbound connection.
	channel Channel
	// failed is closed when the connection fails.
	failed   chan struct{}
	progress connectionProgress
	// hasDroppedCall is set on an inbound connection once a call has been dropped because of isolation.
	hasDroppedCall atomic.Bool
	// isSilent is set by ResetSilentInboundConnections, and cleared by each read of an inbound connection.
	isSilent atomic.Bool

	mutex sync.Mutex
	// writer is nil until the handshake has completed.
	writer     frameWriter
	queue      byteQueue
	calls      map[uint32]*pendingCall
	lastCallID uint32
	failure    error
	// excessBytes is the length of the replies that were added to a full queue.
	excessBytes       int
	establishmentTime time.Time
}

func newConnection(peer ids.NodeID) *connection {
	return &connection{peer: peer, failed: make(chan struct{}), calls: map[uint32]*pendingCall{}}
}

func (c *connection) enqueueRequest(method Method, call *pendingCall, timeout time.Duration, parts [][]byte, body Body) error {
	c.mutex.Lock()
	defer c.unlockAndWrite(c.queue.length)
	var callID uint32
	if call != nil {
		c.lastCallID = max(c.lastCallID+1, 1)
		callID = c.lastCallID
	}
	switch {
	case c.failure != nil:
		return c.failure
	case c.queue.length > maxQueuedBytes:
		return errQueueFull
	}
	c.queue.addFrame(frameRequest, method, callID, parts, body)
	if call != nil {
		call.connection, call.id, c.calls[callID] = c, callID, call
		call.startTimer(timeout)
	}
	return nil
}

// enqueueReply replaces a large reply that does not fit by a failure, so the other calls are unaffected.
// It closes the connection only if the small replies do not fit either.
func (c *connection) enqueueReply(kind frameKind, callID uint32, parts [][]byte) {
	c.enqueueBodyReply(kind, callID, parts, iobuffer.Shared{})
}

func (c *connection) enqueueBodyReply(kind frameKind, callID uint32, parts [][]byte, body iobuffer.Shared) {
	c.mutex.Lock()
	previousLength := c.queue.length
	isFull := previousLength > maxQueuedBytes
	if length := getTotalLength(parts) + len(body.Data); length > MaxPayloadSize || isFull && length > maxSmallReplySize {
		kind, parts, body = frameFailure, [][]byte{fmt.Appendf(nil, "a reply of %d bytes does not fit in the write queue", length)}, iobuffer.Shared{}
	}
	if isFull {
		c.excessBytes += frameHeaderSize + getTotalLength(parts) + len(body.Data)
	}
	hasOverflowed := c.excessBytes > maxQueuedBytes
	if c.failure == nil {
		c.queue.addFrame(kind, 0, callID, parts, Body{Shared: body})
	}
	c.unlockAndWrite(previousLength)
	if hasOverflowed {
		c.fail(errQueueFull)
	}
}

// unlockAndWrite starts a write if the queue has stopped being empty since it had previousLength.
func (c *connection) unlockAndWrite(previousLength int) {
	writer, length := c.writer, c.queue.length
	c.mutex.Unlock()
	switch {
	case writer == nil || previousLength > 0 || length == 0:
	case length <= maxDirectWriteSize:
		writer.writeDirectly()
	default:
		writer.scheduleWrite()
	}
}

func (c *connection) takeCall(id uint32) *pendingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[id]
	delete(c.calls, id)
	return call
}

// attachWriter marks the connection as established.
func (c *connection) attachWriter(writer frameWriter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure == nil {
		c.writer, c.establishmentTime = writer, time.Now()
		writer.scheduleWrite()
	}
}

// takeQueue moves the queued frames to batch, which must be empty.
func (c *connection) takeQueue(batch *byteQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Before attachWriter, a failure of the connection reports the frames as not sent.
	if c.writer != nil {
		*batch, c.queue, c.excessBytes = c.queue, *batch, 0
	}
}

func (c *connection) hasQueuedFrames() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queue.length > 0
}

func (c *connection) hasFailed() bool {
	select {
	case <-c.failed:
		return true
	default:
		return false
	}
}

func (c *connection) waitForFailure() error {
	<-c.failed
	return c.failure
}

// fail closes the connection and fails its pending calls. Only the first call has an effect.
func (c *connection) fail(cause error) {
	c.mutex.Lock()
	if c.failure != nil {
		c.mutex.Unlock()
		return
	}
	calls, class := c.calls, ErrNotSent
	c.failure, c.calls, c.queue = cause, nil, byteQueue{}
	close(c.failed)
	if c.writer != nil {
		class = ErrConnectionLost
	}
	c.mutex.Unlock()
	err := fmt.Errorf("node %s: %w: %w", c.peer, class, cause)
	for _, call := range calls {
		call.finish(nil, err)
	}
}
