package memnet

import (
	"net"
	"sync"
	"syscall"
)

// port is a bound address. It stays in Network.ports when it is closed, so that a dial knows the host behind the address.
type port struct {
	host          *Host
	address       hostAddress
	changed       *sync.Cond
	listenerCount int
	backlog       []*connection
}

func (p *port) isOpen() bool { return p.listenerCount > 0 && !p.host.isClosed }

type listener struct {
	*port
	isClosed bool
}

// Listen implements tcpsocket.Network.
func (h *Host) Listen(address string) (net.Listener, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if h.isClosed {
		return nil, net.ErrClosed
	}
	if p := n.ports[address]; p != nil && p.isOpen() {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: p.address, Err: syscall.EADDRINUSE}
	}
	n.ports[address] = &port{host: h, address: hostAddress(address), changed: sync.NewCond(&n.mutex), listenerCount: 1}
	return &listener{port: n.ports[address]}, nil
}

// DuplicateListener implements tcpsocket.Network.
func (h *Host) DuplicateListener(original net.Listener) (net.Listener, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	l := original.(*listener)
	if l.isClosed {
		return nil, net.ErrClosed
	}
	l.listenerCount++
	return &listener{port: l.port}, nil
}

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for ; !l.isClosed && l.isOpen(); l.changed.Wait() {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	l.isClosed = true
	if l.listenerCount--; l.listenerCount == 0 {
		for _, pending := range l.backlog {
			pending.closeStreams()
		}
	}
	l.changed.Broadcast()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }
