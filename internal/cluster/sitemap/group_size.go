package sitemap

import (
	"slices"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

// A group changes its size by one replica, and becomes stable in between. A majority of its listed replicas
// therefore intersects every quorum of its voters, as in a move. See journal/five-replicas.md.

// allowsLargeShards is false while a node may run a program that verifies restarted replicas only for a quorum of two.
func (m *Manager) allowsLargeShards() bool {
	return m.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules)
}

// listActiveMembers returns the members that are not being decommissioned, whether or not they are up. r may be nil.
func (r *MapRecord) listActiveMembers() (nodes []ids.NodeID) {
	for _, member := range r.GetMembers() {
		if !member.IsDecommissioning {
			nodes = append(nodes, ids.NodeID(member.Node))
		}
	}
	return nodes
}

func (r *MapRecord) countShardReplicas() map[ids.NodeID]int {
	replicaCounts := map[ids.NodeID]int{}
	for _, node := range slices.Concat(getTargetLists(r.Shards)...) {
		replicaCounts[node]++
	}
	return replicaCounts
}

// changeRaftGroups starts the next changes of the groups' sizes and nodes. Growth precedes every move but an eviction, so that
// no group waits at four replicas, of which one of three racks holds half.
func changeRaftGroups(record *MapRecord, site placement.Site, upNodes []ids.NodeID, allowsGrowth bool) (hasChanged bool) {
	mayEvict := len(site.Failed)+len(site.Leaving) > 0
	return slices.Contains([]bool{
		shrinkGroups(record, site, upNodes),
		allowsGrowth && !mayEvict && growGroups(record, site, upNodes),
		moveRaftReplicas(record, site, upNodes),
		allowsGrowth && mayEvict && growGroups(record, site, upNodes),
	}, true)
}

// growGroups adds a learner to groups that are smaller than the site allows. It waits for a settled site,
// so that the nodes of every failure domain are candidates, and for enough of them to finish the growth.
func growGroups(record *MapRecord, site placement.Site, upNodes []ids.NodeID) (hasChanged bool) {
	topology, members, candidates := site.Topology, record.listActiveMembers(), site.ListCandidatesWithSpace()
	size := topology.ChooseGroupSize(members)
	if !site.IsSettled() || len(candidates) < size || topology.CanAvoidHostQuorum(members, size) && !topology.CanAvoidHostQuorum(candidates, size) {
		return false
	}
	replicaCounts, limit := record.countShardReplicas(), countAllowedMoves(record, upNodes)
	for _, group := range record.iterateGroups() {
		nodes := group.getTargetNodes()
		if limit <= 0 || len(nodes) >= size || group.State != GroupState_GROUP_STATE_STABLE || !areAllIn(nodes, candidates) {
			continue
		}
		if node := placement.ChooseAdditionalNode(site.Topology, nodes, candidates, replicaCounts); node != 0 {
			group.Replicas = append(group.Replicas, group.allocateReplica(node))
			group.State, group.IsGrowing, hasChanged = GroupState_GROUP_STATE_RECONFIGURING, true, true
			replicaCounts[node]++
			limit--
		}
	}
	return hasChanged
}

// shrinkGroups removes a replica from groups that are larger than the site allows: an evicted one, or else any while all are up.
// A running voter stays while another is down, and a group that would lose a failure domain waits for a move.
func shrinkGroups(record *MapRecord, site placement.Site, upNodes []ids.NodeID) (hasChanged bool) {
	topology, members, replicaCounts := site.Topology, record.listActiveMembers(), record.countShardReplicas()
	size := max(topology.ChooseGroupSize(members), placement.SmallGroupSize)
	siteRackCount, siteHostCount := topology.CountUsableDomains(members)
	for _, group := range record.iterateGroups() {
		nodes := group.getTargetNodes()
		if len(nodes) <= size || group.State != GroupState_GROUP_STATE_STABLE {
			continue
		}
		groupRackCount, _ := topology.CountUsableDomains(nodes)
		index := placement.ChooseSurplusReplica(topology, nodes, func(node ids.NodeID) bool {
			others := slices.DeleteFunc(slices.Clone(nodes), func(other ids.NodeID) bool { return other == node })
			if slices.Contains(upNodes, node) && !areAllIn(others, upNodes) {
				return false
			}
			rackCount, hostCount := topology.CountUsableDomains(others)
			keepsDomains := hostCount >= siteHostCount && rackCount >= min(groupRackCount, siteRackCount)
			return (site.IsEvicted(node) || areAllIn(nodes, slices.Concat(site.Candidates, site.Unrouted))) && (keepsDomains || slices.Contains(site.HostLossAllowed, node) && countNodesIn(site.Candidates, nodes) == len(site.Candidates))
		}, replicaCounts)
		if index >= 0 {
			replicaCounts[nodes[index]]--
			group.Departing = append(group.Departing, group.Replicas[index])
			group.Replicas = slices.Delete(group.Replicas, index, index+1)
			group.State, hasChanged = GroupState_GROUP_STATE_RECONFIGURING, true
		}
	}
	return hasChanged
}
