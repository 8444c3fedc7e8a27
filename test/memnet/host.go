package memnet

import (
	"context"
	"net"
	"syscall"
	"time"

	"serafin.example/store/internal/base/clock"
)

// synInterval is the time after which an unanswered dial is repeated, as in tcpsocket.DialContext.
const synInterval = 200 * time.Millisecond

// Silence selects the hosts that get neither a reset nor a refusal from a closed host. Clients always get them.
type Silence int

const (
	// SilentToNone models a process that has exited on a running machine.
	SilentToNone Silence = iota
	// SilentToOtherSites is the behavior of `serafin fault kill`.
	SilentToOtherSites
	// SilentToAllSites models a machine without power.
	SilentToAllSites
)

// Host holds the sockets of one run of a process. It implements tcpsocket.Network.
type Host struct {
	network    *Network
	name, site string

	isClosed bool
	silence  Silence
	// limits have applied since limitsTime.
	limits          Limits
	limitsTime      time.Time
	egress, ingress interfaceQueue
}

// NewHost adds a host. An empty site makes it a client, which is near every site.
func (n *Network) NewHost(name, site string) *Host { return &Host{network: n, name: name, site: site} }

func (h *Host) isRemote(other *Host) bool {
	return h.site != "" && other.site != "" && h.site != other.site
}

func (h *Host) isSilentTo(other *Host) bool {
	return h.silence == SilentToAllSites && other.site != "" || h.silence == SilentToOtherSites && h.isRemote(other)
}

// CloseSockets closes the host's sockets, and makes it unable to open others. A later call only changes silence.
func (h *Host) CloseSockets(silence Silence) {
	n := h.network
	n.changeState(func() {
		h.isClosed, h.silence = true, silence
		for _, p := range n.ports {
			p.changed.Broadcast()
		}
		for s := range n.streams {
			if s.from == h && silence == SilentToAllSites && (s.isStalled() || len(s.unsent) > 0) {
				// The stalled bytes were in the memory of the sender.
				s.segments, s.unsent, s.isWriterClosed = nil, nil, false
			}
			if s.from == h {
				s.closeWriter()
			}
			if s.to == h {
				s.closeReader()
			}
		}
	})
}

// Dial implements tcpsocket.Network. It takes one round trip.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	for {
		err := clock.Sleep(ctx, h.drawRoundTrip(address))
		if err == nil {
			var connected *connection
			if connected, err = h.tryConnect(address); connected != nil {
				return connected, nil
			}
		}
		if err == nil {
			err = clock.Sleep(ctx, synInterval)
		}
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: hostAddress(address), Err: err}
		}
	}
}

func (h *Host) drawRoundTrip(address string) time.Duration {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p := n.ports[address]; p != nil {
		return n.drawDelay(h, p.host) + n.drawDelay(p.host, h)
	}
	return 2 * baseDelay
}

// tryConnect returns neither a connection nor an error if the attempt gets no answer.
func (h *Host) tryConnect(address string) (*connection, error) {
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.ports[address]
	switch {
	case h.isClosed || p != nil && (n.isCut(h, p.host) || n.isCut(p.host, h) || p.host.isSilentTo(h)):
		return nil, nil
	case p == nil || !p.isOpen():
		return nil, syscall.ECONNREFUSED
	}
	outbound, inbound := n.newStream(h, p.host), n.newStream(p.host, h)
	p.backlog = append(p.backlog, &connection{input: outbound, output: inbound})
	p.changed.Broadcast()
	return &connection{input: inbound, output: outbound}, nil
}

type hostAddress string

func (hostAddress) Network() string  { return "tcp" }
func (a hostAddress) String() string { return string(a) }
