package sitemap

import (
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/placement"
)

// maxConcurrentMoves bounds the snapshots that the replacement of a machine sends at one time.
const maxConcurrentMoves = 4

// replicaStates holds the replies of a group's nodes. The value is nil if the node has no replica.
type replicaStates map[ids.NodeID]*ReplicaState

func (s replicaStates) hasAllReplies(group *GroupRecord) bool {
	return !slices.ContainsFunc(group.getNodes(), func(node ids.NodeID) bool {
		_, hasReplied := s[node]
		return !hasReplied
	})
}

// isMajorityLost reports whether the group can never commit again. A replica that did not reply
// prevents that verdict. The voters come from the replicas, because the map lags behind a promotion.
func isMajorityLost(group *GroupRecord, states replicaStates) bool {
	if !states.hasAllReplies(group) {
		return false
	}
	var newest *ReplicaState
	for _, state := range states {
		if len(state.GetVoters()) > 0 && (newest == nil || state.AppliedIndex > newest.AppliedIndex) {
			newest = state
		}
	}
	voters := convertToMembers(newest.GetVoters())
	return !isMajority(countCommon(voters, group.getListedMembers()), len(voters))
}

// isReconfigured reports whether a majority of the target replicas have applied the target
// configuration. The leader's word is not enough: the others must be able to elect without it.
func isReconfigured(group *GroupRecord, states replicaStates) bool {
	count := 0
	for _, node := range group.getTargetNodes() {
		if group.isTarget(convertToMembers(states[node].GetVoters())) {
			count++
		}
	}
	return isMajority(count, len(group.Replicas))
}

// isDeleted reports whether every node of the group has confirmed that it has no replica.
func isDeleted(group *GroupRecord, states replicaStates) bool {
	for _, state := range states {
		if state != nil {
			return false
		}
	}
	return states.hasAllReplies(group)
}

type repairInput struct {
	current *MapRecord
	// states has an entry for each group that is not stable.
	states map[multiraft.GroupID]replicaStates
	// isLossConfirmed is true for the groups of which isMajorityLost has held for lossConfirmationDelay.
	isLossConfirmed map[multiraft.GroupID]bool
	upNodes         []ids.NodeID
	// expiredNodes have been down for Options.ReplaceAfter.
	expiredNodes []ids.NodeID
}

// planRepair returns the successor of the current map, or nil if there is nothing to change now.
func planRepair(input repairInput) *MapRecord {
	successor, hasChanged := input.current.newSuccessor(), false
	for id, group := range successor.iterateGroups() {
		isReconfiguring := group.State == GroupState_GROUP_STATE_RECONFIGURING
		switch {
		case isReconfiguring && isReconfigured(group, input.states[id]):
			group.State, group.Departing = GroupState_GROUP_STATE_STABLE, nil
		case isReconfiguring && input.isLossConfirmed[id] && id != GroupID:
			group.State = GroupState_GROUP_STATE_LOST
		case group.State == GroupState_GROUP_STATE_LOST && isDeleted(group, input.states[id]):
			successor.Shards[id] = group.newGeneration(successor.Version)
		default:
			continue
		}
		hasChanged = true
	}
	if hasMoved := moveExpiredReplicas(successor, input.upNodes, input.expiredNodes); hasMoved || hasChanged {
		return successor
	}
	return nil
}

// moveExpiredReplicas moves replicas from expiredNodes to upNodes, and reports whether it moved any.
func moveExpiredReplicas(record *MapRecord, upNodes, expiredNodes []ids.NodeID) (hasMoved bool) {
	isDown := func(node ids.NodeID) bool { return !slices.Contains(upNodes, node) }
	racks, replicaCounts, moveCount := record.getRacks(), map[ids.NodeID]int{}, 0
	for _, group := range record.iterateGroups() {
		targetNodes := group.getTargetNodes()
		for _, node := range targetNodes {
			replicaCounts[node]++
		}
		// A move that waits for a node does not count, so that it cannot block the others.
		if len(group.Departing) > 0 && !slices.ContainsFunc(targetNodes, isDown) {
			moveCount++
		}
	}
	for _, group := range record.iterateGroups() {
		targetNodes := group.getTargetNodes()
		index := slices.IndexFunc(targetNodes, func(node ids.NodeID) bool { return slices.Contains(expiredNodes, node) })
		liveCount := len(slices.DeleteFunc(slices.Clone(targetNodes), isDown))
		if index < 0 || moveCount >= maxConcurrentMoves || group.State == GroupState_GROUP_STATE_LOST || !isMajority(liveCount, len(targetNodes)) {
			continue
		}
		listedNodes := group.getNodes()
		candidates := slices.DeleteFunc(slices.Clone(upNodes), func(node ids.NodeID) bool { return slices.Contains(listedNodes, node) })
		if node := placement.ChooseAdditionalNode(racks, slices.Delete(targetNodes, index, index+1), candidates, replicaCounts); node != 0 {
			group.moveReplica(index, node)
			replicaCounts[node]++
			moveCount++
			hasMoved = true
		}
	}
	return hasMoved
}
