// Package health finds the nodes that run, but that no action should wait for.
//
// Each node scores its calls inside the site, and reports a slow callee to that node's observers. When the
// reports add up, each observer probes the suspect together with other nodes, and votes against it if it is
// much slower than their median. A node that has lost a route which other nodes still have votes against
// itself. Votes reach both sites and expire unless they are repeated, so a healthy cluster sends nothing.
// Every verdict is only a routing hint. journal/degraded-nodes.md gives the reasons.
package health

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/monotime"
	"serafin.example/store/internal/transport"
)

// A program of cluster version 1 has none of these methods. It drops the messages, and is never judged.
const (
	// methodReport carries the id of a slow node, and has no reply.
	methodReport = transport.MethodBaseHealth + iota
	// methodBallot carries a ballot in JSON, and has no reply. The receiver of methodForwardBallot broadcasts it.
	methodBallot
	methodForwardBallot
	// The reply of methodPing is the CPU utilization as a float32, and that of methodEcho is its payload.
	methodPing
	methodEcho
	// methodWriteDisk carries a block count.
	methodWriteDisk
	// methodPingIndirectly carries the id of a process, and fails unless that answers the receiver.
	methodPingIndirectly
	// methodReportLateCalls is methodReport for persistentExaminer.
	methodReportLateCalls
)

// Liveness is the part of liveness.Monitor that a Monitor uses.
type Liveness interface {
	IsUp(ids.NodeID) bool
	IsPeerSiteGone() bool
	ReportFailure(ids.NodeID)
	SetCutFromSite(bool)
}

// Options configures a Monitor.
type Options struct {
	Transport *transport.Transport
	Liveness  Liveness
	// GetNodes returns the members of a site.
	GetNodes func(ids.Site) []ids.NodeID
	// WriteDisk makes blockCount copies of block durable on this node's disk and discards them. See NewDiskWriter.
	WriteDisk func(block []byte, blockCount int) error

	// overloadThreshold replaces maxBaselineResponse in the confirmation of late calls, unless it is 0.
	overloadThreshold time.Duration
}

// environment is the state that all components of a Monitor share.
type environment struct {
	Options
	self     ids.NodeID
	verdicts verdictTable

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
		return slices.Contains(excluded, node) || !e.Liveness.IsUp(node) || e.verdicts.getReason(node) != ""
	})
}

// Monitor is one node's part of the detection. Its methods are safe for concurrent use, and only Close blocks.
type Monitor struct {
	shared   *environment
	examiner *examiner
	routes   [ids.SiteWitness + 1]*routeWatcher

	mutex     sync.Mutex
	scorer    scorer
	lateCalls lateCallScorer
}

// New registers the handlers and starts a Monitor.
func New(options Options) *Monitor {
	shared := &environment{Options: options, self: options.Transport.GetSelf()}
	shared.lifetime, shared.endLifetime = context.WithCancel(context.Background())
	votes := startExchange(shared)
	m := &Monitor{shared: shared, examiner: &examiner{environment: shared, votes: votes, suspects: map[ids.NodeID]*suspect{}}}
	for site := range m.routes {
		m.routes[site] = startRouteWatcher(shared, votes, ids.Site(site))
	}
	serveProbes(shared)
	options.Transport.Handle(methodReport, transport.ScopeSite, func(request *transport.Request) {
		if node, err := decodeUint32(request.Payload); err == nil {
			m.examiner.recordReport(ids.NodeID(node))
		}
	})
	persistent := &persistentExaminer{examiner: m.examiner, suspects: map[ids.NodeID]*persistentSuspect{}}
	options.Transport.Handle(methodReportLateCalls, transport.ScopeSite, func(request *transport.Request) {
		if node, err := decodeUint32(request.Payload); err == nil {
			persistent.recordReport(request.From, ids.NodeID(node))
		}
	})
	return m
}

// Close stops all background work and waits for it. This node's votes then expire.
func (m *Monitor) Close() {
	m.shared.taskMutex.Lock()
	m.shared.endLifetime()
	m.shared.taskMutex.Unlock()
	m.shared.tasks.Wait()
}

// IsDegraded reports whether a node of either site should carry nothing that others wait for. It takes no lock.
func (m *Monitor) IsDegraded(node ids.NodeID) bool { return m.GetReason(node) != "" }

// GetReason returns why a node of either site is degraded, or "".
func (m *Monitor) GetReason(node ids.NodeID) Reason { return m.shared.verdicts.getReason(node) }

// IsCutFromPeerSite reports whether this node cannot reach the peer site, although other nodes of its site can.
func (m *Monitor) IsCutFromPeerSite() bool {
	return m.routes[m.shared.self.GetSite().GetPeer()].isCut.Load()
}

// ListDegraded returns the degraded nodes of site. It never returns nil.
func (m *Monitor) ListDegraded(site ids.Site) []ids.NodeID {
	return slices.DeleteFunc(append([]ids.NodeID{}, m.shared.GetNodes(site)...), func(node ids.NodeID) bool { return !m.IsDegraded(node) })
}

// GetExaminationCount returns how often this node has begun to probe a suspect.
func (m *Monitor) GetExaminationCount() uint64 { return m.examiner.examinationCount.Load() }

// Subscribe registers a function that is called after any change of IsDegraded. It must not block.
func (m *Monitor) Subscribe(onChange func()) { m.shared.verdicts.subscribe(onChange) }

// RecordCall takes a finished call that waited only for node, with the size of its request and its reply.
// Calls to the peer site are ignored, because the link dominates them.
func (m *Monitor) RecordCall(node ids.NodeID, latency time.Duration, byteCount int) {
	shared := m.shared
	if node == shared.self || node.GetSite() != shared.self.GetSite() || m.IsDegraded(node) || m.IsDegraded(shared.self) {
		return
	}
	m.mutex.Lock()
	now := monotime.ReadClock()
	isSlow := m.scorer.recordCall(now, node, latency, byteCount)
	isLate := m.lateCalls.recordCall(now, node, latency, *m.scorer.getMedian(byteCount))
	m.mutex.Unlock()
	if isSlow {
		shared.sendReport(methodReport, node)
	}
	if isLate {
		shared.sendReport(methodReportLateCalls, node)
	}
}

func (e *environment) sendReport(method transport.Method, node ids.NodeID) {
	for _, observer := range selectNodes(node, e.listHealthyNodes(node.GetSite(), node), observerCount) {
		_ = e.Transport.Send(observer, transport.ChannelControl, method, encodeUint32(uint32(node))) // Further reports follow.
	}
}

// RecordHeartbeat takes the reply to a heartbeat, from a node of either site.
func (m *Monitor) RecordHeartbeat(node ids.NodeID, latency time.Duration) {
	m.routes[node.GetSite()].recordReply()
	m.RecordCall(node, latency, 0)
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
