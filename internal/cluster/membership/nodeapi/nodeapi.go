// Package nodeapi defines the requests and responses of the operator endpoints that add, list and remove nodes.
package nodeapi

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/sitemap"
)

// Each suffix follows Path and the name of a node.
const (
	Path               = "/v1/admin/nodes"
	DecommissionSuffix = "/decommission"
	CancelSuffix       = "/cancel-decommission"
	SafeToStopSuffix   = "/safe-to-stop"
	RemovalSuffix      = "/removal"
)

// SiteNodes describes the nodes of one site.
type SiteNodes struct {
	Site  string       `json:"site"`
	Nodes []NodeStatus `json:"nodes"`
	// Removed lists the decommissioned nodes.
	Removed          []ids.NodeID `json:"removed"`
	MovingShards     int          `json:"moving_shards"`
	MovingFileGroups int          `json:"moving_file_groups"`
	// PeerNodes holds the members of the other site, as far as this site knows them.
	PeerNodes []config.Node `json:"peer_nodes"`
	// HighestInvitedNumber includes the invitations that this site has forgotten and another process remembers.
	HighestInvitedNumber uint16 `json:"highest_invited_number,omitempty"`
}

// NodeStatus describes a member or an invited node.
type NodeStatus struct {
	sitemap.Member
	IsUp bool `json:"up"`
}

// FindNode returns nil if the site has no such member or invited node.
func (s *SiteNodes) FindNode(id ids.NodeID) *NodeStatus {
	if index := slices.IndexFunc(s.Nodes, func(node NodeStatus) bool { return node.ID == id }); index >= 0 {
		return &s.Nodes[index]
	}
	return nil
}

// GetOtherNodes returns the nodes of both sites except excluded.
func (s *SiteNodes) GetOtherNodes(excluded ids.NodeID) []config.Node {
	nodes := slices.Clone(s.PeerNodes)
	for _, node := range s.Nodes {
		if node.ID != excluded {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

// StopVerdict says whether a node can be stopped now.
type StopVerdict struct {
	Node    ids.NodeID `json:"node"`
	IsSafe  bool       `json:"safe"`
	Reasons []string   `json:"reasons"`
}

// RemovalReport names the processes that may still accept the certificate of a removed node.
type RemovalReport struct {
	UnconfirmedProcesses []ids.NodeID `json:"unconfirmed_processes"`
}

// DecommissionRequest is the body of a POST to DecommissionSuffix.
type DecommissionRequest struct {
	IsRackLossAllowed   bool `json:"allow_rack_loss"`
	IsDataLossConfirmed bool `json:"confirm_data_loss,omitempty"`
}
