package linkproxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/tcpsocket"
)

const (
	bulkProtocolPrefix = "serafin/1/bulk"
	acceptRetryDelay   = 100 * time.Millisecond
	// maxPendingConnections bounds those of one gateway that no event loop has taken yet. A starved proxy would
	// otherwise hold a descriptor for every redial.
	maxPendingConnections = 32
)

var errHelloParsed = errors.New("ClientHello was parsed")

// failureQueue keeps the first error.
type failureQueue chan error

// reportExhaustion queues err if its cause is a lack of file descriptors.
func (q failureQueue) reportExhaustion(err error) {
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) {
		select {
		case q <- fmt.Errorf("%w; the limit is %d file descriptors per process: raise `ulimit -Hn`, lower --nodes-per-site, or do not cap the link", err, tcpsocket.ReadDescriptorLimit()):
		default:
		}
	}
}

// route describes an accepted connection.
type route struct {
	source, target ids.NodeID
	targetAddress  netip.AddrPort
	isBulk         bool
	// sourceBytes and targetBytes were already read from each end, such as the ClientHello that determined the route.
	sourceBytes, targetBytes []byte
}

func (p *Proxy) acceptConnections(ctx context.Context, source ids.NodeID, listener net.Listener) {
	slots := make(chan struct{}, maxPendingConnections)
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("proxy cannot accept a connection", "source", source, "error", err)
			p.failures.reportExhaustion(err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		slots <- struct{}{}
		p.acceptors.Go(func() {
			defer func() { <-slots }()
			defer accepted.Close()
			defer context.AfterFunc(ctx, func() { _ = accepted.Close() })()
			if err := p.routeConnection(source, accepted.(*net.TCPConn)); err != nil && ctx.Err() == nil && !errors.Is(err, io.EOF) {
				slog.Warn("proxy cannot route a connection", "source", source, "error", err)
				p.failures.reportExhaustion(err)
			}
		})
	}
}

// routeConnection passes a duplicate of the socket to an event loop, and waits until that has taken it.
func (p *Proxy) routeConnection(source ids.NodeID, accepted *net.TCPConn) error {
	hello, helloBytes, err := readClientHello(accepted)
	if err != nil {
		return err
	}
	target, err := ids.ParseNodeID(strings.TrimSuffix(hello.ServerName, ids.CertificateNameSuffix))
	destination := p.findTarget(target)
	if err != nil || destination == nil {
		return fmt.Errorf("TLS server name %q names no process of the cluster", hello.ServerName)
	}
	isBulk := slices.ContainsFunc(hello.SupportedProtos, func(name string) bool { return strings.HasPrefix(name, bulkProtocolPrefix) })
	descriptor, err := duplicateDescriptor(accepted)
	if err != nil {
		return err
	}
	loops := p.messageLoops
	if isBulk {
		loops = p.bulkLoops
	}
	loop := p.pickLoop(loops)
	added := make(chan struct{})
	loop.postTask(func() {
		loop.addConnection(descriptor, noDescriptor, route{source, target, destination.address, isBulk, helloBytes, nil})
		close(added)
	})
	_ = accepted.Close()
	<-added
	return nil
}

func (p *Proxy) pickLoop(loops []*eventLoop) *eventLoop {
	return loops[p.connectionCount.Add(1)%uint32(len(loops))]
}

// recordingConn keeps the bytes that are read, and discards those that are written.
type recordingConn struct {
	net.Conn
	received bytes.Buffer
}

func (c *recordingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.received.Write(buffer[:count])
	return count, err
}

func (c *recordingConn) Write(buffer []byte) (int, error) { return len(buffer), nil }

// readClientHello runs a TLS server handshake up to the ClientHello, and also returns the bytes that it read.
func readClientHello(accepted net.Conn) (hello *tls.ClientHelloInfo, received []byte, err error) {
	recorder := &recordingConn{Conn: accepted}
	err = tls.Server(recorder, &tls.Config{GetConfigForClient: func(info *tls.ClientHelloInfo) (*tls.Config, error) {
		hello = info
		return nil, errHelloParsed
	}}).Handshake()
	if hello == nil {
		return nil, nil, fmt.Errorf("read TLS ClientHello: %w", err)
	}
	return hello, recorder.received.Bytes(), nil
}

// duplicateDescriptor returns a non-blocking descriptor that is not registered with the Go runtime.
func duplicateDescriptor(socket *net.TCPConn) (descriptor int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, err)
}
