package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	fenceCheckInterval = 2 * time.Second
	fenceCommitTimeout = 5 * time.Second
	changePollInterval = 100 * time.Millisecond
)

// RunFenceMonitor fences this site if it blocks writes while the peer is healthy, so that the peer can
// take over. It resumes a site that has space and leaders again, and runs runDrainMonitor, runBacklogMonitor,
// runPeerReadinessMonitor and runBackupTimeAdoption. It returns when ctx ends.
func (c *SiteController) RunFenceMonitor(ctx context.Context) {
	c.options.Transport.MarkRecoveryMethod(methodConsentToFence) // A fenced site must be able to refuse.
	go c.status.runDrainMonitor(ctx)
	go c.status.runBacklogMonitor(ctx)
	go c.status.runPeerReadinessMonitor(ctx)
	go c.runBackupTimeAdoption(ctx)
	var current fenceAction
	var startTime time.Time
	for isFull := false; waitForChange(ctx, fenceCheckInterval, c.options.IsDiskFull, isFull) == nil; {
		wasFull := isFull
		isFull = c.options.IsDiskFull()
		if next := c.chooseFenceAction(isFull && !wasFull); next != current {
			current, startTime = next, time.Now()
		}
		if current != actionNone && time.Since(startTime) >= current.getDelay() {
			c.runFenceAction(ctx, current)
		}
	}
}

// waitForChange returns nil once getValue differs from previous, or after timeout.
func waitForChange(ctx context.Context, timeout time.Duration, getValue func() bool, previous bool) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := clock.Sleep(ctx, changePollInterval); err != nil || getValue() != previous || time.Now().After(deadline) {
			return err
		}
	}
}

// chooseFenceAction queries the site only if this node has a reason to: its disk is full, or it is the
// first live node and the site has fenced itself or has enough nodes down to break a quorum.
func (c *SiteController) chooseFenceAction(hasBecomeFull bool) fenceAction {
	siteMap, self := c.options.SiteMap.GetMap(), c.options.Transport.GetSelf()
	liveNodes := c.selectLiveNodes(siteMap.GetNodes())
	isFirstLiveNode := len(liveNodes) > 0 && liveNodes[0] == self
	// A decommission restores the write quorums of its node's file groups, but cannot proceed at a fenced site.
	lacksFileQuorum := isFirstLiveNode && siteMap.CountUnwritableFileGroups(func(node ids.NodeID) bool {
		return slices.Contains(liveNodes, node) || siteMap.IsDecommissioning(node)
	}) > 0
	if siteMap.GetSiteMode() == storeapi.ModeFenced {
		if isFirstLiveNode && !lacksFileQuorum && siteMap.HasAutomaticFence() && canResume(siteMap.GetFilePlacement(), siteMap.GetShardNodesBeforeMove, c.status.collectSiteSummary(false), c.options.ShardCount) {
			return actionResume
		}
		return actionNone
	}
	mayLackQuorums := isFirstLiveNode && canJudgeQuorums(len(liveNodes), len(siteMap.GetNodes()), siteMap.HasUnstableShards())
	if !mayLackQuorums && !c.options.IsDiskFull() {
		return actionNone
	}
	local := c.status.collectSiteSummary(false)
	isFirstFullNode := len(local.FullNodes) > 0 && slices.Min(local.FullNodes) == uint32(self)
	peerMemberCount := len(c.options.GetPeerNodes())
	switch {
	case mayLackQuorums && (lacksFileQuorum || lacksLeaders(local, c.options.ShardCount)) && shouldFenceForQuorums(local, c.status.fetchPeerSummary(), c.options.ShardCount, peerMemberCount):
		return actionFenceForQuorums
	case (isFirstFullNode || hasBecomeFull) && lacksSpace(siteMap.GetFilePlacement(), siteMap.GetShardNodesBeforeMove, local, c.options.ShardCount):
		// Without a delay, the heartbeats may not have noticed yet that the witness has failed.
		peer := c.status.requestPeerSummary(&SummaryRequest{ProbesWitness: true})
		return chooseSpaceAction(local, peer, c.options.ShardCount, len(siteMap.GetNodes()), peerMemberCount)
	default:
		return actionNone
	}
}

func (c *SiteController) runFenceAction(ctx context.Context, action fenceAction) {
	ctx, cancel := context.WithTimeout(ctx, fenceCommitTimeout)
	defer cancel()
	if action == actionResume {
		slog.Warn("resuming this site, which has space and shard leaders again", "error", c.options.SiteMap.EndAutomaticFence(ctx))
		return
	}
	cause := sitemap.CauseLostQuorums
	if action != actionFenceForQuorums {
		cause = sitemap.CauseNoSpace
	}
	slog.Error("fencing this site until the cause has ended", "cause", cause, "error", c.options.SiteMap.FenceSelf(ctx, cause, c.requestFenceConsent))
}
