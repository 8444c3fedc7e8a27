package nodehealth

import (
	"log/slog"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
)

// Reason says why a node is degraded. The values appear in the status and in messages.
type Reason string

// The first three reasons name the destination of the lost route.
const (
	ReasonSiteUnreachable    Reason = "site_unreachable"
	ReasonPeerUnreachable    Reason = "peer_unreachable"
	ReasonWitnessUnreachable Reason = "witness_unreachable"
	ReasonDiskFull           Reason = "disk_full"
	// ReasonDiskSlow is ignored by a program of cluster version 2.
	ReasonDiskSlow Reason = "disk_slow"
	// A ping, a transfer or a synced write takes several times as long as on the site's median node. These need cluster version 5.
	ReasonSlowResponse Reason = "slow_response"
	ReasonSlowTransfer Reason = "slow_transfer"
	ReasonSlowSync     Reason = "slow_sync"
)

// SetDegradedNodes replaces the degraded nodes of both sites, and keeps reasons. Calls must not overlap.
func (h *NodeHealth) SetDegradedNodes(reasons map[ids.NodeID]Reason) {
	previous := *h.reasons.Swap(&reasons)
	if maps.Equal(previous, reasons) {
		return
	}
	for node, reason := range reasons {
		if previous[node] == "" {
			slog.Warn("node is degraded", "node", node, "reason", reason)
		}
	}
	for node := range previous {
		if reasons[node] == "" {
			slog.Info("node is no longer degraded", "node", node)
		}
	}
	h.subscribers.NotifySubscribers()
}

// GetReason returns why a node of either site is degraded, or "".
func (h *NodeHealth) GetReason(node ids.NodeID) Reason { return (*h.reasons.Load())[node] }

// IsDegraded reports whether a node of either site, this one included, should carry nothing that others wait for.
func (h *NodeHealth) IsDegraded(node ids.NodeID) bool { return h.GetReason(node) != "" }

// SelectDegraded returns the degraded ones of nodes. It never returns nil.
func (h *NodeHealth) SelectDegraded(nodes []ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(append([]ids.NodeID{}, nodes...), func(node ids.NodeID) bool { return !h.IsDegraded(node) })
}

// Subscribe registers a function that is called after any change of GetReason. It must not block.
func (h *NodeHealth) Subscribe(onChange func()) { h.subscribers.AddSubscriber(onChange) }

// SetCutFromPeerSite sets the result of IsCutFromPeerSite.
func (h *NodeHealth) SetCutFromPeerSite(isCut bool) { h.isCutFromPeerSite.Store(isCut) }

// IsCutFromPeerSite reports whether this node cannot reach the peer site, although other nodes of its site can.
func (h *NodeHealth) IsCutFromPeerSite() bool { return h.isCutFromPeerSite.Load() }

// RecordPeerContact sets the result of HasPeerContact.
func (h *NodeHealth) RecordPeerContact() { h.hasPeerContact.Store(true) }

// HasPeerContact reports whether a node of the peer site has ever answered this process. IsUp is true until there is contrary evidence.
func (h *NodeHealth) HasPeerContact() bool { return h.hasPeerContact.Load() }
