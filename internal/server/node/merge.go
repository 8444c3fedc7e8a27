package node

import (
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/recovery/merge"
)

// serveQuarantine tells the other nodes what this one has in quarantine, also before the site has admitted it.
func (n *node) serveQuarantine() {
	n.merge = merge.New(merge.Options{
		Quarantine: n.quarantine, Transport: n.transport, SealKeys: n.keys, ClusterID: n.process.ID, ShardCount: n.process.ShardCount, IsUp: n.liveness.IsUp,
		IsDiskCompared: n.evidence.HasAllWritesOf,
		GetSiteNodes:   func() []ids.NodeID { return n.members.GetNodeIDs(n.process.Self.GetSite()) },
	})
}

func (n *node) startMerging() {
	n.cleanups = append(n.cleanups, n.merge.Start(&merge.LiveSite{
		StartCall: n.shards.StartCall, Files: n.files.Resolver, IsPeerSiteGone: n.liveness.IsPeerSiteGone, CountUnderReplicated: n.siteMap.CountUnderReplicated,
		RecoverBundledFiles: n.archiver.RecoverBundledFiles,
	}))
}
