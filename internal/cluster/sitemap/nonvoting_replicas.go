package sitemap

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

func isUnstable(group *GroupRecord) bool { return group.State != GroupState_GROUP_STATE_STABLE }

// HasUnstableShards is false if every listed replica of a shard is a voter.
func (m *Map) HasUnstableShards() bool { return slices.ContainsFunc(m.record.Shards, isUnstable) }

// ListNonvotingShards returns the shards whose replica on this node is no voter, and has no successor that is one.
// It omits a replica that does not answer before ctx ends.
func (m *Manager) ListNonvotingShards(ctx context.Context) (shards []ids.Shard) {
	if !m.isAdmitted.Load() {
		return nil
	}
	for index, record := range m.cache.getRecord().Shards {
		self, isHosted := record.findHostedMember(m.self)
		if !isHosted || !isUnstable(record) {
			continue
		}
		var voters []multiraft.Member
		if group := m.host.GetGroup(multiraft.GroupID(index)); group != nil && isReplicaListed(group, record) {
			status, err := group.GetStatus(ctx)
			if err != nil {
				continue
			}
			voters = status.Voters
		}
		if isVoteMissing(record, self, voters) {
			shards = append(shards, ids.Shard(index))
		}
	}
	return shards
}

// isVoteMissing takes the voters that the replica self knows, which are empty if it does not run. Map.GetShardNodesBeforeMove
// lists a departing replica instead of its successor, so its vote is missing only if it was removed before that promotion.
func isVoteMissing(record *GroupRecord, self multiraft.Member, voters []multiraft.Member) bool {
	if slices.Contains(voters, self) {
		return false
	}
	return slices.Contains(convertToMembers(record.Replicas), self) || len(voters) > 0 && len(voters) < len(record.Replicas)
}
