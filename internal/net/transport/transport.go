package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/net/tcpsocket"
	"serafin.example/store/internal/net/versiontracker"
)

// Options configures a Transport.
type Options struct {
	Self ids.NodeID
	// Listener accepts the connections of other processes. The Transport closes it.
	Listener net.Listener
	// Network dials the other processes. The default is tcpsocket.System.
	Network tcpsocket.Network
	// GetCredentials is called for each connection. certificate must carry Self.GetCertificateName() and allow client and server authentication.
	GetCredentials func() (certificate tls.Certificate, roots *x509.CertPool)
	// GetAddress returns the address at which Self dials a node.
	GetAddress func(ids.NodeID) string
	// ClusterVersion follows the other processes. The default starts at clusterversion.Minimum and stores nothing.
	ClusterVersion *versiontracker.Tracker
}

// Handler processes a message or call. It runs in the arrival order of its connection, usually on the event
// loop, or on the sender's goroutine for a message to the same process, so it must not block.
type Handler func(*Request)

type registration struct {
	scope   Scope
	handler Handler
}

type route struct {
	node    ids.NodeID
	channel Channel
}

// Transport is one process's endpoint. Its methods are safe for concurrent use. They copy the
// payload, except a Body, before they return, and none but Call blocks.
type Transport struct {
	options          Options
	handlers         [256]atomic.Pointer[registration]
	isolationEndTime atomic.Pointer[time.Time]
	isIsolated       atomic.Bool
	isRecovery       [256]atomic.Bool
	isOperatorMethod [256]atomic.Bool
	onEvent          atomic.Pointer[func(ids.NodeID, Event)]
	onFailure        atomic.Pointer[func(ids.NodeID, bool)]
	removedNodes     atomic.Pointer[[]ids.NodeID]
	// outdatedNodes has a key for each node whose program was refused.
	outdatedNodes sync.Map
	largeFrames   LargeFrameCounts
	// commandDeadlineID tells the deadlines of this process from those of an earlier one.
	commandDeadlineID uint64
	peerTraffic       peerTrafficFlags
	traffic           trafficCounters
	// timeoutExtension is a time.Duration.
	timeoutExtension atomic.Int64
	isDelayRepeated  atomic.Bool

	mutex    sync.RWMutex
	outbound map[route]*connection
	inbound  map[*connection]struct{}
	isClosed bool
	// announcedVersion is queued on every connection.
	announcedVersion clusterversion.Version
}

// New starts to accept connections. A request for a method without a handler fails with ErrNotSent.
func New(options Options) *Transport {
	t := &Transport{options: options, outbound: map[route]*connection{}, inbound: map[*connection]struct{}{}}
	t.startVersionExchange()
	t.serveCommandDeadlines()
	go t.acceptConnections()
	return t
}

// GetSelf returns the id of this process.
func (t *Transport) GetSelf() ids.NodeID { return t.options.Self }

// Handle registers the handler of method. It panics if method already has one.
func (t *Transport) Handle(method Method, scope Scope, handler Handler) {
	if t.isOperatorMethod[method].Load() {
		handler = t.enforceCommandDeadline(handler)
	}
	if !t.handlers[method].CompareAndSwap(nil, &registration{scope, handler}) {
		panic(fmt.Sprintf("transport: method %#x is already registered", method))
	}
}

// SetFailureObserver registers a function that is called when a connection to a node breaks or
// cannot be established. isTimeout is true if the cause is silence, and not a close or a refusal. It must not block.
func (t *Transport) SetFailureObserver(observe func(node ids.NodeID, isTimeout bool)) {
	t.onFailure.Store(&observe)
}

// SetIsolated stops or resumes all requests to and from processes outside this site, except recovery traffic.
func (t *Transport) SetIsolated(isIsolated bool) {
	if !isIsolated && t.isIsolated.Load() {
		t.isolationEndTime.Store(new(time.Now()))
	}
	if t.isIsolated.Swap(isIsolated) && !isIsolated {
		t.resetConnectionsWithDroppedCalls()
	}
}

// WasIsolatedWithin reports whether IsIsolated was true at some time in the last period.
func (t *Transport) WasIsolatedWithin(period time.Duration) bool {
	isIsolated, endTime := t.isIsolated.Load(), t.isolationEndTime.Load()
	return isIsolated || endTime != nil && time.Since(*endTime) < period
}

