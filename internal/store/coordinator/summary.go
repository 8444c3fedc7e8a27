package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/transport"
)

const (
	nodeSummaryTimeout = 1200 * time.Millisecond
	electionTimeout    = 600 * time.Millisecond
	peerSummaryTimeout = 2 * time.Second
	// peerSummaryHedgeDelay is the wait before another node of the peer site is asked as well.
	peerSummaryHedgeDelay = 400 * time.Millisecond
	// The status waits for up to stalledNodeTimeout for a node that has been down for less than maxStallDuration.
	stalledNodeTimeout   = time.Second
	maxStallDuration     = 2 * time.Second
	livenessPollInterval = 10 * time.Millisecond
)

// StatusAggregator sums the summaries of the nodes of both sites, and decides this node's readiness.
type StatusAggregator struct {
	*siteView
	statusCalls       singleflight.Group
	rejoin            rejoinGuard
	isDrainOverridden atomic.Bool
}

func newStatusAggregator(view *siteView) *StatusAggregator {
	c := &StatusAggregator{siteView: view}
	c.handleInBackground(methodNodeSummary, transport.ScopeSite, c.serveNodeSummary)
	c.handleInBackground(methodSiteSummary, transport.ScopeCluster, c.serveSiteSummary)
	c.handleInBackground(methodRelaySiteSummary, transport.ScopeSite, c.relaySiteSummary)
	return c
}

// GetStatus implements service.Store. Concurrent calls share one query of the cluster.
func (c *StatusAggregator) GetStatus(context.Context) (storeapi.Status, error) {
	shared, _, _ := c.statusCalls.Do("", func() (any, error) {
		var local, peer *Summary
		var queries sync.WaitGroup
		probesWitness := c.isDraining()
		queries.Go(func() {
			c.waitForStalledNodes()
			local = c.collectStatusSummary(true)
		})
		queries.Go(func() { peer = c.requestPeerSummary(&SummaryRequest{ProbesWitness: probesWitness}) })
		queries.Wait()
		siteMap := c.options.SiteMap.GetMap()
		status := computeStatus(local, peer, c.options.ShardCount)
		status.Site, status.Node = c.site.String(), c.options.Transport.GetSelf().String()
		status.Mode, status.NodesTotal = siteMap.GetSiteMode(), len(siteMap.GetNodes())
		status.GCRoundsCompleted = int64(siteMap.GetCleanupRoundCount())
		for _, node := range siteMap.GetNodes() {
			if !c.options.Liveness.IsUp(node) {
				status.DownNodes = append(status.DownNodes, node)
			}
		}
		if status.Mode == storeapi.ModeDraining {
			status.TakeoverObstacle = findTakeoverObstacle(peer, len(c.options.GetPeerNodes()))
			if peer.isDraining() {
				status.TakeoverObstacle = "the other site is draining too; run 'serafin site resume' for one of them"
			}
			if status.TakeoverObstacle == "" && !probesWitness {
				status.TakeoverObstacle = "the other site has not called the witness since the drain began"
			}
		}
		return status, nil
	})
	return shared.(storeapi.Status), nil
}

// waitForStalledNodes returns once each node that has just missed a heartbeat is up again or has failed a call, or after stalledNodeTimeout.
func (c *StatusAggregator) waitForStalledNodes() {
	ctx, cancel := context.WithTimeout(context.Background(), stalledNodeTimeout)
	defer cancel()
	isStalled := func(node ids.NodeID) bool { return c.options.Liveness.HasFailedWithin(node, maxStallDuration) }
	for node := range c.options.Transport.CallEach(ctx, c.options.SiteMap.GetMap().GetNodes(), isStalled, methodNodeSummary, nil) {
		for isStalled(node) {
			if clock.Sleep(ctx, livenessPollInterval) != nil {
				return
			}
		}
	}
}

