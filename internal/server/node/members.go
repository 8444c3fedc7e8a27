package node

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/server/adminapi"
	"serafin.example/store/internal/server/api"
)

func (n *node) getMembershipRoutes() []api.Route {
	server := &adminapi.NodeServer{Site: n.process.Self.GetSite(), Cluster: n.process.Cluster, SiteMap: n.siteMap, Members: n.members, IsUp: n.liveness.IsUp, Transport: n.transport}
	return server.GetRoutes()
}

// HasUnmergedData is true until the node is up, because r.files may not exist before.
func (r diskRecovery) HasUnmergedData() bool {
	inventory := r.merge.GetInventory()
	return !r.liveness.IsUp(r.process.Self) || inventory.UnmergedCount+inventory.AwaitingFilesCount > 0 || r.files.Coverage.HasUncopiedMisplacedFiles() ||
		r.siteMap.GetMap().IsDecommissioning(r.process.Self) && !r.files.Repairer.CheckMisplacedFiles()
}

// memberStore adapts the answers about a node to its decommission.
type memberStore struct {
	storeapi.Store
	self                         ids.NodeID
	isDecommissioning, isRemoved func(ids.NodeID) bool
}

func (n *node) newMemberStore(store storeapi.Store) memberStore {
	isDecommissioning := func(node ids.NodeID) bool { return n.siteMap.GetMap().IsDecommissioning(node) }
	return memberStore{Store: store, self: n.process.Self, isDecommissioning: isDecommissioning, isRemoved: n.members.IsRemoved}
}

// CheckReadiness fails during a decommission, so that load balancers have stopped using the node when it exits.
func (s memberStore) CheckReadiness() error {
	if s.isDecommissioning(s.self) {
		return problem.Unavailablef(problem.ReasonDraining, "node %s is being decommissioned", s.self)
	}
	return s.Store.CheckReadiness()
}

// GetStatus fails if the node is removed meanwhile. The other nodes then refuse its queries, which looks like an outage.
func (s memberStore) GetStatus(ctx context.Context) (storeapi.Status, error) {
	status, err := s.Store.GetStatus(ctx)
	if s.isRemoved(s.self) {
		return storeapi.Status{}, problem.Unavailablef(problem.ReasonDraining, "node %s has been decommissioned", s.self)
	}
	return status, err
}
