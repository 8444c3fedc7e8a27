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

func (c *siteView) handleInBackground(method transport.Method, scope transport.Scope, serve func(payload []byte) ([]byte, error)) {
	c.options.Transport.Handle(method, scope, func(request *transport.Request) {
		go func() { request.Answer(serve(request.Payload)) }()
	})
}

// checkNotFencedOrIsolated keeps a fenced site, and a node that cannot reach a majority of its site,
// from accepting work that it could not replicate.
func (c *siteView) checkNotFencedOrIsolated() error {
	if c.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced {
		return shard.NewFencedError(c.site, false)
	}
	if c.options.Liveness.IsIsolated() {
		return problem.Unavailablef(problem.ReasonNoQuorum, "node %s cannot reach most of site %s", c.options.Transport.GetSelf(), c.site)
	}
	return nil
}

func (c *siteView) isFenced() bool {
	return c.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced
}

func (c *siteView) isDraining() bool {
	return c.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeDraining
}

func (c *siteView) selectLiveNodes(nodes []ids.NodeID) []ids.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !c.options.Liveness.IsUp(node) })
}

// callSiteNodes calls every live node of this site, and returns the replies of those that answered.
func (c *siteView) callSiteNodes(ctx context.Context, method transport.Method, payload []byte) [][]byte {
	return slices.Collect(maps.Values(c.options.Transport.CallEach(ctx, c.options.SiteMap.GetMap().GetNodes(), c.options.Liveness.IsUp, method, payload)))
}

func (c *siteView) getRelay() transport.Relay {
	return transport.Relay{Transport: c.options.Transport, Method: methodRelayNodeCall, IsUp: c.options.Liveness.IsUp}
}

// callReachableNodes is callSiteNodes, and also calls the nodes that only another live node reaches.
func (c *siteView) callReachableNodes(ctx context.Context, method transport.Method, payload []byte) map[ids.NodeID][]byte {
	nodes := c.options.SiteMap.GetMap().GetNodes()
	waitForRelayed := c.getRelay().CallDownNodes(ctx, nodes, method, payload)
	replies := c.options.Transport.CallEach(ctx, nodes, c.options.Liveness.IsUp, method, payload)
	maps.Copy(replies, waitForRelayed())
	return replies
}
