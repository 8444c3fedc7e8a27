package transfer

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

const (
	maxInboundStreams = 16384
	// maxQueuedBytes bounds the segments that wait for a blocked Sink, over all streams.
	maxQueuedBytes = 256 << 20
	// StreamIdleTimeout is the time without a message after which a receiver discards a stream.
	StreamIdleTimeout = 5 * keepAliveInterval
	// maxIdleExtensions bounds the life of a stream whose abort message was dropped from the queue of a busy connection.
	maxIdleExtensions = 60
)

// Destination is the result of ReceiverOptions.OpenSink.
type Destination struct {
	Sink
	// DescriptionLength is the length of the prefix of the message that describes the stream.
	DescriptionLength int
	// MayBlock lets WriteSegment and Commit block within InitialWindow too.
	MayBlock bool
}

// ReceiverOptions configures a Receiver.
type ReceiverOptions struct {
	Transport   *transport.Transport
	IdleTimeout time.Duration
	// OpenSink takes a message that starts with a description. It must not block or retain message.
	OpenSink func(from ids.NodeID, message []byte) (Destination, error)
	// StartTask runs task on a new goroutine, with a context that ends at shutdown, or fails.
	StartTask func(task func(context.Context)) error
}

// Receiver passes inbound streams to sinks, on the goroutine of their connection unless the Sink may block.
type Receiver struct {
	options ReceiverOptions
	ctx     context.Context

	streams                  sync.Map // streamKey to *inboundStream
	streamCount, queuedBytes atomic.Int64
}

type streamKey struct {
	from ids.NodeID
	id   uint64
}

// NewReceiver registers the stream handlers, which refuse new streams once ctx has ended.
func NewReceiver(ctx context.Context, options ReceiverOptions) *Receiver {
	r := &Receiver{options: options, ctx: ctx}
	for method, handle := range map[transport.Method]func(*transport.Request) error{methodSingleSegment: r.handleSingleSegment, methodStream: r.handleMessage} {
		options.Transport.Handle(method, transport.ScopeCluster, func(request *transport.Request) {
			if err := handle(request); err != nil {
				request.Fail(err)
			}
		})
	}
	return r
}

// GetStreamCount returns the number of open streams.
func (r *Receiver) GetStreamCount() int64 { return r.streamCount.Load() }

// AbortStreams discards all open streams.
func (r *Receiver) AbortStreams() {
	for _, stream := range r.streams.Range {
		stream.(*inboundStream).abortStream()
	}
}

func (r *Receiver) openSink(from ids.NodeID, message []byte) (Destination, error) {
	if err := r.ctx.Err(); err != nil {
		return Destination{}, fmt.Errorf("node is stopping: %w", err)
	}
	return r.options.OpenSink(from, message)
}

func (r *Receiver) handleSingleSegment(request *transport.Request) error {
	destination, err := r.openSink(request.From, request.Payload)
	if err != nil {
		return err
	}
	segment := request.TakeBody(destination.DescriptionLength)
	commit := func(ctx context.Context) {
		destination.Commit(ctx, segment, request.Answer)
		segment.Release()
	}
	if len(segment.Data) <= InitialWindow && !destination.MayBlock {
		commit(r.ctx)
	} else if err = r.options.StartTask(commit); err != nil {
		destination.Abort()
	}
	return err
}

func (r *Receiver) handleMessage(request *transport.Request) error {
	header := request.Payload
	if len(header) < streamHeaderSize {
		return fmt.Errorf("stream message length %d is below %d", len(header), streamHeaderSize)
	}
	key, kind := streamKey{request.From, binary.BigEndian.Uint64(header)}, streamMessageKind(header[streamHeaderSize-1])
	found, isOpen := r.streams.Load(key)
	switch {
	case isOpen:
		found.(*inboundStream).addMessage(inboundMessage{kind, binary.BigEndian.Uint32(header[8:]), request.TakeBody(streamHeaderSize), request})
		return nil
	case kind == kindOpen:
		return r.openStream(key, request)
	default:
		return fmt.Errorf("stream %#x is not open", key.id)
	}
}

// openStream keeps a stream that has no Sink, so that its commit is answered with the cause.
func (r *Receiver) openStream(key streamKey, request *transport.Request) error {
	if r.GetStreamCount() >= maxInboundStreams {
		return fmt.Errorf("%d inbound streams are open already", maxInboundStreams)
	}
	destination, err := r.openSink(key.from, request.Payload[streamHeaderSize:])
	stream := &inboundStream{receiver: r, key: key, sink: destination.Sink, mayBlock: destination.MayBlock, failure: err, getReadTime: request.GetReadClock()}
	stream.mutex.Lock()
	stream.idleTimer = time.AfterFunc(r.options.IdleTimeout, stream.abortIfIdle)
	r.streamCount.Add(1)
	r.streams.Store(key, stream)
	stream.mutex.Unlock()
	request.Answer(nil, err)
	return nil
}
