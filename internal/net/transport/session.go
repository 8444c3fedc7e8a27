package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/tcpsocket"
)

const (
	handshakeTimeout  = 2 * time.Second
	maxHandshakeCount = 4096
	redialDelay       = 50 * time.Millisecond
)

func (o *Options) newTLSConfig() *tls.Config {
	certificate, roots := o.GetCredentials()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{certificate},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// runOutbound dials a route and delivers replies until the connection fails.
func (t *Transport) runOutbound(key route, outbound *connection) {
	err := t.serveOutbound(key, outbound)
	outbound.fail(err)
	slog.Debug("connection failed", "peer", key.node, "channel", channelNames[key.channel], "error", err)
	cause := outbound.waitForFailure()
	if observe := t.onFailure.Load(); observe != nil {
		(*observe)(key.node, errors.Is(cause, errSilent) || errors.Is(cause, context.DeadlineExceeded))
	}
	if key.channel == ChannelControl {
		t.reportEvent(key.node, EventDisconnected)
	}
	if !errors.Is(cause, errReset) {
		time.Sleep(redialDelay)
	}
	t.mutex.Lock()
	delete(t.outbound, key)
	t.mutex.Unlock()
}

// dialSession returns the connection fields of a session on key, after the handshake.
func (o *Options) dialSession(ctx context.Context, key route, timeout time.Duration) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	tcp, err := cmp.Or(o.Network, tcpsocket.System).Dial(ctx, o.GetAddress(key.node))
	if err != nil {
		return nil, err
	}
	config := o.newTLSConfig()
	config.ServerName, config.NextProtos = key.node.GetCertificateName(), listProtocolNames(key.channel)
	raw := &socket{Conn: tcpsocket.Wrap(tcp)}
	secure := tls.Client(raw, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	return &session{tcp: tcp, socket: raw, secure: secure, isOutbound: true}, nil
}

func (t *Transport) serveOutbound(key route, outbound *connection) error {
	s, err := t.options.dialSession(context.Background(), key, t.ExtendTimeout(handshakeTimeout))
	if err != nil {
		return err
	}
	monitor := &responseMonitor{channel: key.channel, getMaxChecks: t.getMaxSilentChecks, onOverdue: func() { outbound.fail(errSilent) }}
	s.socket.onRead = t.trackReadTime(key, outbound, monitor.recordResponse)
	s.connection, s.onWrite = outbound, monitor.expectResponse
	s.handleFrame = func(received frame) { t.deliverReply(outbound, received) }
	return t.runVersionedSession(s)
}

func (t *Transport) deliverReply(outbound *connection, received frame) {
	call := outbound.takeCall(received.callID)
	t.countLargeFrames(outbound.peer, received, call)
	if call == nil {
		t.traffic.countFrame(methodOther, received)
		return
	}
	t.traffic.countFrame(call.method, received)
	outbound.progress.answeredStartTime.Store(int64(call.startTime))
	switch {
	case received.kind == frameReply:
		t.recordPeerTraffic(&t.peerTraffic.hasReply, outbound.peer, call.method)
		call.finish(received.payload, nil)
	case received.kind == frameRefusal && strings.Contains(string(received.payload), ErrNoHandler.Error()):
		call.finish(nil, fmt.Errorf("%w: node %s has %w", ErrNotSent, outbound.peer, ErrNoHandler))
	case received.kind == frameRefusal:
		call.finish(nil, fmt.Errorf("%w: %s", ErrNotSent, received.payload))
	default:
		call.finish(nil, &RemoteError{string(received.payload)})
	}
}

func (t *Transport) acceptConnections() {
	// Only members complete the handshake, so established connections need no limit.
	handshakes := tcpsocket.NewConnectionLimiter("peer", func() int { return min(tcpsocket.ReadDescriptorLimit()/8, maxHandshakeCount) })
	warnings := rate.Sometimes{Interval: tcpsocket.LogInterval}
	for {
		tcp, err := t.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			warnings.Do(func() { slog.Warn("accept failed on the peer port", "error", err) })
			time.Sleep(redialDelay)
			continue
		}
		handshake := handshakes.AddConnection(tcp)
		go func() {
			err := t.serveInbound(tcp, handshake)
			_ = tcp.Close()
			slog.Debug("inbound connection ended", "address", tcp.RemoteAddr(), "error", err)
		}()
	}
}

