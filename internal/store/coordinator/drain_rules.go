package coordinator

import (
	"cmp"
	"fmt"
)

const obstacleUnsettledShards = "has shards that wait for disks, a confirmation or a merge; see 'serafin status'"

// findServiceObstacle returns "" if the site can serve every shard and file group. The result completes "The site ...".
// s may be nil, which is no obstacle.
func (s *Summary) findServiceObstacle(shardCount int) string {
	if s == nil {
		return ""
	}
	if count := computeStatus(s, nil, shardCount).ShardsUnavailable; count > 0 {
		return fmt.Sprintf("has %d of %d shards that lack a leader, are empty or have halted; see 'serafin status'", count, shardCount)
	}
	if s.UnwritableFileGroups > 0 {
		return fmt.Sprintf("has %d file groups without a write quorum; start or decommission the nodes that are down", s.UnwritableFileGroups)
	}
	return ""
}

// findDoubtObstacle returns "" unless a shard is unsettled at peer and has no doubt at local. A drain would move that shard's
// clients to a site that refuses them. The result completes "The site ..." for peer, which may be nil.
func findDoubtObstacle(local, peer *Summary) string {
	localShards := local.indexShards()
	for index, summary := range peer.indexShards() {
		if own := localShards[index]; !summary.IsSettled() && own.IsSettled() && own.Doubt == "" {
			return obstacleUnsettledShards
		}
	}
	return ""
}

// findRecoveryObstacle returns "" unless the site is kept from being in sync by a state that a catch-up does not end.
// The result completes "The site ...". s may be nil.
func (s *Summary) findRecoveryObstacle() string {
	for _, summary := range s.indexShards() {
		if !summary.IsSettled() {
			return obstacleUnsettledShards
		}
	}
	switch {
	case s.GetIsLostFileReferenced():
		return "has lost files; upload them again, or run 'serafin site accept-lost-files'"
	case s.GetHasUnmergedReplicas():
		return "has quarantined replicas that are not merged yet"
	default:
		return ""
	}
}

// findSyncObstacle returns "" if a catch-up suffices to bring the sites in sync. peer may be nil.
func findSyncObstacle(local, peer *Summary, shardCount int) string {
	if obstacle := cmp.Or(peer.findServiceObstacle(shardCount), peer.findRecoveryObstacle()); obstacle != "" {
		return "the other site " + obstacle
	}
	if obstacle := cmp.Or(local.findServiceObstacle(shardCount), local.findRecoveryObstacle()); obstacle != "" {
		return "the sites are not in sync while this site " + obstacle
	}
	return ""
}
