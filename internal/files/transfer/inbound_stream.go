package transfer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/net/transport"
)

var errStreamEnded = errors.New("stream was committed, aborted, idle for too long, or beyond the receiver's memory")

type inboundMessage struct {
	kind streamMessageKind
	// sentCount is the number of segments that the sender has sent before.
	sentCount uint32
	segment   iobuffer.Shared
	request   *transport.Request
}

// inboundStream passes the messages of one stream to its Sink in order. A segment is acknowledged once the Sink has taken it.
type inboundStream struct {
	receiver *Receiver
	key      streamKey
	mayBlock bool
	// getReadTime is the transport.Request.GetReadClock of the opening message.
	getReadTime func() time.Duration

	mutex     sync.Mutex
	idleTimer *time.Timer
	size      int64
	hasEnded  bool
	// idleExtensionCount counts the idle timeouts since the last message.
	idleExtensionCount int
	// queue holds the messages that arrived while isProcessing.
	queue        []inboundMessage
	isProcessing bool

	// The fields below belong to whoever has set isProcessing. sink has ended if failure is set.
	sink         Sink
	segmentCount uint32
	failure      error
}

// abortIfIdle keeps the stream while its connection delivers bytes, behind which its next message may be queued.
func (s *inboundStream) abortIfIdle() {
	timeout := s.receiver.options.IdleTimeout
	readTime := s.getReadTime()
	s.mutex.Lock()
	isExtended := readTime != 0 && clock.ReadClock()-readTime < timeout && s.idleExtensionCount < maxIdleExtensions && !s.hasEnded
	if isExtended {
		s.idleExtensionCount++
		s.idleTimer.Reset(readTime + timeout - clock.ReadClock())
	}
	s.mutex.Unlock()
	if !isExtended {
		s.abortStream()
	}
}

func (s *inboundStream) abortStream() {
	s.addMessage(inboundMessage{kind: kindAbort, request: &transport.Request{}})
}

func (s *inboundStream) addMessage(message inboundMessage) {
	r, length := s.receiver, int64(len(message.segment.Data))
	s.mutex.Lock()
	s.size += length
	if r.queuedBytes.Add(length) > maxQueuedBytes && s.size > InitialWindow && len(s.queue) > 0 {
		message.kind = kindAbort
	}
	switch {
	case s.hasEnded:
	case message.kind == kindSegment || message.kind == kindKeepAlive:
		s.idleTimer.Reset(r.options.IdleTimeout)
		s.idleExtensionCount = 0
	default:
		s.hasEnded = true
		s.idleTimer.Stop()
		r.streams.CompareAndDelete(s.key, s)
		r.streamCount.Add(-1)
	}
	if s.isProcessing {
		s.queue = append(s.queue, message)
		s.mutex.Unlock()
		return
	}
	s.isProcessing = true
	mayBlock := s.mayBlock || s.size > InitialWindow
	s.mutex.Unlock()
	if mayBlock {
		s.processInTask(message)
	} else {
		s.processMessages(r.ctx, message)
	}
}

func (s *inboundStream) processInTask(first inboundMessage) {
	if err := s.receiver.options.StartTask(func(ctx context.Context) { s.processMessages(ctx, first) }); err != nil {
		s.recordFailure(err)
		s.processMessages(s.receiver.ctx, first)
	}
}

// processMessages processes message and then the queue.
func (s *inboundStream) processMessages(ctx context.Context, message inboundMessage) {
	for hasMessage := true; hasMessage; message, hasMessage = s.takeMessage() {
		s.processMessage(ctx, message)
		s.receiver.queuedBytes.Add(-int64(len(message.segment.Data)))
		message.segment.Release()
	}
}

func (s *inboundStream) takeMessage() (message inboundMessage, hasMessage bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isProcessing = len(s.queue) > 0; s.isProcessing {
		message, s.queue[0] = s.queue[0], inboundMessage{}
		s.queue = s.queue[1:]
	}
	return message, s.isProcessing
}

func (s *inboundStream) processMessage(ctx context.Context, message inboundMessage) {
	switch {
	case s.failure != nil, message.kind == kindKeepAlive:
	case message.kind != kindSegment && message.kind != kindCommit:
		s.recordFailure(errStreamEnded)
	case message.sentCount != s.segmentCount:
		s.recordFailure(fmt.Errorf("sender has sent %d segments, but %d have arrived", message.sentCount, s.segmentCount))
	case message.kind == kindSegment:
		s.segmentCount++
		s.recordFailure(s.sink.WriteSegment(ctx, message.segment))
	default:
		s.failure = errStreamEnded
		s.sink.Commit(ctx, iobuffer.Shared{}, message.request.Answer)
		return
	}
	message.request.Answer(nil, s.failure)
}

func (s *inboundStream) recordFailure(err error) {
	if err != nil && s.failure == nil {
		s.failure = err
		s.sink.Abort()
	}
}
