package transfer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

const (
	maxInboundStreams = 256
	// StreamIdleTimeout is the time without a message after which a receiver discards a stream.
	StreamIdleTimeout = 5 * keepAliveInterval
)

var errStreamAborted = errors.New("stream was aborted by its sender or by the idle timeout")

// Sink consumes one stream. Its methods are called from one goroutine and may block.
type Sink interface {
	// WriteChunk must not retain chunk.
	WriteChunk(ctx context.Context, chunk []byte) error
	// Commit returns the reply for the sender. It releases the Sink, also if it fails.
	Commit(ctx context.Context) ([]byte, error)
	Abort()
}

// ReceiverOptions configures a Receiver.
type ReceiverOptions struct {
	Transport   *transport.Transport
	IdleTimeout time.Duration
	OpenSink    func(from ids.NodeID, description []byte) (Sink, error)
	// StartTask runs task on a new goroutine, with a context that ends at shutdown, or fails.
	StartTask func(task func(context.Context)) error
}

// Receiver passes inbound streams to sinks. A chunk is acknowledged once its sink has consumed it.
type Receiver struct {
	options ReceiverOptions

	mutex sync.Mutex
	// queues holds the unprocessed messages of each stream.
	queues map[streamKey]chan *transport.Request
}

type streamKey struct {
	from ids.NodeID
	id   uint64
}

// NewReceiver registers the stream handler.
func NewReceiver(options ReceiverOptions) *Receiver {
	r := &Receiver{options: options, queues: map[streamKey]chan *transport.Request{}}
	options.Transport.Handle(methodStream, transport.ScopeCluster, func(request *transport.Request) {
		if err := r.enqueueMessage(request); err != nil {
			request.Fail(err)
		}
	})
	return r
}

func getKind(request *transport.Request) streamMessageKind {
	return streamMessageKind(request.Payload[streamHeaderSize-1])
}

func (r *Receiver) enqueueMessage(request *transport.Request) error {
	if len(request.Payload) < streamHeaderSize {
		return fmt.Errorf("stream message length %d is below %d", len(request.Payload), streamHeaderSize)
	}
	key := streamKey{request.From, binary.BigEndian.Uint64(request.Payload)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[key]
	switch {
	case queue == nil && getKind(request) == kindOpen:
		return r.startStreamLocked(key, request)
	case queue == nil:
		return fmt.Errorf("stream %#x is not open", key.id)
	case getKind(request) == kindKeepAlive && len(queue) > 0:
		return nil
	}
	select {
	case queue <- request:
		return nil
	default:
		return fmt.Errorf("stream %#x exceeds its window of %d chunks", key.id, streamWindowSize)
	}
}

func (r *Receiver) startStreamLocked(key streamKey, open *transport.Request) error {
	if len(r.queues) >= maxInboundStreams {
		return fmt.Errorf("%d inbound streams are open already", len(r.queues))
	}
	// The queue holds a full window, one keep-alive and the final message.
	queue := make(chan *transport.Request, streamWindowSize+2)
	err := r.options.StartTask(func(ctx context.Context) {
		err := r.consumeStream(ctx, open, queue)
		r.mutex.Lock()
		delete(r.queues, key)
		r.mutex.Unlock()
		close(queue)
		for request := range queue {
			request.Fail(err)
		}
	})
	if err == nil {
		r.queues[key] = queue
	}
	return err
}

// consumeStream returns the error for messages that remain in queue, which is never nil.
func (r *Receiver) consumeStream(ctx context.Context, open *transport.Request, queue <-chan *transport.Request) error {
	sink, err := r.options.OpenSink(open.From, open.Payload[streamHeaderSize:])
	if err != nil {
		open.Fail(err)
		return err
	}
	open.Reply()
	for chunkCount := uint32(0); ; chunkCount++ {
		request := r.receiveData(ctx, queue)
		if request == nil {
			sink.Abort()
			return errStreamAborted
		}
		switch sentCount := binary.BigEndian.Uint32(request.Payload[8:]); {
		case sentCount != chunkCount:
			err = fmt.Errorf("sender has sent %d chunks, but %d have arrived", sentCount, chunkCount)
		case getKind(request) == kindCommit:
			request.Answer(sink.Commit(ctx))
			return errors.New("stream has ended")
		default:
			err = sink.WriteChunk(ctx, request.Payload[streamHeaderSize:])
			request.ReleasePayload()
		}
		if err != nil {
			sink.Abort()
			request.Fail(err)
			return err
		}
		request.Reply()
	}
}

// receiveData returns the next chunk or commit message, or nil if the stream is abandoned.
func (r *Receiver) receiveData(ctx context.Context, queue <-chan *transport.Request) *transport.Request {
	for {
		select {
		case request := <-queue:
			switch getKind(request) {
			case kindChunk, kindCommit:
				return request
			case kindKeepAlive:
				continue
			}
		case <-time.After(r.options.IdleTimeout):
		case <-ctx.Done():
		}
		return nil
	}
}
