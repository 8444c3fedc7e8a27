package transfer

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/net/transport"
)

const (
	// InitialWindow is the length of the prefix of a stream for which no Sink blocks and no acknowledgement is sent.
	InitialWindow = 1 << 20
	// initialSegmentSize is the unit in which a node forwards that prefix. See journal/streaming-writes.md.
	initialSegmentSize = 128 << 10
	laterSegmentSize   = 256 << 10
	// streamCallTimeout is a last resort: a silent node is detected much earlier, and repeating a call
	// that only queues would add to the congestion.
	streamCallTimeout = 30 * time.Second
	// siteCommitTimeout applies inside a site, to a stream within InitialWindow.
	siteCommitTimeout = 3 * time.Second
	// keepAliveInterval lets the receiver tell a slow client from a sender that has died.
	keepAliveInterval = 2 * time.Second
	// A stream message starts with the stream id (8 bytes), the number of segments before it (4) and its kind (1).
	streamHeaderSize = 13
)

type streamMessageKind byte

const (
	kindOpen streamMessageKind = iota
	kindSegment
	kindCommit
	kindAbort
	kindKeepAlive
)

// Sink consumes one stream, which ends with one call of Commit or Abort. Calls do not overlap. None blocks
// while the stream, with the call's bytes, is within InitialWindow.
type Sink interface {
	WriteSegment(ctx context.Context, segment iobuffer.Shared) error
	// Commit takes the last segment, which may be empty. done may run before Commit returns, and must not block.
	Commit(ctx context.Context, last iobuffer.Shared, done func(reply []byte, err error))
	Abort()
}

// GetSegmentSize returns the length of the segment that starts at offset, unless it is the last.
func (l *Links) GetSegmentSize(offset int64) int {
	if offset < InitialWindow {
		return initialSegmentSize
	}
	return laterSegmentSize
}

// Stream is the Sink that forwards to a Sink on another node, or on this one. A stream whose first call
// is Commit is a single message.
type Stream struct {
	// AdmitSegment, unless nil, precedes each acknowledged segment of WriteSegment. release follows the acknowledgement.
	AdmitSegment func(ctx context.Context, length int) (release func(), err error)
	// OnProgress, unless nil, is called on any goroutine while a stream over InitialWindow advances in the queue of its link,
	// and for each acknowledged segment.
	OnProgress func()
	// UsesLastLane keeps the stream off the connections that other streams prefer, so that they do not queue behind it.
	UsesLastLane bool
	// PrefixSize is the number of bytes that the receiver puts before the stream's own. Their copying is no transfer time.
	PrefixSize int64
	// releaseSegment is the latest such result until sendSegment takes it.
	releaseSegment func()

	links       *Links
	link        *link
	message     Message
	description []byte

	id           uint64
	segmentCount uint32
	size         int64
	// oneWayBytes is the length of the segments that only the reply to the commit acknowledges.
	oneWayBytes int
	// laneBytes is the counter of the connection in link.laneBytes, if it has one.
	laneBytes *atomic.Int64
	// keepAlive is nil until the opening message has been sent.
	keepAlive            *time.Timer
	hasEnded, isCanceled atomic.Bool
	failure              atomic.Pointer[error]
	window               streamWindow
	// lastSendTime is the reading of monotime at the latest segment.
	lastSendTime atomic.Int64
	// watchStartTime is that at the start of the progressWatcher, or 0.
	watchStartTime  atomic.Int64
	awaitsAdmission atomic.Bool
}

// OpenStream sends nothing yet. The receiver creates its Sink from description. Unless channel is
// transport.ChannelBulkBacklog, the stream selects its connection.
func (l *Links) OpenStream(node ids.NodeID, channel transport.Channel, description []byte) *Stream {
	return &Stream{
		links: l, link: l.getLink(node), description: description,
		message: Message{Node: node, Channel: channel, Method: methodStream, Timeout: streamCallTimeout},
	}
}

// GetNode returns the destination.
func (s *Stream) GetNode() ids.NodeID { return s.message.Node }

// GetFailure returns the error that has ended the stream early, or nil.
func (s *Stream) GetFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// IsFinished reports whether the stream has failed, was aborted, or has the reply to its commit.
func (s *Stream) IsFinished() bool { return s.isCanceled.Load() || s.GetFailure() != nil }

// MarkSuperseded fails the stream with ErrSuperseded, and discards its queued one-way segments. Any goroutine may call it.
func (s *Stream) MarkSuperseded() {
	s.recordFailure(ErrSuperseded)
	s.isCanceled.Store(true)
}

func (s *Stream) recordFailure(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, new(err))
	}
}

func (s *Stream) isInsideSite() bool { return s.message.Node.GetSite() == s.links.self.GetSite() }

func (s *Stream) encodeHeader(kind streamMessageKind, segmentCount uint32) []byte {
	header := binary.BigEndian.AppendUint64(make([]byte, 0, streamHeaderSize), s.id)
	return append(binary.BigEndian.AppendUint32(header, segmentCount), byte(kind))
}

// sendOneWay may lose the message. The receiver then fails the next one, or reaches its idle timeout.
func (s *Stream) sendOneWay(header []byte, body transport.Body) {
	s.recordFailure(s.links.options.Transport.SendBody(s.message.Node, s.message.Channel, methodStream, header, body))
}

