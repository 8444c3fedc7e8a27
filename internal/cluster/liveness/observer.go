package liveness

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// MinPartialLossCount is the number of unreachable nodes that can hold all replicas of a file.
const MinPartialLossCount = 3

// Observer receives what the heartbeats show before any node is down. Its methods must not block.
type Observer interface {
	RecordHeartbeat(node ids.NodeID, latency time.Duration)
	// SuspectRoute is called at each tick while a node of site is late to answer, or all are unreachable.
	// In this node's own site, MinPartialLossCount unreachable nodes suffice.
	SuspectRoute(site ids.Site)
	IsDegraded(node ids.NodeID) bool
	// IsSelfStalled makes this node announce itself as down.
	IsSelfStalled() bool
	// HasSlowDisk reports whether node is degraded for the cause of IsSelfStalled.
	HasSlowDisk(node ids.NodeID) bool
}

// SetObserver registers the only Observer.
func (m *Monitor) SetObserver(observer Observer) { m.observer.Store(&observer) }

// SetCutFromSite makes this node isolated while isCut is true. The caller must have found that the nodes of
// this site answer others, but not this node.
func (m *Monitor) SetCutFromSite(isCut bool) {
	m.updateDetector(func(d *detector) {
		d.isCutFromSite = isCut
		d.updateIsolation()
	})
}

func (m *Monitor) reportLateSites(output effects) {
	for site, isLate := range output.isSiteLate {
		if observer := m.observer.Load(); isLate && observer != nil {
			(*observer).SuspectRoute(ids.Site(site))
		}
	}
}

func (m *Monitor) copyOwnVerdicts(d *detector) {
	if observer := m.observer.Load(); observer != nil {
		d.isDegraded = (*observer).IsDegraded(d.self)
		d.setStalled((*observer).IsSelfStalled())
		d.hasStalledMember = d.isStalled || slices.ContainsFunc(d.site.targets, func(t *target) bool { return !d.isUp(t.node) && (*observer).HasSlowDisk(t.node) })
	}
}
