// Package transport carries one-way messages and calls between processes over mutual TLS.
//
// Each pair of destination and Channel has its own connection, so one channel never queues behind
// another. Messages on a connection arrive in order, and those queued together share one write.
package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Channel selects a connection.
type Channel uint8

// The channels, from the highest priority to the lowest.
const (
	// ChannelControl carries heartbeats and witness requests.
	ChannelControl Channel = iota
	// ChannelRaft carries Raft messages inside a site.
	ChannelRaft
	// ChannelRequest carries client requests to shard leaders.
	ChannelRequest
	// ChannelRecord carries the ordered log between sites.
	ChannelRecord
	// ChannelBulk carries small files that a request waits for.
	ChannelBulk
	// ChannelBulkStream carries the chunks of large files that a request waits for.
	ChannelBulkStream
	// ChannelBulkBacklog carries files for catch-up and repair.
	ChannelBulkBacklog
	// ChannelSnapshot carries snapshots of records, and large express copies.
	ChannelSnapshot
	// ChannelBulkRead carries the first chunks of reads, which are too long for the event loop.
	ChannelBulkRead
	// ChannelBulkWrite is the first of WriteLaneCount channels for the written files that a request waits for.
	ChannelBulkWrite
	channelCount = ChannelBulkWrite + WriteLaneCount
)

// WriteLaneCount is the number of connections among which a write to a node can choose.
const WriteLaneCount = 3

// MaxConnectionsPerNode is the number of connections that one process can dial to another.
const MaxConnectionsPerNode = int(channelCount)

// isPolled is true for the channels on the path of an action, whose small messages the event loop handles.
func (c Channel) isPolled() bool { return ChannelRaft <= c && c <= ChannelBulk }

// channelNames holds the last part of each channel's ALPN names. An acceptor takes ChannelBulkRead and ChannelBulkWrite for ChannelBulkStream.
var channelNames = [channelCount]string{
	"control", "raft", "request", "record",
	"bulk", "bulk-stream", "bulk-backlog", "snapshot",
	"bulk-stream", "bulk-stream", "bulk-stream", "bulk-stream",
}

// Scope is the set of processes that may invoke a method.
type Scope uint8

// The scopes. The sender's site comes from its certificate.
const (
	// ScopeSite admits the nodes of the receiver's own site.
	ScopeSite Scope = iota
	// ScopeCluster admits the nodes of both sites.
	ScopeCluster
	// ScopeFormerMembers also admits the nodes that were removed from either site.
	ScopeFormerMembers
)

// MaxPayloadSize is the limit for one message or reply, in bytes.
const MaxPayloadSize = 256 << 20

var (
	// ErrNotSent is wrapped by the error of a message that certainly did not reach its handler.
	// After any other error the handler may have run, or may still run.
	ErrNotSent = errors.New("message was not sent")
	// ErrNoHandler accompanies ErrNotSent if the callee runs an older release, or has not registered the
	// method yet. Its text is part of the wire format.
	ErrNoHandler = errors.New("no handler for method")
	// ErrTimeout is the error of a call that got no reply in time.
	ErrTimeout = errors.New("call timed out")
	// ErrConnectionLost is wrapped by the error of a call whose connection failed.
	ErrConnectionLost = errors.New("connection lost")
)

// RemoteError is the error that a handler passed to Request.Fail.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "remote handler failed: " + e.Message }

type frameKind uint8

const (
	// frameRequest has call id 0 if it expects no reply.
	frameRequest frameKind = iota + 1
	frameReply
	frameFailure
	// frameRefusal answers a request that reached no handler.
	frameRefusal
	// frameKeepAlive tells the dialer that its bytes arrive. From cluster version 6 an idle dialer sends it too.
	frameKeepAlive
	// frameVersion carries the sender's cluster version. It precedes all frames that were queued under that version.
	frameVersion
)

// A frame header is the payload length (4 bytes), the call id (4), the kind (1) and the method (1).
const frameHeaderSize = 10

type frame struct {
	kind    frameKind
	method  Method
	callID  uint32
	payload []byte
}

func getTotalLength(parts [][]byte) (length int) {
	for _, part := range parts {
		length += len(part)
	}
	return length
}

func appendFrameHeader(buffer []byte, kind frameKind, method Method, callID uint32, payloadLength int) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(payloadLength))
	return append(binary.BigEndian.AppendUint32(buffer, callID), byte(kind), byte(method))
}

// frameReader decodes consecutive frames. After a temporary error of
// source, the next call continues the same frame.
type frameReader struct {
	source  io.Reader
	channel Channel
	header  [frameHeaderSize]byte
	// current has a payload once the header is complete. filledLength counts the bytes of the part being read.
	current      frame
	filledLength int
}

func (r *frameReader) readFrame() (frame, error) {
	if r.current.payload == nil {
		if err := r.fillPart(r.header[:]); err != nil {
			return frame{}, err
		}
		length, kind := binary.BigEndian.Uint32(r.header[:]), frameKind(r.header[8])
		if length > MaxPayloadSize || kind < frameRequest || kind > frameVersion {
			return frame{}, fmt.Errorf("invalid frame header: kind %d, payload length %d", kind, length)
		}
		r.current = frame{kind: kind, method: Method(r.header[9]), callID: binary.BigEndian.Uint32(r.header[4:]), payload: allocatePayload(r.channel, int(length))}
	}
	if err := r.fillPart(r.current.payload); err != nil {
		return frame{}, err
	}
	result := r.current
	r.current = frame{}
	return result, nil
}

func (r *frameReader) fillPart(part []byte) error {
	count, err := io.ReadFull(r.source, part[r.filledLength:])
	if r.filledLength += count; err == nil {
		r.filledLength = 0
	}
	return err
}