// IsIsolated returns the last argument of SetIsolated.
func (t *Transport) IsIsolated() bool { return t.isIsolated.Load() }

// MarkRecoveryMethod lets this process send and receive method while it is isolated. No handler of such a
// method may take a request for a sign that the sender's site serves clients.
func (t *Transport) MarkRecoveryMethod(method Method) { t.isRecovery[method].Store(true) }

// SetRemovedNodes refuses all further requests of nodes, except those of ScopeFormerMembers.
func (t *Transport) SetRemovedNodes(nodes []ids.NodeID) { t.removedNodes.Store(&nodes) }

func (t *Transport) isRemoved(node ids.NodeID) bool {
	removed := t.removedNodes.Load()
	return removed != nil && node != t.options.Self && slices.Contains(*removed, node)
}

func (t *Transport) isBlocked(node ids.NodeID, method Method) bool {
	return t.isIsolated.Load() && node.GetSite() != t.options.Self.GetSite() && !t.isRecovery[method].Load()
}

// Send queues a one-way message whose payload is the concatenation of parts. Delivery is not guaranteed.
func (t *Transport) Send(to ids.NodeID, channel Channel, method Method, parts ...[]byte) error {
	_, err := t.startRequest(to, channel, method, 0, nil, parts, Body{})
	return err
}

// StartCall queues a call. done is called exactly once, possibly before StartCall returns, and must not block.
func (t *Transport) StartCall(to ids.NodeID, channel Channel, method Method, timeout time.Duration, done func([]byte, error), parts ...[]byte) {
	if t.isOperatorMethod[method].Load() {
		go t.callWithTimeout(to, channel, method, timeout, done, parts)
		return
	}
	t.StartBodyCall(to, channel, method, timeout, done, parts, iobuffer.Shared{})
}

// Call sends a call and waits for its reply or for the end of ctx.
func (t *Transport) Call(ctx context.Context, to ids.NodeID, channel Channel, method Method, parts ...[]byte) ([]byte, error) {
	type outcome struct {
		payload []byte
		err     error
	}
	if t.isOperatorMethod[method].Load() {
		deadline, err := t.fetchCommandDeadline(ctx, to, channel)
		if err != nil {
			return nil, err
		}
		parts = append([][]byte{deadline}, parts...)
	}
	outcomes := make(chan outcome, 1)
	call, err := t.startRequest(to, channel, method, 0, func(payload []byte, err error) { outcomes <- outcome{payload, err} }, parts, Body{})
	if err != nil {
		return nil, err
	}
	select {
	case result := <-outcomes:
		return result.payload, result.err
	case <-ctx.Done():
		call.finish(nil, ctx.Err())
		return nil, ctx.Err()
	}
}

// startRequest returns a nil call if done is nil. If it returns an error, done is never called.
func (t *Transport) startRequest(to ids.NodeID, channel Channel, method Method, timeout time.Duration, done func([]byte, error), parts [][]byte, body Body) (*pendingCall, error) {
	length := getTotalLength(parts) + len(body.Data)
	if length > MaxPayloadSize {
		return nil, fmt.Errorf("%w: payload length %d exceeds %d", ErrNotSent, length, MaxPayloadSize)
	}
	var call *pendingCall
	if done != nil {
		call = &pendingCall{done: done, method: method, channel: channel, isLarge: length >= LargePayloadSize}
	}
	if to == t.options.Self {
		handler, err := t.findHandler(to, method)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
		}
		call.startTimer(timeout)
		handler(&Request{From: to, Payload: bytes.Join(parts, nil), localBody: body.Retain(), localCall: call})
		return call, nil
	}
	if t.isBlocked(to, method) {
		return nil, fmt.Errorf("%w to node %s: site %s is isolated", ErrNotSent, to, t.options.Self.GetSite())
	}
	outbound, err := t.getConnection(route{to, channel})
	if err == nil {
		err = outbound.enqueueRequest(method, call, timeout, parts, body)
	}
	if err != nil {
		return nil, fmt.Errorf("%w to node %s: %w", ErrNotSent, to, err)
	}
	return call, nil
}

