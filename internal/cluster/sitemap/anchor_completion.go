package sitemap

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
)

// completionIntervalPerNode, times the size of the site, separates a node's queries for the shards that it does not host.
const completionIntervalPerNode = 25 * time.Millisecond

// anchorCompleter ends this node's doubt about its earlier disks in each shard that is known not to depend on them.
type anchorCompleter struct {
	*Manager
	nextQueryTime time.Time
}

// completeAnchor is the step of a loop.
func (c *anchorCompleter) completeAnchor(ctx context.Context) time.Duration {
	record, recovery, timeout := c.cache.getRecord(), c.options.Recovery, noTimeout
	queried := map[multiraft.GroupID]*GroupRecord{}
	for index, group := range record.Shards {
		id := ids.Shard(index)
		if recovery.IsAnchorComplete(id) {
			continue
		}
		timeout = c.getRetryDelay()
		switch hosted, leader := c.host.GetGroup(multiraft.GroupID(id)), c.findFirstEligibleNode(group); {
		case hosted != nil && isReplicaListed(hosted, group) && c.options.GetShardTrust(id) == ShardComplete:
			recovery.CompleteAnchor(id)
		case leader != 0 && len(group.FormerVoters) == 0 && !slices.Contains(group.getNodes(), c.self):
			// A restored map omits the later voters, so only the shard's leader can tell.
			queried[multiraft.GroupID(id)] = &GroupRecord{Replicas: []*ReplicaRecord{{Node: uint32(leader)}}}
		}
	}
	if len(queried) == 0 || time.Now().Before(c.nextQueryTime) {
		return timeout
	}
	c.nextQueryTime = time.Now().Add(time.Duration(len(record.Members)) * completionIntervalPerNode)
	for id, states := range c.queryReplicaStates(ctx, record.Version, queried) {
		for _, state := range states {
			if state.GetIsCompleteLeader() {
				recovery.CompleteAnchor(ids.Shard(id))
			}
		}
	}
	return timeout
}
