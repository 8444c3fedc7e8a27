// Package transporttest connects transports on the loopback interface for tests.
package transporttest

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/pki"
	"serafin.example/store/internal/net/transport"
)

// Network is a certificate authority and a table of addresses.
type Network struct {
	tb        testing.TB
	authority tls.Certificate

	mutex     sync.Mutex
	addresses map[ids.NodeID]string
	isStalled map[ids.NodeID]bool

	dropsLargeReplies atomic.Bool
}

// NewNetwork returns a Network with no nodes.
func NewNetwork(tb testing.TB) *Network {
	authority, err := pki.NewAuthority()
	require.NoError(tb, err)
	return &Network{tb: tb, authority: authority, addresses: map[ids.NodeID]string{}, isStalled: map[ids.NodeID]bool{}}
}

// StartTransport starts node on a new port. A second call for one node simulates a restart.
func (n *Network) StartTransport(node ids.NodeID) *transport.Transport {
	certificate, err := pki.IssueCertificate(n.authority, node.GetCertificateName())
	require.NoError(n.tb, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.tb, err)
	roots := x509.NewCertPool()
	roots.AddCert(n.authority.Leaf)
	n.mutex.Lock()
	n.addresses[node] = listener.Addr().String()
	n.mutex.Unlock()
	started := transport.New(transport.Options{
		Self: node, Listener: &gatedListener{listener, n, node}, GetAddress: n.GetAddress,
		GetCredentials: func() (tls.Certificate, *x509.CertPool) { return certificate, roots },
	})
	n.tb.Cleanup(func() { _ = started.Close() })
	return started
}

// GetAddress returns the address on which node listens.
func (n *Network) GetAddress(node ids.NodeID) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.addresses[node]
}

// SetStalled stops or resumes the delivery of bytes on the connections that node accepts. Callers see
// silence, as from a paused process. The connections that node dials are not affected.
func (n *Network) SetStalled(node ids.NodeID, isStalled bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isStalled[node] = isStalled
}

// maxSmallWriteSize exceeds each flight of a TLS handshake.
const maxSmallWriteSize = 4000

// SetLargeRepliesDropped simulates an MTU black hole from the acceptor to the dialer of every connection.
// As with TCP, a connection that has lost a write of over maxSmallWriteSize delivers no later one.
func (n *Network) SetLargeRepliesDropped(isDropped bool) { n.dropsLargeReplies.Store(isDropped) }

func (n *Network) waitUntilResumed(node ids.NodeID) {
	for {
		n.mutex.Lock()
		isStalled := n.isStalled[node]
		n.mutex.Unlock()
		if !isStalled || n.tb.Context().Err() != nil {
			return
		}
		time.Sleep(5 * time.Millisecond)
	}
}

type gatedListener struct {
	net.Listener
	network *Network
	node    ids.NodeID
}

// Accept returns one end of a socket pair, because the transport reads the descriptor directly.
func (l *gatedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	var ends [2]net.Conn
	for index := 0; index < len(ends) && err == nil; index++ {
		file := os.NewFile(uintptr(descriptors[index]), "socket pair")
		ends[index], err = net.FileConn(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return nil, errors.Join(err, accepted.Close())
	}
	gated := &gatedConnection{Conn: accepted, listener: l}
	go relayBytes(ends[0], gated)
	go relayBytes(gated, ends[0])
	return ends[1], nil
}

func relayBytes(destination, source net.Conn) {
	_, _ = io.Copy(destination, source)
	_, _ = destination.Close(), source.Close()
}

type gatedConnection struct {
	net.Conn
	listener     *gatedListener
	hasLostWrite bool
}

func (c *gatedConnection) Write(data []byte) (int, error) {
	c.hasLostWrite = c.hasLostWrite || len(data) > maxSmallWriteSize && c.listener.network.dropsLargeReplies.Load()
	if c.hasLostWrite {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *gatedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.listener.network.waitUntilResumed(c.listener.node)
	return count, err
}