func (t *Transport) findHandler(from ids.NodeID, method Method) (Handler, error) {
	found := t.handlers[method].Load()
	switch {
	case found == nil:
		return nil, fmt.Errorf("node %s has %w %#x", t.options.Self, ErrNoHandler, method)
	case found.scope != ScopeFormerMembers && t.isRemoved(from):
		return nil, fmt.Errorf("node %s has been decommissioned", from)
	case from == ids.Witness || found.scope == ScopeSite && from.GetSite() != t.options.Self.GetSite():
		return nil, fmt.Errorf("node %s may not invoke method %#x on node %s", from, method, t.options.Self)
	}
	return found.handler, nil
}

// getConnection returns the connection of a route, which may still be dialing. A failed connection
// stays in the table for redialDelay, during which requests fail at once.
func (t *Transport) getConnection(key route) (*connection, error) {
	t.mutex.RLock()
	found := t.outbound[key]
	t.mutex.RUnlock()
	if found != nil {
		return found, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return nil, net.ErrClosed
	}
	if t.outbound[key] == nil {
		t.outbound[key] = newConnection(key.node)
		t.outbound[key].enqueueVersion(t.announcedVersion)
		go t.runOutbound(key, t.outbound[key])
	}
	return t.outbound[key], nil
}

// Connect dials the connections to a node that actions use, unless they exist.
func (t *Transport) Connect(node ids.NodeID) {
	for channel := range channelCount {
		isUnused := (channel == ChannelRaft || channel == ChannelBulkRead) && node.GetSite() != t.options.Self.GetSite() ||
			channel == ChannelRecord && node.GetSite() == t.options.Self.GetSite()
		if (channel.isPolled() || channel == ChannelBulkRead || channel == ChannelBulkWrite) && !isUnused && node != t.options.Self {
			t.PrepareConnection(node, channel)
		}
	}
}

// PrepareConnection dials a connection unless it exists. The first request repeats a failed attempt.
func (t *Transport) PrepareConnection(node ids.NodeID, channel Channel) (isEstablished bool) {
	outbound, err := t.getConnection(route{node, channel})
	return err == nil && outbound.isEstablishedFor(0) && !outbound.hasFailed()
}

// Close closes the listener and all connections, and fails all pending calls.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.isClosed = true
	connections := make([]*connection, 0, len(t.outbound)+len(t.inbound))
	for _, outbound := range t.outbound {
		connections = append(connections, outbound)
	}
	for inbound := range t.inbound {
		connections = append(connections, inbound)
	}
	t.mutex.Unlock()
	for _, open := range connections {
		open.fail(net.ErrClosed)
	}
	return t.options.Listener.Close()
}

// Request is a received message or call. The handler owns Payload, and may reply later from any goroutine.
type Request struct {
	From    ids.NodeID
	Payload []byte

	connection *connection
	callID     uint32
	localCall  *pendingCall
	// localBody follows Payload in a message from this process.
	localBody iobuffer.Shared
}

// Reply answers a call with the concatenation of parts. It does nothing for a one-way message.
func (r *Request) Reply(parts ...[]byte) { r.ReplyWithBody(parts, iobuffer.Shared{}) }

// ReplyWithBody is Reply with body after parts, without a copy of body.
func (r *Request) ReplyWithBody(parts [][]byte, body iobuffer.Shared) {
	switch {
	case r.localCall != nil:
		r.localCall.finish(append(bytes.Join(parts, nil), body.Data...), nil)
	case r.callID != 0:
		r.connection.enqueueBodyReply(frameReply, r.callID, parts, body)
	}
}

// Fail answers a call with a RemoteError.
func (r *Request) Fail(err error) {
	switch {
	case r.localCall != nil:
		r.localCall.finish(nil, &RemoteError{err.Error()})
	case r.callID != 0:
		r.connection.enqueueReply(frameFailure, r.callID, [][]byte{[]byte(err.Error())})
	}
}

// Answer calls Fail if err is not nil, and otherwise Reply.
func (r *Request) Answer(reply []byte, err error) {
	if err != nil {
		r.Fail(err)
	} else {
		r.Reply(reply)
	}
}
