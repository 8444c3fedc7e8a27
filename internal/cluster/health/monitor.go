// Package health finds the nodes that run, but are slow, have a full or hanging disk or have lost a route that other nodes still have.
//
// Such a node votes against itself. Votes reach both sites and expire unless they are repeated, so a healthy
// cluster sends nothing. Every verdict is only a routing hint. journal/degraded-nodes.md gives the reasons.
package health

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodBallot carries a ballot in JSON, and has no reply. The receiver of methodForwardBallot broadcasts it.
	methodBallot        = transport.MethodHealthBallot
	methodForwardBallot = transport.MethodHealthForwardBallot
	// methodPingIndirectly carries the id of a process, and fails unless that answers the receiver.
	methodPingIndirectly = transport.MethodHealthPingIndirectly

	// The next three need cluster version 5. methodObserve carries the sender's current reason, and returns an observation of it in JSON.
	methodObserve = transport.MethodHealthObserve
	// methodEcho returns its payload.
	methodEcho = transport.MethodHealthEcho
	// methodProbeDisk returns the duration of a synced write, in microseconds.
	methodProbeDisk = transport.MethodHealthProbeDisk
)

// Liveness is the part of liveness.Monitor that a Monitor uses.
type Liveness interface {
	IsUp(ids.NodeID) bool
	IsPeerSiteGone() bool
	SetCutFromSite(bool)
}

// Options configures a Monitor.
type Options struct {
	Transport *transport.Transport
	Liveness  Liveness
	// Nodes receives the verdicts.
	Nodes *nodehealth.NodeHealth
	// GetNodes returns the members of a site.
	GetNodes func(ids.Site) []ids.NodeID
	// IsDiskSlow reports whether the calls to this node's disk take seconds. It must not block.
	IsDiskSlow func() bool
}

// environment is the state that all components of a Monitor share.
type environment struct {
	Options
	self ids.NodeID

	lifetime    context.Context //nolint:containedctx // Scopes the tasks.
	endLifetime context.CancelFunc
	taskMutex   sync.Mutex
	tasks       sync.WaitGroup
}

// startTask does nothing after Close.
func (e *environment) startTask(task func(context.Context)) {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	if e.lifetime.Err() == nil {
		e.tasks.Go(func() { task(e.lifetime) })
	}
}

// listHealthyNodes returns a new slice of the nodes of site that are up, not degraded and not excluded.
func (e *environment) listHealthyNodes(site ids.Site, excluded ...ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(e.GetNodes(site)), func(node ids.NodeID) bool {
		return slices.Contains(excluded, node) || !e.Liveness.IsUp(node) || e.Nodes.IsDegraded(node)
	})
}

// Monitor is one node's part of the detection. Its methods are safe for concurrent use, and only Close blocks.
type Monitor struct {
	shared *environment
	votes  *exchange
	routes [ids.SiteWitness + 1]*routeWatcher
}

// New registers the handlers and starts a Monitor.
func New(options Options) *Monitor {
	shared := &environment{Options: options, self: options.Transport.GetSelf()}
	shared.lifetime, shared.endLifetime = context.WithCancel(context.Background())
	votes := startExchange(shared)
	m := &Monitor{shared: shared, votes: votes}
	for site := range m.routes {
		m.routes[site] = startRouteWatcher(shared, votes, ids.Site(site))
	}
	shared.serveIndirectPings()
	m.voteWhile(nodehealth.ReasonDiskSlow, options.IsDiskSlow)
	return m
}

// Close stops all background work and waits for it. This node's votes then expire.
func (m *Monitor) Close() {
	m.shared.taskMutex.Lock()
	m.shared.endLifetime()
	m.shared.taskMutex.Unlock()
	m.shared.tasks.Wait()
}

// IsDegraded implements liveness.Observer.
func (m *Monitor) IsDegraded(node ids.NodeID) bool { return m.shared.Nodes.IsDegraded(node) }

// IsSelfStalled reports whether this node should count as down, because its disk can block the transfer of its
// leaderships. It needs a verdict, so a stall of storage that the whole site shares leaves at least half of the nodes up.
func (m *Monitor) IsSelfStalled() bool {
	return m.shared.IsDiskSlow() && m.shared.Nodes.IsDegraded(m.shared.self)
}

// HasSlowDisk reports whether node is degraded with nodehealth.ReasonDiskSlow.
func (m *Monitor) HasSlowDisk(node ids.NodeID) bool {
	return m.shared.Nodes.GetReason(node) == nodehealth.ReasonDiskSlow
}

// RecordHeartbeat takes the reply to a heartbeat, from a node of either site.
func (m *Monitor) RecordHeartbeat(node ids.NodeID, latency time.Duration) {
	m.routes[node.GetSite()].recordReply()
	m.shared.Nodes.RecordCall(node, latency)
	if node.GetSite() == m.shared.self.GetSite().GetPeer() {
		m.shared.Nodes.RecordPeerContact()
	}
}

// SetWitnessSilent takes the result of each heartbeat to the witness.
func (m *Monitor) SetWitnessSilent(isSilent bool) {
	if isSilent {
		m.SuspectRoute(ids.SiteWitness)
	} else {
		m.routes[ids.SiteWitness].recordReply()
	}
}

// SuspectRoute reports that nodes of site are late to answer. The caller repeats it while they are.
func (m *Monitor) SuspectRoute(site ids.Site) { m.routes[site].requestCheck() }

func encodeUint32(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value) }

func decodeUint32(payload []byte) (value uint32, err error) {
	_, err = binary.Decode(payload, binary.BigEndian, &value)
	return value, err
}
