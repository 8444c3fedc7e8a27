package sitemap

import (
	"context"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/multiraft"
)

func isUnstable(group *GroupRecord) bool { return group.State != GroupState_GROUP_STATE_STABLE }

// HasUnstableShards is false if every listed replica of a shard is a voter.
func (m *Map) HasUnstableShards() bool { return slices.ContainsFunc(m.record.Shards, isUnstable) }

// ListNonvotingShards returns the shards whose replica on this node is new, and has not been promoted to a voter.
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
		if group := m.host.GetGroup(multiraft.GroupID(index)); group != nil && isReplicaListed(group, record) {
			if status, err := group.GetStatus(ctx); err != nil || slices.Contains(status.Voters, self) {
				continue
			}
		}
		shards = append(shards, ids.Shard(index))
	}
	return shards
}
