package linkproxy

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const (
	recordProtocol = "serafin/1/record"
	// testTimeout only turns a hang into a failure.
	testTimeout = 60 * time.Second
	// silenceDuration is the time for which a test observes that nothing arrives.
	silenceDuration = 150 * time.Millisecond
)

var (
	a1 = ids.NewNodeID(ids.SiteA, 1)
	a2 = ids.NewNodeID(ids.SiteA, 2)
	b1 = ids.NewNodeID(ids.SiteB, 1)
)

// fixture is a Proxy with a plain TCP listener for each process.
type fixture struct {
	*Proxy
	tb        testing.TB
	listeners map[ids.NodeID]*net.TCPListener
}

func startFixture(tb testing.TB, options Options) *fixture {
	f := &fixture{tb: tb, listeners: map[ids.NodeID]*net.TCPListener{}}
	if options.Targets == nil {
		options.Targets = map[ids.NodeID]netip.AddrPort{}
	}
	for _, id := range []ids.NodeID{a1, a2, b1, ids.Witness} {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(tb, err)
		tb.Cleanup(func() { _ = listener.Close() })
		f.listeners[id], options.Targets[id] = listener, netip.MustParseAddrPort(listener.Addr().String())
	}
	var err error
	f.Proxy, err = Start(options)
	require.NoError(tb, err)
	tb.Cleanup(f.Close)
	return f
}

func newClientHello(tb testing.TB, serverName, protocol string) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() {
		_ = tls.Client(client, &tls.Config{ServerName: serverName, NextProtos: []string{protocol}}).Handshake()
	}()
	_, hello, err := readClientHello(server)
	require.NoError(tb, err)
	return hello
}

// dialGateway connects to the gateway of source, and sends hello.
func (f *fixture) dialGateway(source ids.NodeID, hello []byte) net.Conn {
	dialer, err := net.Dial("tcp", f.GetGatewayAddress(source))
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { _ = dialer.Close() })
	writeText(f.tb, dialer, string(hello))
	return dialer
}

// acceptConnection accepts a connection at target, and consumes hello.
func (f *fixture) acceptConnection(target ids.NodeID, hello []byte) net.Conn {
	require.NoError(f.tb, f.listeners[target].SetDeadline(time.Now().Add(testTimeout)))
	acceptor, err := f.listeners[target].Accept()
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { _ = acceptor.Close() })
	requireText(f.tb, acceptor, string(hello))
	return acceptor
}

func (f *fixture) openConnection(source, target ids.NodeID, protocol string) (dialer, acceptor net.Conn) {
	hello := newClientHello(f.tb, target.GetCertificateName(), protocol)
	return f.dialGateway(source, hello), f.acceptConnection(target, hello)
}

// countResources returns the number of connections and of buffered bytes in all loops.
func (f *fixture) countResources() (connectionCount, byteCount int) {
	for _, loop := range f.loops {
		done := make(chan struct{})
		loop.postTask(func() {
			connectionCount, byteCount = connectionCount+len(loop.connections), byteCount+loop.bufferedByteCount
			close(done)
		})
		<-done
	}
	return connectionCount, byteCount
}

func (f *fixture) waitForConnectionCount(expected int) {
	require.Eventually(f.tb, func() bool {
		connectionCount, byteCount := f.countResources()
		return connectionCount == expected && (expected > 0 || byteCount == 0)
	}, testTimeout, time.Millisecond)
}

func writeText(tb testing.TB, sender net.Conn, text string) {
	tb.Helper()
	_, err := io.WriteString(sender, text)
	require.NoError(tb, err)
}

func readBytes(receiver net.Conn, count int, timeout time.Duration) ([]byte, error) {
	if err := receiver.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	buffer := make([]byte, count)
	_, err := io.ReadFull(receiver, buffer)
	return buffer, err
}

func requireText(tb testing.TB, receiver net.Conn, expected string) {
	tb.Helper()
	actual, err := readBytes(receiver, len(expected), testTimeout)
	require.NoError(tb, err)
	require.True(tb, expected == string(actual), "expected %.40q, received %.40q", expected, actual)
}

func requireDelivery(tb testing.TB, sender, receiver net.Conn) {
	tb.Helper()
	writeText(tb, sender, "delivered")
	requireText(tb, receiver, "delivered")
}

// requireSilence fails if receiver gets a byte, the end of the stream or a reset.
func requireSilence(tb testing.TB, receiver net.Conn) {
	tb.Helper()
	_, err := readBytes(receiver, 1, silenceDuration)
	require.ErrorIs(tb, err, os.ErrDeadlineExceeded)
}

func requireReadError(tb testing.TB, receiver net.Conn, expected error) {
	tb.Helper()
	_, err := readBytes(receiver, 1, testTimeout)
	require.ErrorIs(tb, err, expected)
}
