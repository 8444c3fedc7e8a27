// Package memnet is an in-memory TCP network with delays, caps and cuts, for testing/synctest. It opens no socket.
// Its buffers are unlimited, so a write never blocks.
package memnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Each segment takes baseDelay plus up to maxJitter, besides the delay between sites.
const baseDelay, maxJitter = 100 * time.Microsecond, 100 * time.Microsecond

// Route is one direction between two hosts, given by name.
type Route struct{ From, To string }

// Network is safe for concurrent use.
type Network struct {
	siteDelay time.Duration

	// mutex guards the state of the network and of all its hosts, ports and streams.
	mutex      sync.Mutex
	ports      map[string]*port
	streams    map[*stream]struct{}
	cuts       map[Route]bool
	delays     map[Route]time.Duration
	isBulkHeld bool
	linkBytes  int
}

// New returns a network with the round-trip time rtt between sites.
func New(rtt time.Duration) *Network {
	return &Network{
		siteDelay: rtt / 2, ports: map[string]*port{}, streams: map[*stream]struct{}{},
		cuts: map[Route]bool{}, delays: map[Route]time.Duration{},
	}
}

// CutRoute stalls the bytes of route until HealRoutes.
func (n *Network) CutRoute(route Route) { n.changeState(func() { n.cuts[route] = true }) }

// DelayRoute adds delay to the bytes that are sent on route until HealRoutes.
func (n *Network) DelayRoute(route Route, delay time.Duration) {
	n.changeState(func() { n.delays[route] = delay })
}

// HoldBulk stalls the connections that carry files between sites until HealRoutes.
func (n *Network) HoldBulk() { n.changeState(func() { n.isBulkHeld = true }) }

// HealRoutes ends all cuts and delays, and the hold. Stalled connections resume.
func (n *Network) HealRoutes() {
	n.changeState(func() {
		clear(n.cuts)
		clear(n.delays)
		n.isBulkHeld = false
	})
}

// GetLinkBytes returns the number of bytes that have been sent between sites.
func (n *Network) GetLinkBytes() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.linkBytes
}

func (n *Network) changeState(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for s := range n.streams {
		s.changed.Broadcast()
	}
}

func (n *Network) isCut(from, to *Host) bool { return n.cuts[Route{from.name, to.name}] }

func (n *Network) drawDelay(from, to *Host) time.Duration {
	delay := baseDelay + rand.N(maxJitter) + n.delays[Route{from.name, to.name}] + from.limits.SendDelay
	if from.isRemote(to) {
		delay += n.siteDelay
	}
	return delay
}
