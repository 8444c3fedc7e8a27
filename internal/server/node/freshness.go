package node

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/freshness"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/server/api"
)

// startFreshnessChecker requires that the node is admitted and has fetched the key changes.
func (n *node) startFreshnessChecker(lifetime context.Context) {
	n.tenants.FetchQuotaRevisions(lifetime, n.shards.ReadQuotaRevisions())
	n.freshness.Store(n.newSiteChecker(lifetime, transport.MethodFreshnessGetVersions,
		n.evidence.GetFreshnessSource(), n.siteMap.GetFreshnessSource(), n.keys.GetFreshnessSource(), n.tenants.GetFreshnessSource()))
}

// confirmState fails until the checker runs. Background work can use the coordinator earlier, because the checker's sources need it.
func (n *node) confirmState(ctx context.Context) error {
	if checker := n.freshness.Load(); checker != nil {
		return checker.ConfirmState(ctx)
	}
	return problem.Unavailablef(problem.ReasonStarting, "node %s is starting", n.process.Self)
}

func (n *node) newSiteChecker(lifetime context.Context, method transport.Method, sources ...freshness.Source) *freshness.Checker {
	return freshness.NewChecker(lifetime, freshness.Options{
		Transport: n.transport, Method: method, Sources: sources, IsUp: n.liveness.IsUp, IsDegraded: n.health.IsDegraded, IsIsolated: n.liveness.IsIsolated,
		GetSite: func() freshness.Site { return n.siteMap.GetMap() },
	})
}

// isSeparated reports whether this node finds enough nodes of its site down to break a quorum.
func (n *node) isSeparated() bool {
	self, downCount := n.process.Self, 0
	for _, neighbor := range n.members.GetNodeIDs(self.GetSite()) {
		if neighbor != self && !n.liveness.IsUp(neighbor) {
			downCount++
		}
	}
	return downCount > 1
}

// newOutsideChecker requires rollback.Tracker.Start and siteClockRounds. The witness has the same order of sources.
func (n *node) newOutsideChecker(lifetime context.Context) *freshness.OutsideChecker {
	return freshness.NewOutsideChecker(lifetime, freshness.OutsideOptions{
		Transport: n.transport, Sources: []freshness.Source{n.evidence.GetFreshnessSource(), n.clock.GetFreshnessSource()},
		RequestSiteRound: n.siteClockRounds.RequestRound,
		ListPeerTargets: func() []ids.NodeID {
			isGone := n.liveness.IsPeerSiteGone()
			return slices.DeleteFunc(n.evidence.ListPeerFollowers(), func(node ids.NodeID) bool { return isGone || !n.liveness.IsUp(node) })
		},
		IsSiteIsolated: func() bool {
			return n.transport.IsIsolated() || n.isWitnessSilent.Load() && n.liveness.IsPeerSiteGone()
		},
	})
}

func (n *node) getOutsideRoundOptions() api.OutsideRoundOptions {
	return api.OutsideRoundOptions{RequestRound: n.outsideRounds.RequestRound, JudgeDeadline: n.clock.JudgeDeadline}
}
