package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/sitemap"
)

const (
	fenceCheckInterval = 2 * time.Second
	fenceCommitTimeout = 5 * time.Second
)

// RunFenceMonitor fences this site if it blocks writes while the peer is healthy, so that the peer can
// take over. It resumes a site that has space again. It returns when ctx ends.
func (c *Coordinator) RunFenceMonitor(ctx context.Context) {
	c.options.Transport.MarkRecoveryMethod(methodConsentToFence) // A fenced site must be able to refuse.
	var current fenceAction
	var startTime time.Time
	for ctxtime.Sleep(ctx, fenceCheckInterval) == nil {
		if next := c.chooseFenceAction(); next != current {
			current, startTime = next, time.Now()
		}
		if current != actionNone && time.Since(startTime) >= current.getDelay() {
			c.runFenceAction(ctx, current)
		}
	}
}

// chooseFenceAction queries the site only if this node has a reason to: its disk is full, or it is the
// first live node and the site is fenced for space or has enough nodes down to break a quorum.
func (c *Coordinator) chooseFenceAction() fenceAction {
	siteMap, self := c.options.SiteMap.GetMap(), c.options.Transport.GetSelf()
	liveNodes := c.selectLiveNodes(siteMap.GetNodes())
	isFirstLiveNode := len(liveNodes) > 0 && liveNodes[0] == self
	if siteMap.GetSiteMode() == service.ModeFenced {
		if isFirstLiveNode && siteMap.IsFencedForSpace() && !isOutOfSpace(siteMap.GetFilePlacement(), c.collectSiteSummary(false)) {
			return actionResume
		}
		return actionNone
	}
	mayLackQuorums := isFirstLiveNode && canJudgeQuorums(len(liveNodes), len(siteMap.GetNodes()))
	if !mayLackQuorums && !c.options.IsDiskFull() {
		return actionNone
	}
	local := c.collectSiteSummary(false)
	isFirstFullNode := len(local.FullNodes) > 0 && slices.Min(local.FullNodes) == uint32(self)
	peerMemberCount := len(c.options.GetPeerNodes())
	switch {
	case mayLackQuorums && shouldFenceForQuorums(local, c.fetchPeerSummary(), c.options.ShardCount, peerMemberCount):
		return actionFenceForQuorums
	case isFirstFullNode && isOutOfSpace(siteMap.GetFilePlacement(), local) && shouldFenceForSpace(local, c.fetchPeerSummary(), c.options.ShardCount, peerMemberCount):
		return actionFenceForSpace
	default:
		return actionNone
	}
}

func (c *Coordinator) selectLiveNodes(nodes []ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !c.options.Liveness.IsUp(node) })
}

func (c *Coordinator) runFenceAction(ctx context.Context, action fenceAction) {
	ctx, cancel := context.WithTimeout(ctx, fenceCommitTimeout)
	defer cancel()
	if action == actionResume {
		slog.Warn("resuming this site, which has space again", "error", c.options.SiteMap.ResumeAfterSpaceFence(ctx))
		return
	}
	cause := sitemap.CauseLostQuorums
	if action == actionFenceForSpace {
		cause = sitemap.CauseNoSpace
	}
	slog.Error("fencing this site; `serafin site resume` ends this", "cause", cause, "error", c.options.SiteMap.FenceSelf(ctx, cause, c.requestFenceConsent))
}
