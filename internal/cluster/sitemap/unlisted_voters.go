package sitemap

import (
	"context"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

// The map stops listing the node of a departing replica when that node registers another disk. In a group
// without a majority the replica remains a voter, so the rebuild must find it in that node's quarantine.

// addUnlistedVoters returns the states of the lost shards, with the replies of the voters' nodes that the map does not list.
func (r *repairer) addUnlistedVoters(ctx context.Context, input repairInput, lost []ids.Shard) map[multiraft.GroupID]replicaStates {
	queried := map[multiraft.GroupID]*GroupRecord{}
	for _, shard := range lost {
		id := multiraft.GroupID(shard)
		nodes := input.current.getGroup(id).getNodes()
		isListed := func(voter multiraft.Member) bool { return slices.Contains(nodes, voter.Node) }
		queried[id] = &GroupRecord{Replicas: convertToReplicas(slices.DeleteFunc(input.states[id].getNewestVoters(), isListed))}
	}
	states := r.queryReplicaStates(ctx, input.current.Version, queried)
	for id := range states {
		maps.Copy(states[id], input.states[id])
	}
	return states
}

// describeFormerReplicas returns nil unless this node has quarantined replicas of a group that no longer lists it.
func (m *Manager) describeFormerReplicas(id multiraft.GroupID) *ReplicaState {
	shards := m.cache.getRecord().Shards
	if int64(id) >= int64(len(shards)) || slices.Contains(shards[id].getNodes(), m.self) {
		return nil
	}
	members := m.options.Recovery.ListIntactQuarantined(id, shards[id].Generation)
	if len(members) == 0 {
		return nil
	}
	return &ReplicaState{Quarantined: convertToReplicas(members)}
}
