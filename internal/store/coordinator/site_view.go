package coordinator

import (
	"context"
	"maps"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

// siteView reads the state of this node's site and calls its nodes. All services share one.
type siteView struct {
	options Options
	site    ids.Site
}

func (v *siteView) handleInBackground(method transport.Method, scope transport.Scope, serve func(payload []byte) ([]byte, error)) {
	v.options.Transport.Handle(method, scope, func(request *transport.Request) {
		go func() { request.Answer(serve(request.Payload)) }()
	})
}

// checkNotFencedOrIsolated keeps a fenced site, and a node that cannot reach a majority of its site,
// from accepting work that it could not replicate.
func (v *siteView) checkNotFencedOrIsolated() error {
	if v.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced {
		return shard.NewFencedError(v.site, false)
	}
	if v.options.Liveness.IsIsolated() {
		return problem.Unavailablef(problem.ReasonNoQuorum, "node %s cannot reach most of site %s", v.options.Transport.GetSelf(), v.site)
	}
	return nil
}

func (v *siteView) isFenced() bool {
	return v.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced
}

func (v *siteView) isDraining() bool {
	return v.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeDraining
}

func (v *siteView) selectLiveNodes(nodes []ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !v.options.Liveness.IsUp(node) })
}

// callSiteNodes calls every live node of this site, and returns the replies of those that answered.
func (v *siteView) callSiteNodes(ctx context.Context, method transport.Method, payload []byte) [][]byte {
	return slices.Collect(maps.Values(v.options.Transport.CallEach(ctx, v.options.SiteMap.GetMap().GetNodes(), v.options.Liveness.IsUp, method, payload)))
}

func (v *siteView) getRelay() transport.Relay {
	return transport.Relay{Transport: v.options.Transport, Method: methodRelayNodeCall, IsUp: v.options.Liveness.IsUp}
}

// callReachableNodes is callSiteNodes, and also calls the nodes that only another live node reaches.
func (v *siteView) callReachableNodes(ctx context.Context, method transport.Method, payload []byte) map[ids.NodeID][]byte {
	nodes := v.options.SiteMap.GetMap().GetNodes()
	waitForRelayed := v.getRelay().CallDownNodes(ctx, nodes, method, payload)
	replies := v.options.Transport.CallEach(ctx, nodes, v.options.Liveness.IsUp, method, payload)
	maps.Copy(replies, waitForRelayed())
	return replies
}

func (v *siteView) countNodes() int { return len(v.options.SiteMap.GetMap().GetNodes()) }
