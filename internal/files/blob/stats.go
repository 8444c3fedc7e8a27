package blob

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
)

const statsTimeout = 700 * time.Millisecond

// Stats is one node's share of its site's figures: the groups in whose list it is the first live node.
type Stats struct {
	// FilesStored counts distinct files. It is exact when no write or repair is in progress.
	FilesStored int64
	// UnderReplicatedGroups counts groups with a replica that is down, silent or known to be behind.
	UnderReplicatedGroups int
}

// GetStats asks the other replicas of this node's groups, and blocks for at most statsTimeout.
func (s *Service) GetStats() (stats Stats) {
	ctx, cancel := context.WithTimeout(s.ctx, statsTimeout)
	defer cancel()
	ownedReplicas, plan := map[ids.FileGroup][]ids.NodeID{}, map[ids.NodeID][]ids.FileGroup{}
	for group := range ids.FileGroup(ids.FileGroupCount) {
		list := s.groups.getState(group).list
		if index := slices.IndexFunc(list, s.isUp); index < 0 || list[index] != s.self {
			continue
		}
		ownedReplicas[group] = placement.GetReplicas(list)
		for _, node := range placement.GetReplicas(list) {
			if s.isUp(node) {
				plan[node] = append(plan[node], group)
			}
		}
	}
	samples := s.Repairer.sampleGroups(ctx, transport.ChannelBulk, plan)
	for group, replicas := range ownedReplicas {
		fileCount, isUnderReplicated := int64(0), false
		for _, node := range replicas {
			summary := samples[sampleKey{node, group}].remote
			fileCount = max(fileCount, summary.GetFileCount())
			isUnderReplicated = isUnderReplicated || summary == nil || summary.NeedsRepair
		}
		stats.FilesStored += fileCount
		if isUnderReplicated {
			stats.UnderReplicatedGroups++
		}
	}
	return stats
}