// CheckReadiness implements service.Store.
func (c *StatusAggregator) CheckReadiness() error {
	if c.isDraining() && !c.isDrainOverridden.Load() {
		return problem.Unavailablef(problem.ReasonDraining, "site %s is draining", c.site)
	}
	if count := c.options.SiteMap.CountUnverifiedReplicas(); count > 0 {
		return problem.Unavailablef(problem.ReasonStarting, "%d restarted replicas on node %s wait for the other nodes of their shards", count, c.options.Transport.GetSelf())
	}
	if !c.options.Shards.AreReplicasSeeded() {
		return problem.Unavailablef(problem.ReasonStarting, "a shard on node %s is being rebuilt or has halted", c.options.Transport.GetSelf())
	}
	if err := c.checkNotFencedOrIsolated(); err != nil {
		if c.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced {
			c.rejoin.reset()
		}
		return err
	}
	if c.isMostOfSiteDown() {
		return problem.Unavailablef(problem.ReasonNoQuorum, "most nodes of site %s are down or not admitted", c.site)
	}
	if !c.rejoin.isComplete(c.hasRejoined) {
		return problem.Unavailablef(problem.ReasonStarting, "site %s is learning which envelopes site %s has taken over", c.site, c.site.GetPeer())
	}
	return nil
}

// isMostOfSiteDown differs from liveness.Monitor.IsIsolated in counting the nodes that answer but are not admitted.
func (c *StatusAggregator) isMostOfSiteDown() bool {
	const minDownTime = 2 * time.Second
	nodes, downCount := c.options.SiteMap.GetMap().GetNodes(), 0
	for _, node := range nodes {
		if !c.options.Liveness.IsUp(node) && !c.options.Liveness.HasFailedWithin(node, minDownTime) {
			downCount++
		}
	}
	return 2*downCount > len(nodes)
}

// collectStatusSummary is collectSiteSummary with the coverage of the file groups.
func (c *StatusAggregator) collectStatusSummary(includesRepair bool) *Summary {
	counts := make(chan int, 1)
	go func() { counts <- c.options.Files.Coverage.CountUncovered(context.Background()) }()
	summary := c.collectSiteSummary(includesRepair)
	summary.UncoveredFileGroups = int32(<-counts)
	return summary
}

// collectSiteSummary waits out an election, so that one does not make the owed figures incomplete.
func (c *StatusAggregator) collectSiteSummary(includesRepair bool) *Summary {
	for deadline := time.Now().Add(electionTimeout); ; time.Sleep(electionTimeout / 8) {
		summary := c.sumNodeSummaries(includesRepair)
		if len(summary.indexShards()) == c.options.ShardCount || time.Now().After(deadline) {
			return summary
		}
	}
}

func (c *StatusAggregator) sumNodeSummaries(includesRepair bool) *Summary {
	return c.requestNodeSummaries(&SummaryRequest{IncludesRepair: includesRepair})
}

func (c *StatusAggregator) requestNodeSummaries(request *SummaryRequest) *Summary {
	deadline := time.Now().Add(nodeSummaryTimeout)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	payload, _ := request.MarshalVT()
	total := &Summary{}
	replies := c.callReachableNodes(ctx, methodNodeSummary, payload)
	for _, id := range c.options.SiteMap.GetMap().GetNodes() {
		reply, hasAnswered := replies[id]
		if node := new(Summary); hasAnswered && node.UnmarshalVT(reply) == nil {
			total.addSummary(node)
		}
		if hasAnswered || c.options.Liveness.IsUp(id) {
			total.LiveNodes = append(total.LiveNodes, uint32(id))
		}
	}
	// After a quicker failure, the heartbeats may not have noticed yet that the node has stopped.
	if !time.Now().Before(deadline) {
		total.UnresponsiveNodeCount = int32(len(total.LiveNodes)) - total.NodeCount
	}
	return total
}

