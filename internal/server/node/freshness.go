package node

import (
	"context"

	"serafin.example/store/internal/cluster/freshness"
)

// startFreshnessChecker requires that the node is admitted and has fetched the key changes.
func (n *node) startFreshnessChecker(lifetime context.Context) {
	n.tenants.FetchQuotaRevisions(lifetime)
	n.freshness = freshness.NewChecker(lifetime, freshness.Options{
		Transport: n.transport, IsUp: n.liveness.IsUp, IsDegraded: n.health.IsDegraded, IsIsolated: n.liveness.IsIsolated,
		GetSite: func() freshness.Site { return n.siteMap.GetMap() },
		Sources: []freshness.Source{n.evidence.GetFreshnessSource(), n.siteMap.GetFreshnessSource(), n.keys.GetFreshnessSource(), n.tenants.GetFreshnessSource()},
	})
}
