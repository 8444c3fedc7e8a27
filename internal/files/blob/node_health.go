package blob

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
)

// isDegraded is false for this node, which is on the path of its own requests anyway.
func (e *environment) isDegraded(node ids.NodeID) bool {
	return node != e.self && e.options.Health.IsDegraded(node)
}

func (e *environment) recordCall(node ids.NodeID, latency time.Duration) {
	if node.GetSite() == e.self.GetSite() {
		e.options.Background.RecordLiveCall(latency)
	}
}

// recordLiveWrite omits a degraded node, which is slow for a reason of its own.
func (e *environment) recordLiveWrite(node ids.NodeID, latency time.Duration) {
	if node != e.self && !e.isDegraded(node) {
		e.starvation.RecordLiveWrite(time.Now(), latency)
	}
}

func (e *environment) isCutFromPeerSite() bool {
	return e.options.Health.IsCutFromPeerSite()
}

// IsPeerChannelStalled is transfer.Links.IsPeerChannelStalled.
func (s *Service) IsPeerChannelStalled(ctx context.Context) bool {
	return s.links.IsPeerChannelStalled(ctx)
}
