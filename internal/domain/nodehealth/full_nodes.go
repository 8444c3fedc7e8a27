package nodehealth

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

// FullNodes lists the nodes of one site that report a full disk. Unlike degraded nodes, they can be all of the site.
type FullNodes struct {
	// Nodes is sorted, and must not be modified.
	Nodes []ids.NodeID
	// ChangeTime is when this node learned of the last change to Nodes.
	ChangeTime time.Time
}

// SetFullNodes keeps nodes, which must be sorted. Calls must not overlap.
func (h *NodeHealth) SetFullNodes(site ids.Site, nodes []ids.NodeID) {
	if !slices.Equal(h.GetFullNodes(site).Nodes, nodes) {
		h.fullNodes[site].Store(&FullNodes{nodes, time.Now()})
	}
}

// GetFullNodes takes site a or b.
func (h *NodeHealth) GetFullNodes(site ids.Site) FullNodes {
	if full := h.fullNodes[site].Load(); full != nil {
		return *full
	}
	return FullNodes{}
}
