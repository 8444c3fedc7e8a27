// Package nodehealth holds one node's view of how usable every node is, for the choice of replicas, partners and leaders.
//
// It sends nothing. Package liveness decides which nodes are down, package health reports the degraded ones, and
// the bulk channel reports what its calls show. Every result is only a routing hint.
package nodehealth

import (
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
)

// State orders the nodes from the most to the least usable.
type State uint8

const (
	// Healthy means that there is no evidence against the node.
	Healthy State = iota
	// Degraded means that the node answers, but all nodes agree that it should carry nothing that others wait for.
	Degraded
	// Suspect means that this node's last call to it has failed, or that it answers no probe.
	Suspect
	// Down is the verdict of Liveness on the node or its site.
	Down
)

// Liveness is the part of liveness.Monitor that NodeHealth uses.
type Liveness interface {
	IsUp(ids.NodeID) bool
	IsPeerSiteGone() bool
	ReportFailure(ids.NodeID)
}

// Prober is the part of transfer.Links that NodeHealth uses.
type Prober interface {
	// CheckSilence reports whether a node that is up fails to answer, and probes it if that is in doubt. It must not block.
	CheckSilence(ids.NodeID) bool
}

// NodeHealth is safe for concurrent use, and no method blocks.
type NodeHealth struct {
	self              ids.NodeID
	liveness          Liveness
	prober            atomic.Pointer[Prober]
	isCutFromPeerSite atomic.Bool
	hasPeerContact    atomic.Bool
	fullNodes         [ids.SiteWitness]atomic.Pointer[FullNodes]
	// reasons is replaced, never modified.
	reasons       atomic.Pointer[map[ids.NodeID]Reason]
	subscribers   syncutil.Subscribers
	lateWrites    lateWriteTable
	latePartners  latePartnerTable
	callLatencies clock.DurationMean
	callees       calleeLatencies
	readLoads     sync.Map // ids.NodeID to *atomic.Int64
}

// New returns the view of the node self.
func New(self ids.NodeID, liveness Liveness) *NodeHealth {
	h := &NodeHealth{self: self, liveness: liveness}
	h.reasons.Store(&map[ids.NodeID]Reason{})
	return h
}

// SetProber registers the source of Suspect.
func (h *NodeHealth) SetProber(prober Prober) { h.prober.Store(&prober) }

// GetState judges a node of either site as the destination of a call. This node is always Healthy, since it is on
// the path of its own requests anyway.
func (h *NodeHealth) GetState(node ids.NodeID) State {
	switch prober := h.prober.Load(); {
	case node == h.self:
		return Healthy
	case !h.IsUp(node):
		return Down
	case prober != nil && (*prober).CheckSilence(node):
		return Suspect
	case h.IsDegraded(node):
		return Degraded
	default:
		return Healthy
	}
}

// IsUp reports whether the state of node is not Down. It causes no probe.
func (h *NodeHealth) IsUp(node ids.NodeID) bool {
	return node == h.self || h.liveness.IsUp(node) && (node.GetSite() == h.self.GetSite() || !h.liveness.IsPeerSiteGone())
}

// ReportFailure makes Liveness check a node to which a call was abandoned.
func (h *NodeHealth) ReportFailure(node ids.NodeID) { h.liveness.ReportFailure(node) }

// GetReadLoad returns the counter of the estimated bytes of this node's unanswered reads and lookups at node.
func (h *NodeHealth) GetReadLoad(node ids.NodeID) *atomic.Int64 {
	found, ok := h.readLoads.Load(node)
	if !ok {
		found, _ = h.readLoads.LoadOrStore(node, new(atomic.Int64))
	}
	return found.(*atomic.Int64)
}

// RecordCall takes the latency of a call to a node of either site.
func (h *NodeHealth) RecordCall(node ids.NodeID, latency time.Duration) {
	if node != h.self && node.GetSite() == h.self.GetSite() && !h.IsDegraded(node) {
		h.callLatencies.AddDuration(latency)
		h.callees.addCall(clock.ReadClock(), node, latency)
	}
}

// GetMedianCallLatency returns the recent latency of the calls to the median healthy node of this site other than
// excluded, or 0 if this node has called too few.
func (h *NodeHealth) GetMedianCallLatency(excluded ids.NodeID) time.Duration {
	return h.callees.getMedian(clock.ReadClock(), excluded)
}

// TakeCallLatency returns the mean latency of the calls to the healthy nodes of this site since its last call.
func (h *NodeHealth) TakeCallLatency() time.Duration { return h.callLatencies.TakeMean() }
