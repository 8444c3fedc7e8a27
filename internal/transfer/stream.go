package transfer

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transport"
)

const (
	// streamWindowSize is the number of unacknowledged chunks per destination. With 1 MiB chunks it
	// allows 140 MB/s at a 30 ms round trip.
	streamWindowSize = 4
	// streamCallTimeout is a last resort: a silent node is detected much earlier.
	streamCallTimeout = 30 * time.Second
	// keepAliveInterval lets the receiver tell a slow client from a sender that has died.
	keepAliveInterval = 2 * time.Second
	// A stream message starts with the stream id (8 bytes), the number of chunks before it (4) and its kind (1).
	streamHeaderSize = 13
)

type streamMessageKind byte

const (
	kindOpen streamMessageKind = iota
	kindChunk
	kindCommit
	kindAbort
	kindKeepAlive
)

// Stream sends a sequence of chunks to a Sink on another node, or on this one. It must end with
// StartCommit, BeginCommit or Abort. It is not safe for concurrent use.
type Stream struct {
	links      *Links
	message    Message
	id         uint64
	chunkCount uint32
	failure    atomic.Pointer[error]
	// stopKeepAlive may be called repeatedly.
	stopKeepAlive context.CancelFunc
}

// OpenStream starts a stream. The receiver creates its Sink from description.
func (l *Links) OpenStream(node ids.NodeID, channel transport.Channel, description []byte) *Stream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Stream{
		links: l, id: rand.Uint64(), stopKeepAlive: cancel,
		message: Message{Node: node, Channel: channel, Method: methodStream, Timeout: streamCallTimeout},
	}
	l.StartCall(s.message, s.recordFailure, s.encodeHeader(kindOpen, 0), description)
	go func() {
		for ctxtime.Sleep(ctx, keepAliveInterval) == nil {
			s.sendSignal(kindKeepAlive)
		}
	}()
	return s
}

// GetNode returns the destination.
func (s *Stream) GetNode() ids.NodeID { return s.message.Node }

func (s *Stream) encodeHeader(kind streamMessageKind, chunkCount uint32) []byte {
	header := binary.BigEndian.AppendUint64(make([]byte, 0, streamHeaderSize), s.id)
	return append(binary.BigEndian.AppendUint32(header, chunkCount), byte(kind))
}

// sendSignal ignores errors, since the receiver's idle timeout covers a lost message.
func (s *Stream) sendSignal(kind streamMessageKind) {
	_ = s.links.options.Transport.Send(s.message.Node, s.message.Channel, methodStream, s.encodeHeader(kind, 0))
}

func (s *Stream) recordFailure(_ []byte, err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
}

// AbandonPolicy says when a write stops waiting for room in the window.
type AbandonPolicy uint8

// The policies. Each includes the conditions of the ones before it.
const (
	// AbandonNever waits until the connection fails.
	AbandonNever AbandonPolicy = iota
	// AbandonIfUnresponsive applies Links.IsUnresponsive.
	AbandonIfUnresponsive
	// AbandonIfStalled applies Links.IsWriteStalled.
	AbandonIfStalled
)

// WriteChunk waits for room in the window and sends a copy of chunk. It fails if an earlier message failed.
func (s *Stream) WriteChunk(ctx context.Context, chunk []byte, policy AbandonPolicy) error {
	node, startTime := s.message.Node, time.Now()
	window := s.links.getLink(node).streamWindow
	ticker := time.NewTicker(CheckInterval)
	defer ticker.Stop()
	for s.failure.Load() == nil {
		select {
		case window <- struct{}{}:
			message := s.message
			// Between sites a chunk's latency is that of the window, and must not hold back small writes.
			message.IsWrite = node.GetSite() == s.links.self.GetSite()
			s.links.StartCall(message, func(_ []byte, err error) {
				s.recordFailure(nil, err)
				<-window
			}, s.encodeHeader(kindChunk, s.chunkCount), chunk)
			s.chunkCount++
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			if policy >= AbandonIfUnresponsive && s.links.IsUnresponsive(node, startTime) ||
				policy >= AbandonIfStalled && s.links.IsWriteStalled(node) {
				return fmt.Errorf("node %s: %w", node, ErrUnresponsive)
			}
		}
	}
	return *s.failure.Load()
}

// StartCommit ends the stream. done receives the result of Sink.Commit and must not block.
func (s *Stream) StartCommit(done func([]byte, error)) {
	s.stopKeepAlive()
	s.links.StartCall(s.message, done, s.encodeHeader(kindCommit, s.chunkCount))
}

// BeginCommit is StartCommit with the result as a Call.
func (s *Stream) BeginCommit() *Call {
	call := s.links.newCall(s.message.Node)
	s.StartCommit(call.finish)
	return call
}

// Abort ends the stream and makes the receiver discard it.
func (s *Stream) Abort() {
	s.stopKeepAlive()
	s.sendSignal(kindAbort)
}
