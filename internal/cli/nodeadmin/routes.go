// Package nodeadmin adds, lists and removes the nodes of a running cluster. It holds the operator
// endpoints of a node, and the procedures that the command line runs against them.
package nodeadmin

import (
	"encoding/json"
	"net/http"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/api"
)

const (
	nodesPath          = "/v1/admin/nodes"
	decommissionSuffix = "/decommission"
	cancelSuffix       = "/cancel-decommission"
	safeToStopSuffix   = "/safe-to-stop"
	removalSuffix      = "/removal"
	maxBodySize        = 4 << 10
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

type decommissionRequest struct {
	IsRackLossAllowed   bool `json:"allow_rack_loss"`
	IsDataLossConfirmed bool `json:"confirm_data_loss,omitempty"`
}

// Server serves the endpoints on one node.
type Server struct {
	Site ids.Site
	// Cluster is the node's configuration, against which a new node's addresses are checked.
	Cluster   config.Cluster
	SiteMap   *sitemap.Manager
	Members   *membership.Directory
	IsUp      func(ids.NodeID) bool
	Transport *transport.Transport
}

// GetRoutes returns the operator endpoints.
func (s *Server) GetRoutes() []api.Route {
	newRoute := func(suffix string, handlers map[string]api.Handler) api.Route {
		return api.Route{Pattern: nodesPath + suffix, Access: api.AccessOperator, Handlers: handlers}
	}
	return []api.Route{
		newRoute("", map[string]api.Handler{http.MethodGet: s.listNodes, http.MethodPost: s.addNode}),
		newRoute("/{name}"+decommissionSuffix, map[string]api.Handler{http.MethodPost: s.bindNode(s.startDecommission)}),
		newRoute("/{name}"+cancelSuffix, map[string]api.Handler{http.MethodPost: s.bindNode(s.cancelDecommission)}),
		newRoute("/{name}"+safeToStopSuffix, map[string]api.Handler{http.MethodGet: s.bindNode(s.checkStop)}),
		newRoute("/{name}"+removalSuffix, map[string]api.Handler{http.MethodGet: s.bindNode(s.confirmRemoval)}),
	}
}

// bindNode passes the node that the path names to handle.
func (s *Server) bindNode(handle func(http.ResponseWriter, *http.Request, ids.NodeID) error) api.Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		node, err := ids.ParseNodeID(request.PathValue("name"))
		if err != nil {
			return problem.Errorf(problem.InvalidRequest, "%.200v", err)
		}
		if err := s.checkSite(node); err != nil {
			return err
		}
		return handle(writer, request, node)
	}
}

func (s *Server) checkSite(node ids.NodeID) error {
	if node == 0 || node.GetSite() != s.Site {
		return problem.Errorf(problem.InvalidRequest, "%q is not the name of a node of site %s, which answers this request", node, s.Site)
	}
	return nil
}

func readJSON(writer http.ResponseWriter, request *http.Request, value any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodySize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return problem.Errorf(problem.InvalidRequest, "invalid body: %v", err)
	}
	return nil
}

// confirmChange answers a change of the site map whose outcome is err.
func (s *Server) confirmChange(writer http.ResponseWriter, err error) error {
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, s.describeSite())
}

func (s *Server) describeSite() *SiteNodes {
	current := s.SiteMap.GetMap()
	site := &SiteNodes{Site: s.Site.String(), Removed: append([]ids.NodeID{}, current.GetRemovedNodes()...)}
	site.MovingShards, site.MovingFileGroups = current.CountMoves()
	for _, member := range current.GetMembers() {
		member.Node = s.resolveAddresses(member.Node)
		site.Nodes = append(site.Nodes, NodeStatus{member, member.State != sitemap.StateInvited && s.IsUp(member.ID)})
	}
	for _, node := range s.Members.GetRoster(s.Site.GetPeer()).Nodes {
		site.PeerNodes = append(site.PeerNodes, s.resolveAddresses(node))
	}
	return site
}

// resolveAddresses returns node with the addresses that this process uses for it.
func (s *Server) resolveAddresses(node config.Node) config.Node {
	if resolved, isKnown := s.Members.FindNode(node.ID); isKnown {
		resolved.Rack = node.Rack
		return resolved
	}
	return node
}

// getOtherNodes returns the nodes of both sites except excluded.
func (s *SiteNodes) getOtherNodes(excluded ids.NodeID) []config.Node {
	nodes := slices.Clone(s.PeerNodes)
	for _, node := range s.Nodes {
		if node.ID != excluded {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

func (s *Server) listNodes(writer http.ResponseWriter, _ *http.Request) error {
	return api.WriteJSON(writer, s.describeSite())
}

func (s *Server) addNode(writer http.ResponseWriter, request *http.Request) error {
	var node config.Node
	if err := readJSON(writer, request, &node); err != nil {
		return err
	}
	if err := s.checkSite(node.ID); err != nil {
		return err
	}
	cluster := s.Cluster
	cluster.Nodes = append(s.describeSite().getOtherNodes(node.ID), node)
	if err := cluster.Validate(); err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	return s.confirmChange(writer, s.SiteMap.AddNode(request.Context(), node))
}

func (s *Server) startDecommission(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	var body decommissionRequest
	if err := readJSON(writer, request, &body); err != nil {
		return err
	}
	err := s.SiteMap.StartDecommission(request.Context(), node, body.IsRackLossAllowed)
	if err == nil && body.IsDataLossConfirmed {
		if err := s.SiteMap.GiveUpFiles(request.Context(), node); err != nil {
			return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the decommission of node %s has started, but confirm_data_loss may not be stored; repeat the command: %v", node, err)
		}
	}
	return s.confirmChange(writer, err)
}

func (s *Server) cancelDecommission(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	return s.confirmChange(writer, s.SiteMap.CancelDecommission(request.Context(), node))
}

func (s *Server) confirmRemoval(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	if !s.Members.IsRemoved(node) {
		return problem.Errorf(problem.NotFound, "node %s knows of no removal of node %s", s.Transport.GetSelf(), node)
	}
	processes := append(s.Members.GetAllNodeIDs(), ids.Witness)
	confirmed := s.Members.FetchRosters(request.Context(), s.Transport, processes)
	unconfirmed := slices.DeleteFunc(processes, func(process ids.NodeID) bool { return slices.Contains(confirmed, process) })
	return api.WriteJSON(writer, RemovalReport{unconfirmed})
}

func (s *Server) checkStop(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	reasons, err := s.SiteMap.FindStopHazards(request.Context(), node)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, StopVerdict{Node: node, IsSafe: len(reasons) == 0, Reasons: append([]string{}, reasons...)})
}
