package node

import (
	"serafin.example/store/internal/api"
	"serafin.example/store/internal/nodeadmin"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
)

func (n *node) getMembershipRoutes() []api.Route {
	server := &nodeadmin.Server{Site: n.process.Self.GetSite(), Cluster: n.process.Cluster, SiteMap: n.siteMap, Members: n.members, IsUp: n.liveness.IsUp}
	return server.GetRoutes()
}

// memberStore fails the readiness check during a decommission, so that load balancers have stopped
// using the node when it exits.
type memberStore struct {
	service.Store
	node *node
}

func (s memberStore) CheckReadiness() error {
	if self := s.node.process.Self; s.node.siteMap.GetMap().IsDecommissioning(self) {
		return problem.Unavailablef(problem.ReasonDraining, "node %s is being decommissioned", self)
	}
	return s.Store.CheckReadiness()
}
