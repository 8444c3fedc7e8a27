package node

import (
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/rollback"
)

// checkShardDisks refuses to give up on the peer site if all reachable replicas of some shard are on old disks.
func (n *node) checkShardDisks() error {
	siteMap := n.siteMap.GetMap()
	for shard := range ids.Shard(n.process.ShardCount) {
		if err := n.checkNodeDisks(siteMap.GetShardNodes(shard)); err != nil {
			return err
		}
	}
	return nil
}

// checkSiteDisks is checkShardDisks for a node that has no site map yet.
func (n *node) checkSiteDisks() error {
	return n.checkNodeDisks(n.members.GetNodeIDs(n.process.Self.GetSite()))
}

func (n *node) checkNodeDisks(nodes []ids.NodeID) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !n.evidence.IsConnected(node) })
	if len(nodes) == 0 || slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return n.evidence.GetVerdict(node) != rollback.Behind }) {
		return nil
	}
	return problem.Errorf(problem.InvalidTransition,
		"the anchor files or disk counters show that nodes %v run on old or empty disks; start the nodes on their newest disks, or start site %s. If no newer copy exists, add --accept-old-disks (accept_old_disks=true)",
		nodes, n.process.Self.GetSite().GetPeer())
}
