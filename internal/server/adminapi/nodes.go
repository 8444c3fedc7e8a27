// Package adminapi serves the operator endpoints for nodes, forks and losses.
package adminapi

import (
	"encoding/json"
	"net/http"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/api"
)

const maxBodySize = 4 << 10

// NodeServer serves the endpoints of package nodeapi on one node.
type NodeServer struct {
	Site ids.Site
	// Cluster is the node's configuration, against which a new node's addresses are checked.
	Cluster   config.Cluster
	SiteMap   *sitemap.Manager
	Members   *membership.Directory
	IsUp      func(ids.NodeID) bool
	Transport *transport.Transport
}

// GetRoutes returns the operator endpoints.
func (s *NodeServer) GetRoutes() []api.Route {
	newRoute := func(suffix string, policies api.Policies, handlers map[string]api.Handler) api.Route {
		return api.Route{Pattern: nodeapi.Path + suffix, Access: api.AccessOperator, Policies: policies, Handlers: handlers}
	}
	return []api.Route{
		newRoute("", api.AuditPost("node_add", describeNewNode), map[string]api.Handler{http.MethodGet: s.listNodes, http.MethodPost: s.addNode}),
		newRoute("/{name}"+nodeapi.DecommissionSuffix, api.AuditPost("node_decommission", describeDecommission), map[string]api.Handler{http.MethodPost: s.bindNode(s.startDecommission)}),
		newRoute("/{name}"+nodeapi.CancelSuffix, api.AuditPost("node_cancel_decommission", nil), map[string]api.Handler{http.MethodPost: s.bindNode(s.cancelDecommission)}),
		newRoute("/{name}"+nodeapi.SafeToStopSuffix, nil, map[string]api.Handler{http.MethodGet: s.bindNode(s.checkStop)}),
		newRoute("/{name}"+nodeapi.RemovalSuffix, nil, map[string]api.Handler{http.MethodGet: s.bindNode(s.confirmRemoval)}),
	}
}

func describeNewNode(request *http.Request) (target, detail string, err error) {
	var node config.Node
	err = readJSON(nil, request, &node)
	return node.ID.String(), node.PeerAddress, err
}

func describeDecommission(request *http.Request) (target, detail string, _ error) {
	var options nodeapi.DecommissionRequest
	if err := readJSON(nil, request, &options); err != nil {
		return "", "", err
	}
	encoded, err := json.Marshal(options)
	return "", string(encoded), err
}

// bindNode passes the node that the path names to handle.
func (s *NodeServer) bindNode(handle func(http.ResponseWriter, *http.Request, ids.NodeID) error) api.Handler {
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

func (s *NodeServer) checkSite(node ids.NodeID) error {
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
func (s *NodeServer) confirmChange(writer http.ResponseWriter, err error) error {
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, s.describeSite())
}

func (s *NodeServer) describeSite() *nodeapi.SiteNodes {
	current := s.SiteMap.GetMap()
	site := &nodeapi.SiteNodes{Site: s.Site.String(), Removed: append([]ids.NodeID{}, current.GetRemovedNodes()...)}
	site.HighestInvitedNumber = s.Members.GetHighestInvitedNumber(s.Site)
	site.MovingShards, site.MovingFileGroups = current.CountMoves()
	for _, member := range current.GetMembers() {
		member.Node = s.resolveAddresses(member.Node)
		site.Nodes = append(site.Nodes, nodeapi.NodeStatus{Member: member, IsUp: member.State != sitemap.StateInvited && s.IsUp(member.ID)})
	}
	for _, node := range s.Members.GetRoster(s.Site.GetPeer()).Nodes {
		site.PeerNodes = append(site.PeerNodes, s.resolveAddresses(node))
	}
	return site
}

// resolveAddresses returns node with the addresses that this process uses for it.
func (s *NodeServer) resolveAddresses(node config.Node) config.Node {
	if resolved, isKnown := s.Members.FindNode(node.ID); isKnown {
		resolved.Rack = node.Rack
		return resolved
	}
	return node
}

func (s *NodeServer) listNodes(writer http.ResponseWriter, _ *http.Request) error {
	return api.WriteJSON(writer, s.describeSite())
}

func (s *NodeServer) addNode(writer http.ResponseWriter, request *http.Request) error {
	var node config.Node
	if err := readJSON(writer, request, &node); err != nil {
		return err
	}
	if err := s.checkSite(node.ID); err != nil {
		return err
	}
	cluster := s.Cluster
	cluster.Nodes = append(s.describeSite().GetOtherNodes(node.ID), node)
	if err := cluster.ValidateNewNodes(node); err != nil {
		return problem.Errorf(problem.InvalidRequest, "%v", err)
	}
	return s.confirmChange(writer, s.SiteMap.AddNode(request.Context(), node))
}

func (s *NodeServer) startDecommission(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	var body nodeapi.DecommissionRequest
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

func (s *NodeServer) cancelDecommission(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	return s.confirmChange(writer, s.SiteMap.CancelDecommission(request.Context(), node))
}

func (s *NodeServer) confirmRemoval(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	if !s.Members.IsRemoved(node) {
		return problem.Errorf(problem.NotFound, "node %s knows of no removal of node %s", s.Transport.GetSelf(), node)
	}
	processes := append(s.Members.GetAllNodeIDs(), ids.Witness)
	confirmed := s.Members.FetchRosters(request.Context(), s.Transport, processes)
	unconfirmed := slices.DeleteFunc(processes, func(process ids.NodeID) bool { return slices.Contains(confirmed, process) })
	return api.WriteJSON(writer, nodeapi.RemovalReport{UnconfirmedProcesses: unconfirmed})
}

func (s *NodeServer) checkStop(writer http.ResponseWriter, request *http.Request, node ids.NodeID) error {
	reasons, err := s.SiteMap.FindStopHazards(request.Context(), node)
	if err != nil {
		return err
	}
	return api.WriteJSON(writer, nodeapi.StopVerdict{Node: node, IsSafe: len(reasons) == 0, Reasons: append([]string{}, reasons...)})
}
