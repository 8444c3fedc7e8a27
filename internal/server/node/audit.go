package node

import (
	"cmp"
	"time"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/store/audit"
)

func (n *node) startAudit() {
	auditor := audit.New(audit.Options{
		Transport: n.transport, Liveness: n.liveness, SiteMap: n.siteMap, Shards: n.shards, Files: n.files, Packs: n.packs, Budget: n.background,
		GetPeerNodes: n.getPeerNodes, ShardCount: n.process.ShardCount, Interval: cmp.Or(n.process.AuditInterval, config.DefaultAuditInterval),
	})
	n.auditor.Store(auditor)
	n.cleanups = append(n.cleanups, auditor.Close)
}

func (n *node) mayLackReferencedFiles() bool {
	auditor := n.auditor.Load()
	return auditor != nil && auditor.MayLackFiles()
}

// isPeerComplete is false until the node serves.
func (n *node) isPeerComplete() bool {
	store := n.coordinator.Load()
	return store != nil && store.IsPeerComplete()
}

// checkFileAudit is false until the node serves.
func (n *node) checkFileAudit(notBefore time.Time) bool {
	store := n.coordinator.Load()
	return store != nil && store.AreSitesComplete() && n.auditor.Load().CheckCleanPass(notBefore)
}
