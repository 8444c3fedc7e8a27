package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/records/shard"
)

const drainCheckInterval = 2 * time.Second

// runDrainMonitor lets a node of a draining site pass its readiness check while the peer site has no ready node. It returns when ctx ends.
func (a *StatusAggregator) runDrainMonitor(ctx context.Context) {
	for isGone := false; waitForChange(ctx, drainCheckInterval, a.options.Liveness.IsPeerSiteGone, isGone) == nil; {
		isGone = a.options.Liveness.IsPeerSiteGone()
		if isOverridden := a.isDraining() && a.isPeerUnready(ctx); isOverridden != a.isDrainOverridden.Swap(isOverridden) {
			slog.Warn("the readiness check ignores a drain while the other site has no ready node", "is_ignored", isOverridden)
		}
	}
}

// isPeerUnready repeats its last result if it finds no evidence.
func (a *StatusAggregator) isPeerUnready(ctx context.Context) bool {
	if peer := a.fetchPeerSummary(); peer != nil {
		return peer.UnreadyCount == peer.NodeCount
	}
	if a.options.Liveness.IsPeerSiteGone() {
		// Only the witness can tell a lost peer from a link cut, in which the peer serves all homes.
		if presence, err := witness.QueryPresence(ctx, a.options.Transport, witness.FenceUnchanged); err == nil && presence.IsSettled {
			return 2*len(presence.HeardNodes) < len(a.options.GetPeerNodes()) || a.hasTakenOver()
		}
	}
	return a.isDrainOverridden.Load()
}

// hasTakenOver reports whether this site is the home of envelopes of the peer, which cannot get them back during a link cut.
func (a *StatusAggregator) hasTakenOver() bool {
	return slices.ContainsFunc(a.collectSiteSummary(false).Shards, func(summary *shard.Summary) bool {
		return summary.GetHeader().GetProtocol().GetPeerWatermark() != 0
	})
}

// isDraining needs all nodes, so that it is false once a resume has been acknowledged. s may be nil.
func (s *Summary) isDraining() bool {
	return s.GetDrainingCount() > 0 && s.DrainingCount == s.NodeCount
}
