package sitemap

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/placement"
)

const adviceToAddNode = "start the nodes that are down, add a node"

func newMemberRecord(node config.Node) *MemberRecord {
	return &MemberRecord{Node: uint32(node.ID), Rack: node.Rack, ApiAddress: node.APIAddress, PeerAddress: node.PeerAddress, RemoteAddress: node.RemoteAddress}
}

func (r *MemberRecord) decode() config.Node {
	return config.Node{ID: ids.NodeID(r.Node), Rack: r.Rack, APIAddress: r.ApiAddress, PeerAddress: r.PeerAddress, RemoteAddress: r.RemoteAddress}
}

func (r *MapRecord) getRoster() membership.Roster {
	roster := membership.Roster{Version: r.MembersVersion, Removed: convertNodes[ids.NodeID](r.RemovedNodes)}
	for _, member := range r.Members {
		roster.Nodes = append(roster.Nodes, member.decode())
	}
	return roster
}

func (r *MapRecord) insertMember(member *MemberRecord, storeID uint64) {
	member.StoreId = storeID
	r.Members = append(r.Members, member)
	slices.SortFunc(r.Members, func(a, b *MemberRecord) int { return cmp.Compare(a.Node, b.Node) })
}

// inviteNode has no effect if the map has node already, with the same rack and addresses.
func (r *MapRecord) inviteNode(node config.Node) error {
	if slices.Contains(r.RemovedNodes, uint32(node.ID)) {
		return problem.Errorf(problem.InvalidTransition, "node %s has been decommissioned, and a name is never used again", node.ID)
	}
	existing := findNode(slices.Concat(r.Members, r.Invited), node.ID)
	if existing == nil {
		r.Invited = append(r.Invited, newMemberRecord(node))
	} else if existing.decode() != node {
		return problem.Errorf(problem.InvalidTransition, "node %s exists with another rack or address", node.ID)
	}
	return nil
}

func (r *MapRecord) admitInvitedNodes(storeIDs map[ids.NodeID]uint64) {
	r.Invited = slices.DeleteFunc(r.Invited, func(invited *MemberRecord) bool {
		storeID, isGiven := storeIDs[ids.NodeID(invited.Node)]
		if isGiven {
			r.insertMember(invited, storeID)
			r.MembersVersion++
		}
		return isGiven
	})
}

// adoptRoster applies a roster that a lost map has published. The nodes that r lacks become members without a disk.
func (r *MapRecord) adoptRoster(roster membership.Roster) (hasChanged bool) {
	if roster.Version <= r.MembersVersion {
		return false
	}
	r.MembersVersion = roster.Version
	for _, node := range roster.Nodes {
		if r.findMember(node.ID) == nil && !slices.Contains(r.RemovedNodes, uint32(node.ID)) {
			r.Invited = slices.DeleteFunc(r.Invited, func(invited *MemberRecord) bool { return invited.Node == uint32(node.ID) })
			r.insertMember(newMemberRecord(node), 0)
		}
	}
	for _, node := range roster.Removed {
		if member := r.findMember(node); member != nil {
			member.IsDecommissioning = true
		} else if !slices.Contains(r.RemovedNodes, uint32(node)) {
			r.removeNode(node)
		}
	}
	return true
}

// startDecommission removes an invited node at once, and has no effect on a removed one. downNodes count as no failure domain.
func (r *MapRecord) startDecommission(node ids.NodeID, isRackLossAllowed bool, downNodes ...ids.NodeID) error {
	member := r.findMember(node)
	switch {
	case slices.Contains(r.RemovedNodes, uint32(node)):
		return nil
	case member.GetIsDecommissioning():
		member.IsRackLossAllowed = member.IsRackLossAllowed || isRackLossAllowed
		return nil
	case findNode(r.Invited, node) != nil:
		r.removeNode(node)
		return nil
	case member == nil:
		return newUnknownNodeError(node)
	}
	remaining := slices.DeleteFunc(r.listActiveMembers(), func(other ids.NodeID) bool { return other == node })
	if len(remaining) < config.MinNodesPerSite {
		return problem.Errorf(problem.InvalidTransition, "without node %s, site %s would have %d active nodes, but needs at least %d",
			node, node.GetSite(), len(remaining), config.MinNodesPerSite)
	}
	if !isRackLossAllowed {
		if err := r.checkDomainsRemain(node, slices.DeleteFunc(remaining, func(other ids.NodeID) bool { return slices.Contains(downNodes, other) })); err != nil {
			return err
		}
	}
	member.IsDecommissioning, member.IsRackLossAllowed = true, isRackLossAllowed
	return nil
}