// SendOpening makes the receiver create its Sink, unless it has. The first segment implies it.
func (s *Stream) SendOpening() {
	if s.keepAlive != nil {
		return
	}
	s.selectConnection(InitialWindow)
	s.id = rand.Uint64()
	s.sendOneWay(append(s.encodeHeader(kindOpen, 0), s.description...), transport.Body{})
	s.keepAlive = time.AfterFunc(keepAliveInterval, s.sendKeepAlive)
}

func (s *Stream) sendKeepAlive() {
	if !s.hasEnded.Load() && s.GetFailure() == nil {
		s.sendOneWay(s.encodeHeader(kindKeepAlive, 0), transport.Body{})
		time.AfterFunc(keepAliveInterval, s.sendKeepAlive)
	}
}

// WriteSegment implements Sink. It fails if an earlier message failed.
func (s *Stream) WriteSegment(ctx context.Context, segment iobuffer.Shared) (err error) {
	if length := len(segment.Data); s.AdmitSegment != nil && s.size+int64(length) >= InitialWindow && s.GetFailure() == nil {
		defer func() { s.takeRelease()() }()
		s.awaitsAdmission.Store(true)
		s.releaseSegment, err = s.AdmitSegment(ctx, length)
		if s.awaitsAdmission.Store(false); err != nil {
			return err
		}
	}
	if err := WriteToQuorum(ctx, []*Stream{s}, 1, segment); err != nil {
		return err
	}
	return s.GetFailure()
}

func (s *Stream) takeRelease() (release func()) {
	if release, s.releaseSegment = s.releaseSegment, nil; release == nil {
		return func() {}
	}
	return release
}

func (s *Stream) sendSegment(segment iobuffer.Shared) {
	if len(segment.Data) == 0 || s.GetFailure() != nil {
		return
	}
	s.SendOpening()
	header, length := s.encodeHeader(kindSegment, s.segmentCount), len(segment.Data)
	s.segmentCount++
	s.addLaneBytes(length)
	s.lastSendTime.Store(int64(clock.ReadClock()))
	if s.size += int64(length); s.size < InitialWindow {
		s.oneWayBytes += length
		s.sendOneWay(header, transport.Body{Shared: segment, IsCanceled: &s.isCanceled})
		return
	}
	if s.OnProgress != nil && s.size-int64(length) < InitialWindow {
		s.startProgressWatcher()
	}
	s.addUnacknowledgedBytes(length)
	message, release := s.message, s.takeRelease()
	// Between sites a segment's latency is that of the window, and must not hold back short streams.
	message.Body, message.IsWrite = segment, s.isInsideSite()
	s.links.StartCall(message, func(_ []byte, err error) {
		s.recordFailure(err)
		s.addLaneBytes(-length)
		s.addUnacknowledgedBytes(-length)
		release()
		// On a slow link, the last segments leave long after the body has ended. A failed segment is no progress.
		if err == nil && s.OnProgress != nil {
			s.OnProgress()
		}
	}, header)
}

// Commit implements Sink. It never blocks.
func (s *Stream) Commit(_ context.Context, last iobuffer.Shared, done func([]byte, error)) {
	header, method := s.description, methodSingleSegment
	if s.keepAlive == nil {
		s.selectConnection(len(last.Data))
		s.addLaneBytes(len(last.Data))
	} else {
		s.sendSegment(last)
		header, method, last = s.encodeHeader(kindCommit, s.segmentCount), methodStream, iobuffer.Shared{}
	}
	if err := s.GetFailure(); err != nil {
		s.Abort()
		done(nil, err)
		return
	}
	message, isShort := s.message, s.PrefixSize+s.size <= InitialWindow
	message.Method, message.Body, message.PrecedingBytes, message.IsWrite = method, last, s.oneWayBytes, isShort
	if isShort && s.isInsideSite() {
		message.Timeout = siteCommitTimeout
	}
	pendingBytes := s.oneWayBytes + len(last.Data)
	s.hasEnded.Store(true)
	s.stopKeepAlive()
	s.links.StartCall(message, func(reply []byte, err error) {
		s.addLaneBytes(-pendingBytes)
		s.isCanceled.Store(true) // After a timeout, segments may still be queued.
		done(reply, err)
	}, header)
}

// BeginCommit is Commit with the result as a Call.
func (s *Stream) BeginCommit(ctx context.Context, last iobuffer.Shared) *Call {
	call := s.links.newCall(s.message.Node)
	s.Commit(ctx, last, call.finish)
	return call
}

func (s *Stream) stopKeepAlive() {
	if s.keepAlive != nil {
		s.keepAlive.Stop()
	}
}

// Abort implements Sink. It may also follow Commit, which then fails if segments were still queued.
func (s *Stream) Abort() {
	s.isCanceled.Store(true)
	if !s.hasEnded.Swap(true) && s.keepAlive != nil {
		s.stopKeepAlive()
		s.addLaneBytes(-s.oneWayBytes)
		s.sendOneWay(s.encodeHeader(kindAbort, 0), transport.Body{})
	}
}
