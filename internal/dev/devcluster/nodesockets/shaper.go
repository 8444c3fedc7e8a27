// Package nodesockets slows the traffic of a node that does not pass through the link proxy. It works on the
// node's own sockets, which a parent process may copy with pidfd_getfd, and does nothing while no node is slow.
//
// A connection inside a site is moved into the proxy, and back afterwards: while both processes are suspended, their
// sockets are drained, disconnected and connected again. Neither process sees an error or loses a byte. A client's
// connection cannot be moved, so socket options hold back its bytes. See journal/slow-node-fault.md.
package nodesockets

import (
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/dev/devcluster/linkproxy"
)

const (
	// holdInterval is the resolution of the delay of clients' connections.
	holdInterval = time.Millisecond
	// scanInterval is the time between two searches for new sockets of a slow node.
	scanInterval = 10 * time.Millisecond
	// retryInterval is the time after which connections that could not be matched or moved are tried again.
	retryInterval = 500 * time.Millisecond
)

// Limits describes the network interface of a node. The zero value is a healthy one.
type Limits struct {
	// Delay applies to each direction.
	Delay time.Duration
	// BandwidthMbit caps each direction in Mbit/s. 0 is no cap.
	BandwidthMbit int
}

// node is the state of a Process.
type node struct {
	socketTable
	// clients is nil unless an API socket may have options that hold back bytes.
	clients clientSockets
}

// Shaper applies Limits to processes. It is safe for concurrent use.
type Shaper struct {
	proxy *linkproxy.Pool

	mutex   sync.Mutex
	nodes   map[ids.NodeID]*node
	limits  map[ids.NodeID]Limits
	relayed map[processPair][]peerConnection
	// isPolling is true while pollSockets runs.
	isPolling           bool
	scanTime, retryTime time.Time
}

// NewShaper returns a Shaper without processes. All processes must be removed before proxy is closed.
func NewShaper(proxy *linkproxy.Pool) *Shaper {
	return &Shaper{proxy: proxy, nodes: map[ids.NodeID]*node{}, limits: map[ids.NodeID]Limits{}, relayed: map[processPair][]peerConnection{}}
}

// AddProcess registers a process that has just started. The limits of its node apply to it.
func (s *Shaper) AddProcess(process Process) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodes[process.ID] = &node{socketTable: socketTable{Process: process}}
}

// RemoveProcess closes the copies of the sockets of a process that has exited.
func (s *Shaper) RemoveProcess(id ids.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodes[id].clients.releaseSockets()
	delete(s.nodes, id)
	maps.DeleteFunc(s.relayed, func(pair processPair, _ []peerConnection) bool { return pair[0].ID == id || pair[1].ID == id })
}

// SetLimits returns once limits apply to all established connections of a node. After an error in the access to the
// node's sockets, nothing has changed.
func (s *Shaper) SetLimits(id ids.NodeID, limits Limits) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if limits == s.limits[id] {
		return nil
	}
	if running := s.nodes[id]; running != nil {
		if _, err := running.refreshEntries(); err != nil {
			return err
		}
	}
	if s.limits[id] = limits; limits == (Limits{}) {
		delete(s.limits, id)
	}
	s.proxy.SlowProcess(id, limits.Delay, limits.BandwidthMbit)
	if !s.isPolling {
		s.isPolling = true
		go s.pollSockets()
	}
	return s.scanSockets(true)
}

// ClearLimits follows linkproxy.Pool.Heal. A connection with a backlog leaves the proxy later.
func (s *Shaper) ClearLimits() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.limits)
	return s.scanSockets(true)
}

// pollSockets returns once no node is slow and all sockets are restored.
func (s *Shaper) pollSockets() {
	for s.pollOnce() {
		time.Sleep(holdInterval)
	}
}

func (s *Shaper) pollOnce() (isPolling bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.scanTime) >= scanInterval {
		if err := s.scanSockets(time.Since(s.retryTime) >= retryInterval); err != nil {
			slog.Warn("cannot update the connections of a slow node", "error", err)
		}
	}
	s.isPolling = len(s.limits)+len(s.relayed) > 0
	for _, current := range s.nodes {
		current.clients.releaseDueBytes()
		s.isPolling = s.isPolling || current.clients != nil
	}
	return s.isPolling
}

// scanSockets brings the sockets in line with s.limits. Without isFullScan, it handles only new ones.
func (s *Shaper) scanSockets(isFullScan bool) (err error) {
	for id, current := range s.nodes {
		limits, isSlow := s.limits[id]
		if !isSlow {
			if isFullScan && current.clients != nil {
				err = errors.Join(err, current.restoreClients())
			}
			continue
		}
		hasNewPeerSocket, refreshErr := current.refreshEntries()
		err = errors.Join(err, refreshErr)
		if current.clients == nil {
			current.clients = clientSockets{}
		}
		current.clients.updateSockets(&current.socketTable, limits)
		if hasNewPeerSocket || isFullScan {
			err = errors.Join(err, s.relayConnections(current))
		}
	}
	if isFullScan {
		err = errors.Join(err, s.restoreConnections())
		s.retryTime = time.Now()
	}
	s.scanTime = time.Now()
	return err
}

// restoreClients resets the options of the API sockets. Connections in the accept queue have inherited options
// and cannot be reached, so n.clients remains until that queue is empty.
func (n *node) restoreClients() error {
	return runSuspended(func() {
		if n.clients.updateSockets(&n.socketTable, Limits{}); !n.clients.hasAcceptBacklog() {
			n.clients.releaseSockets()
			n.clients = nil
		}
	}, &n.socketTable)
}

// relayConnections moves the direct connections between slow and its site into the proxy.
func (s *Shaper) relayConnections(slow *node) error {
	for id, peer := range s.nodes {
		if id == slow.ID || id.GetSite() != slow.ID.GetSite() {
			continue
		}
		if _, err := peer.refreshEntries(); err != nil {
			return err
		}
		pair := processPair{&slow.socketTable, &peer.socketTable}
		if len(pair.listDirectConnections()) == 0 {
			continue
		}
		if err := runSuspended(func() { s.moveConnections(pair, pair.listDirectConnections(), false) }, pair[:]...); err != nil {
			return err
		}
	}
	return nil
}

// restoreConnections moves the connections between healthy nodes out of the proxy.
func (s *Shaper) restoreConnections() error {
	for pair := range maps.Clone(s.relayed) {
		if s.limits[pair[0].ID] != (Limits{}) || s.limits[pair[1].ID] != (Limits{}) {
			continue
		}
		err := runSuspended(func() {
			connections := s.relayed[pair]
			delete(s.relayed, pair)
			s.moveConnections(pair, connections, true)
		}, pair[:]...)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Shaper) moveConnections(pair processPair, connections []peerConnection, prefersDirect bool) {
	for _, connection := range connections {
		if pair.moveConnection(connection, s.proxy, prefersDirect) {
			s.relayed[pair] = append(s.relayed[pair], connection)
		}
	}
}