// checkDomainsRemain fails if the nodes of running have fewer usable hosts or racks without node.
func (r *MapRecord) checkDomainsRemain(node ids.NodeID, running []ids.NodeID) error {
	topology := r.getTopology()
	rackCountBefore, hostCountBefore := topology.CountUsableDomains(append(slices.Clip(running), node))
	switch rackCount, hostCount := topology.CountUsableDomains(running); {
	case hostCount < hostCountBefore:
		return problem.Errorf(problem.InvalidTransition,
			"node %s is the last active node on host %s, so replicas would be spread over %d hosts instead of %d; %s on another host, or allow the rack loss",
			node, topology[node].Host, hostCount, hostCountBefore, adviceToAddNode)
	case rackCount < rackCountBefore:
		return problem.Errorf(problem.InvalidTransition,
			"node %s is the last active node in rack %q, so replicas would be spread over %d racks instead of %d; %s in another rack, or allow the rack loss",
			node, topology[node].Rack, rackCount, rackCountBefore, adviceToAddNode)
	default:
		return nil
	}
}

func (r *MapRecord) cancelDecommission(node ids.NodeID) error {
	member := r.findMember(node)
	if member == nil {
		return newUnknownNodeError(node)
	}
	member.IsDecommissioning, member.AreFilesGivenUp, member.IsRackLossAllowed = false, false, false
	return nil
}

// cancelUnfinishedDecommissions is for a map that may be an old copy. Only the decommissions of removedNodes are known not to have been canceled.
func (r *MapRecord) cancelUnfinishedDecommissions(removedNodes []ids.NodeID) {
	for _, member := range r.Members {
		member.IsDecommissioning, member.AreFilesGivenUp = slices.Contains(removedNodes, ids.NodeID(member.Node)), false
	}
}

func newUnknownNodeError(node ids.NodeID) error {
	return problem.Errorf(problem.NotFound, "node %s is not a member of site %s", node, node.GetSite())
}

func (r *MapRecord) removeNode(node ids.NodeID) {
	isRemoved := func(member *MemberRecord) bool { return member.Node == uint32(node) }
	r.Members, r.Invited = slices.DeleteFunc(r.Members, isRemoved), slices.DeleteFunc(r.Invited, isRemoved)
	r.RemovedNodes = append(r.RemovedNodes, uint32(node))
	r.MembersVersion++
}

// countRoles returns the counts of each node that has a role in any group.
func (r *MapRecord) countRoles() map[ids.NodeID]Member {
	roles := map[ids.NodeID]Member{}
	for _, group := range r.iterateGroups() {
		for _, node := range group.getNodes() {
			member := roles[node]
			member.ShardCount++
			roles[node] = member
		}
	}
	for _, group := range r.Files.decode().Groups {
		for _, node := range group.GetMembers() {
			member := roles[node]
			member.FileGroupCount++
			if slices.Contains(placement.GetReplicas(group.Nodes), node) || slices.Contains(placement.GetReplicas(group.Next), node) {
				member.FileReplicaCount++
			}
			roles[node] = member
		}
	}
	return roles
}

// listVacatedNodes returns the decommissioning members that have no role left.
func (r *MapRecord) listVacatedNodes() (nodes []ids.NodeID) {
	if !slices.ContainsFunc(r.Members, (*MemberRecord).GetIsDecommissioning) {
		return nil
	}
	roles := r.countRoles()
	for _, member := range r.Members {
		if _, hasRole := roles[ids.NodeID(member.Node)]; member.IsDecommissioning && !hasRole {
			nodes = append(nodes, ids.NodeID(member.Node))
		}
	}
	return nodes
}

// removeVacatedNodes removes those of listVacatedNodes that are among removableNodes.
func (r *MapRecord) removeVacatedNodes(removableNodes []ids.NodeID) (hasChanged bool) {
	for _, node := range r.listVacatedNodes() {
		if slices.Contains(removableNodes, node) {
			r.removeNode(node)
			hasChanged = true
		}
	}
	return hasChanged
}
