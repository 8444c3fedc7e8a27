package shardhost

import "serafin.example/store/internal/base/ids"

// GetCachedLeader returns the node that last answered or called this node as the shard's leader at site, or 0.
func (h *Host) GetCachedLeader(site ids.Site, id ids.Shard) ids.NodeID {
	return ids.NodeID(h.router.leaders[site][id].Load())
}