func (c *StatusAggregator) serveNodeSummary(payload []byte) ([]byte, error) {
	var request SummaryRequest
	ctx, cancel := context.WithTimeout(context.Background(), nodeSummaryTimeout)
	defer cancel()
	shards, err := c.options.Shards.GetSummaries(ctx)
	if err = errors.Join(err, request.UnmarshalVT(payload)); err != nil {
		return nil, err
	}
	summary := &Summary{Shards: shards, NodeCount: 1, IsWitnessRecovering: c.options.Witness.IsRecovering()}
	summary.HasUnmergedReplicas = c.options.HasUnmergedReplicas()
	if c.options.Witness.IsReachable() && (!request.ProbesWitness || c.options.Witness.ProbeWitness(ctx)) {
		summary.WitnessReachableCount = 1
	}
	if c.options.IsDiskFull() {
		summary.FullNodes = []uint32{uint32(c.options.Transport.GetSelf())}
	}
	if c.options.Files.IsSpaceExhausted() {
		summary.ExhaustedNodes = summary.FullNodes
	}
	for _, id := range c.options.SiteMap.ListNonvotingShards(ctx) {
		summary.NonvotingReplicas = append(summary.NonvotingReplicas, &Replica{Shard: uint32(id), Node: uint32(c.options.Transport.GetSelf())})
	}
	if c.options.Files.HasSpaceMargin() {
		summary.SpaceMarginCount = 1
	}
	if c.isDraining() {
		summary.DrainingCount, summary.UnreadyCount = 1, 1
	} else if c.CheckReadiness() != nil {
		summary.UnreadyCount = 1
	}
	summary.SetLostFiles(c.options.Files.Losses.ListLostFiles())
	if request.IncludesRepair {
		stats := c.options.Files.GetStats()
		summary.FilesStored = stats.FilesStored
		summary.UnderReplicated = int32(stats.UnderReplicatedGroups + c.options.SiteMap.CountUnderReplicated(ctx))
	}
	return summary.MarshalVT()
}

func (c *StatusAggregator) serveSiteSummary(payload []byte) ([]byte, error) {
	var request SummaryRequest
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if !request.ProbesWitness {
		return c.collectStatusSummary(false).MarshalVT()
	}
	probed := make(chan *Summary, 1)
	go func() { probed <- c.requestNodeSummaries(&request) }()
	summary := c.collectStatusSummary(false)
	summary.WitnessReachableCount = min(summary.WitnessReachableCount, (<-probed).WitnessReachableCount)
	return summary.MarshalVT()
}

func (c *StatusAggregator) relaySiteSummary(payload []byte) ([]byte, error) {
	if summary := c.queryPeerSite(nil, payload); summary != nil {
		return summary.MarshalVT()
	}
	return nil, errors.New("the peer site does not answer")
}

// fetchPeerSummary returns nil if the peer site answers neither this node nor its neighbors.
func (c *StatusAggregator) fetchPeerSummary() *Summary {
	return c.requestPeerSummary(&SummaryRequest{})
}

func (c *StatusAggregator) requestPeerSummary(request *SummaryRequest) *Summary {
	payload, _ := request.MarshalVT()
	neighbors := c.selectLiveNodes(c.options.SiteMap.GetMap().GetNodes())
	return c.queryPeerSite(slices.DeleteFunc(neighbors, func(node ids.NodeID) bool { return node == c.options.Transport.GetSelf() }), payload)
}

// queryPeerSite also asks relays after the first hedge delay, in case only this node has lost its route.
func (c *StatusAggregator) queryPeerSite(relays []ids.NodeID, payload []byte) *Summary {
	candidates := c.selectLiveNodes(c.options.GetPeerNodes())
	deadline := time.Now().Add(peerSummaryTimeout)
	summaries := make(chan *Summary, len(candidates)+len(relays))
	askNode := func(nodes []ids.NodeID, index int, method transport.Method) {
		if index < 0 || index >= len(nodes) {
			return
		}
		node := nodes[(index+int(c.options.Transport.GetSelf().GetNumber()))%len(nodes)]
		c.options.Transport.StartCall(node, transport.ChannelRequest, method, peerSummaryTimeout, func(reply []byte, err error) {
			if summary := new(Summary); err == nil && summary.UnmarshalVT(reply) == nil {
				summaries <- summary
			}
		}, payload)
	}
	for index := 0; time.Now().Before(deadline) && !c.options.Liveness.IsPeerSiteGone(); index++ {
		askNode(candidates, index, methodSiteSummary)
		askNode(relays, index-min(len(candidates), 1), methodRelaySiteSummary)
		select {
		case summary := <-summaries:
			return summary
		case <-time.After(peerSummaryHedgeDelay):
		}
	}
	return nil
}
