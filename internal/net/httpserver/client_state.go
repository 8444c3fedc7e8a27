package httpserver

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/net/tcpsocket"
)

// ClientState tells whether the client of a request still waits. It asks the kernel, which goes on receiving while
// this process is paused. It is safe for concurrent use, also after the Handler. The zero value is a waiting client.
type ClientState struct {
	// accepted is the TCP connection below TLS.
	accepted net.Conn
	// streamContext is nil for HTTP/1.
	streamContext context.Context
}

// HasDisconnected reports whether the client has closed its side of the connection, or has reset the HTTP/2 stream.
func (s ClientState) HasDisconnected() bool {
	info := tcpsocket.ReadTCPInfo(s.accepted)
	return info != nil && info.State != unix.BPF_TCP_ESTABLISHED || s.HasResetStream()
}

// HasResetStream is the part of HasDisconnected that excludes a client which has only half-closed its connection.
func (s ClientState) HasResetStream() bool {
	return s.streamContext != nil && s.streamContext.Err() != nil
}

// WaitForQueuedResets reports whether, within timeout, the server has processed the HTTP/2 frames that have arrived
// so far. A handler starts before that, although the reset of its stream may be among them.
func (s ClientState) WaitForQueuedResets(timeout time.Duration) bool {
	// net/http reads a frame only after it has processed the previous one.
	return s.streamContext == nil || s.HasDisconnected() || tcpsocket.WaitUntilConsumed(s.accepted, timeout)
}

// GetLastArrivalTime returns when this machine last received data on the connection.
func (s ClientState) GetLastArrivalTime() time.Time {
	now := time.Now()
	if info := tcpsocket.ReadTCPInfo(s.accepted); info != nil {
		return now.Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
	}
	return now
}

// GetClientState implements Exchange.
func (c *connection) GetClientState() ClientState { return ClientState{accepted: c.accepted} }

func (e *http2Exchange) GetClientState() ClientState {
	return ClientState{accepted: e.arrivals.accepted, streamContext: e.request.Context()}
}
