package sitemap

import (
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/multiraft"
)

// findQuarantineReason judges a replica that g no longer lists. It returns "" if the live group is known to
// have all that the replica has committed: it has completed the move, with no cold start since the replica's last entry.
func (g *GroupRecord) findQuarantineReason(generation, restartEpoch uint64) string {
	switch {
	case g.Generation != generation || g.State == GroupState_GROUP_STATE_LOST:
		return "its group was replaced by an empty one"
	case g.State != GroupState_GROUP_STATE_STABLE || g.RestartEpoch != restartEpoch:
		return "it was replaced, and its group may have restarted without it"
	default:
		return ""
	}
}

// selectUpReplicas returns a record with the listed replicas whose nodes are up.
func (input repairInput) selectUpReplicas(group *GroupRecord) *GroupRecord {
	isDown := func(member multiraft.Member) bool { return !slices.Contains(input.upNodes, member.Node) }
	return &GroupRecord{Replicas: convertToReplicas(slices.DeleteFunc(group.getListedMembers(), isDown))}
}

// blocksDecommission reports whether a group's majority is on expired nodes, of which the operator is removing one.
// No replica of such a group can move.
func (input repairInput) blocksDecommission(group *GroupRecord) bool {
	nodes := group.getNodes()
	upCount := countNodesIn(nodes, input.upNodes)
	return !isMajority(upCount, len(nodes)) && upCount+countNodesIn(nodes, input.expiredNodes) == len(nodes) &&
		slices.ContainsFunc(nodes, func(node ids.NodeID) bool {
			return slices.Contains(input.expiredNodes, node) && input.current.findMember(node).GetIsDecommissioning()
		})
}

// isGroupLost counts the disks of nodes that are down as lost only at the operator's request.
func (input repairInput) isGroupLost(id multiraft.GroupID) bool {
	group := input.current.getGroup(id)
	if input.isRecoveryRequested || input.blocksDecommission(group) {
		return group.State != GroupState_GROUP_STATE_LOST && isMajorityLost(input.selectUpReplicas(group), input.states[id])
	}
	return group.State == GroupState_GROUP_STATE_RECONFIGURING && isMajorityLost(group, input.states[id])
}

// canRecreateGroup reports whether the replicas of a lost group that may still run can form no quorum.
func (input repairInput) canRecreateGroup(id multiraft.GroupID) bool {
	group := input.current.getGroup(id)
	up := input.selectUpReplicas(group)
	return isDeleted(up, input.states[id]) && (input.isRecoveryRequested || input.blocksDecommission(group) || isMajority(len(up.Replicas), len(group.getNodes())))
}

// chooseRecreatedNodes replaces the nodes that are down, as far as the site has others. A host gets a majority only if the group has none otherwise.
func (input repairInput) chooseRecreatedNodes(group *GroupRecord) []ids.NodeID {
	nodes, site := group.getTargetNodes(), input.getSite()
	for index, node := range nodes {
		if slices.Contains(input.upNodes, node) {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(site.Candidates), func(candidate ids.NodeID) bool {
			return isMajority(countNodesIn(nodes, input.upNodes), len(nodes)) &&
				site.Topology.HasQuorumOnOneHost(slices.Replace(slices.Clone(nodes), index, index+1, candidate), len(nodes)/2+1)
		})
		if substitute := placement.ChooseAdditionalNode(site.Topology, nodes, candidates, nil); substitute != 0 {
			nodes[index] = substitute
		}
	}
	return nodes
}

// canRebuildUnaided reports whether a shard without a majority can be seeded from the peer site with no
// risk of a wrong answer: either the peer has every acknowledged step, or every voter's replica is there to be merged.
func canRebuildUnaided(group *GroupRecord, states replicaStates, level failover.CoverageLevel) bool {
	available, voters := group.getListedMembers(), states.getNewestVoters()
	for _, state := range states {
		available = append(available, convertToMembers(state.GetQuarantined())...)
	}
	hasAllReplicas := len(voters) > 0 && countCommon(voters, available) == len(voters)
	return level >= failover.CoveragePresumed || level >= failover.CoveragePartial && hasAllReplicas
}

// ensureMapGroupMajority places the new group of a ballot on the nodes that have promised, if it would have no majority there.
func (r *MapRecord) ensureMapGroupMajority(promises survey) {
	topology, nodes := r.getTopology(), r.MapGroup.getTargetNodes()
	maps.DeleteFunc(topology, func(node ids.NodeID, _ placement.Location) bool { return promises.states[node] == nil })
	if !isMajority(countNodesIn(nodes, placement.GetSortedNodes(topology)), len(nodes)) {
		r.MapGroup = newGroup(r.Version, chooseMapGroupNodes(topology))
	}
}
