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

// countActiveMembers counts the members that are not being decommissioned, whether or not they are up.
func (r *MapRecord) countActiveMembers() (count int) {
	for _, member := range r.Members {
		if !member.IsDecommissioning {
			count++
		}
	}
	return count
}

// changeRaftGroups starts the next changes of the groups' sizes and nodes. Growth precedes every move but an eviction, so that
// no group waits at four replicas, of which one of three racks holds half.
func changeRaftGroups(record *MapRecord, site placement.Site, upNodes []ids.NodeID, allowsGrowth bool) (hasChanged bool) {
	mayEvict := len(site.Failed)+len(site.Leaving) > 0
	return slices.Contains([]bool{
		shrinkGroups(record),
		allowsGrowth && !mayEvict && growGroups(record, site, upNodes),
		moveRaftReplicas(record, site, upNodes),
		allowsGrowth && mayEvict && growGroups(record, site, upNodes),
	}, true)
}

// growGroups adds a learner to groups that are smaller than the site allows. It waits for a settled site,
// so that the nodes of every failure domain are candidates.
func growGroups(record *MapRecord, site placement.Site, upNodes []ids.NodeID) (hasChanged bool) {
	if !site.IsSettled() {
		return false
	}
	replicaCounts := map[ids.NodeID]int{}
	for _, node := range slices.Concat(getTargetLists(record.Shards)...) {
		replicaCounts[node]++
	}
	size, limit, candidates := placement.GetGroupSize(record.countActiveMembers()), countAllowedMoves(record, upNodes), site.ListCandidatesWithSpace()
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

// shrinkGroups removes the replica of a decommissioned node only if no remaining member could take it.
func shrinkGroups(record *MapRecord) (hasChanged bool) {
	memberCount := max(record.countActiveMembers(), placement.SmallGroupSize)
	for _, group := range record.iterateGroups() {
		if len(group.Replicas) <= memberCount || group.State != GroupState_GROUP_STATE_STABLE {
			continue
		}
		index := slices.IndexFunc(group.getTargetNodes(), func(node ids.NodeID) bool { return record.findMember(node).GetIsDecommissioning() })
		if index >= 0 {
			group.Departing = append(group.Departing, group.Replicas[index])
			group.Replicas = slices.Delete(group.Replicas, index, index+1)
			group.State, hasChanged = GroupState_GROUP_STATE_RECONFIGURING, true
		}
	}
	return hasChanged
}