func (t *Transport) serveInbound(tcp net.Conn, handshake *tcpsocket.TrackedConnection) error {
	config := t.options.newTLSConfig()
	config.NextProtos = protocolNames
	ctx, cancel := context.WithTimeout(context.Background(), t.ExtendTimeout(handshakeTimeout))
	defer cancel()
	raw := &socket{Conn: tcpsocket.Wrap(tcp)}
	secure := tls.Server(raw, config)
	err := secure.HandshakeContext(ctx)
	if handshake.Remove(); err != nil {
		return err
	}
	peer, err := identifyPeer(secure.ConnectionState())
	if err != nil {
		return err
	}
	_, channel := parseProtocolName(secure.ConnectionState().NegotiatedProtocol)
	inbound := newConnection(peer)
	inbound.channel = channel
	defer inbound.fail(net.ErrClosed)
	if !t.trackInbound(inbound, true) {
		return net.ErrClosed
	}
	defer t.trackInbound(inbound, false)
	monitor := &responseMonitor{channel: channel, getMaxChecks: func() int32 { return 1 }, onOverdue: func() { inbound.enqueueReply(frameKeepAlive, 0, nil) }}
	if channel == ChannelBulkStream {
		tcpsocket.EnlargeReceiveBuffer(tcp)
	}
	raw.onRead = t.trackReadTime(route{peer, channel}, inbound, func() {
		inbound.isSilent.Store(false)
		monitor.expectResponse()
	})
	monitor.expectResponse() // The handshake may have read the first frames already.
	return t.runVersionedSession(&session{
		connection: inbound, tcp: tcp, socket: raw, secure: secure, onWrite: monitor.recordResponse,
		handleFrame: func(received frame) { t.dispatchRequest(inbound, received) },
	})
}

func (t *Transport) dispatchRequest(inbound *connection, received frame) {
	if received.kind == frameKeepAlive {
		return
	}
	t.countLargeFrames(inbound.peer, received, nil)
	t.traffic.countFrame(received.method, received)
	if t.isBlocked(inbound.peer, received.method) {
		if received.callID != 0 {
			inbound.hasDroppedCall.Store(true)
		}
		return
	}
	t.recordPeerTraffic(&t.peerTraffic.hasRequest, inbound.peer, received.method)
	handler, err := t.findHandler(inbound.peer, received.method)
	switch {
	case err == nil:
		handler(&Request{From: inbound.peer, Payload: received.payload, connection: inbound, callID: received.callID})
	case received.callID != 0:
		inbound.enqueueReply(frameRefusal, received.callID, [][]byte{[]byte(err.Error())})
	}
}

// trackInbound adds or removes a connection, and reports whether the Transport is still open.
func (t *Transport) trackInbound(inbound *connection, isOpen bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isOpen && !t.isClosed {
		t.inbound[inbound] = struct{}{}
		inbound.enqueueVersion(t.announcedVersion)
	} else {
		delete(t.inbound, inbound)
	}
	return !t.isClosed
}

func identifyPeer(state tls.ConnectionState) (ids.NodeID, error) {
	if state.NegotiatedProtocol == "" {
		return 0, errors.New("client offered no ALPN protocol, so its wire format version is unknown")
	}
	names := state.PeerCertificates[0].DNSNames
	for _, name := range names {
		if nodeName, ok := strings.CutSuffix(name, ids.CertificateNameSuffix); ok {
			return ids.ParseNodeID(nodeName)
		}
	}
	return 0, fmt.Errorf("no DNS name in %q ends with %q", names, ids.CertificateNameSuffix)
}
