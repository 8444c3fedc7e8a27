package coordinator

import (
	"cmp"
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
	backlog           backlogGuard
	isDrainOverridden atomic.Bool
}

func newStatusAggregator(view *siteView) *StatusAggregator {
	a := &StatusAggregator{siteView: view}
	a.handleInBackground(methodNodeSummary, transport.ScopeSite, a.serveNodeSummary)
	a.handleInBackground(methodSiteSummary, transport.ScopeCluster, a.serveSiteSummary)
	a.handleInBackground(methodRelaySiteSummary, transport.ScopeSite, a.relaySiteSummary)
	a.handleInBackground(methodGetReadiness, transport.ScopeCluster, a.serveReadiness)
	return a
}

// GetStatus implements storeapi.Store. Concurrent calls share one query of the cluster.
func (a *StatusAggregator) GetStatus(context.Context) (storeapi.Status, error) {
	shared, _, _ := a.statusCalls.Do("", func() (any, error) {
		var local, peer *Summary
		var queries sync.WaitGroup
		probesWitness := a.isDraining()
		queries.Go(func() {
			a.waitForStalledNodes()
			local = a.collectStatusSummary(true)
		})
		queries.Go(func() { peer = a.requestPeerSummary(&SummaryRequest{ProbesWitness: probesWitness}) })
		queries.Wait()
		siteMap := a.options.SiteMap.GetMap()
		status := computeStatus(local, peer, a.options.ShardCount)
		status.Site, status.Node = a.site.String(), a.options.Transport.GetSelf().String()
		status.Mode, status.NodesTotal = siteMap.GetSiteMode(), len(siteMap.GetNodes())
		status.GCRoundsCompleted = int64(siteMap.GetCleanupRoundCount())
		for _, node := range siteMap.GetNodes() {
			if !a.options.Liveness.IsUp(node) {
				status.DownNodes = append(status.DownNodes, node)
			}
		}
		if status.Mode == storeapi.ModeDraining {
			status.TakeoverObstacle = cmp.Or(findTakeoverObstacle(peer, len(a.options.GetPeerNodes())), findDrainArchiveObstacle(local, peer),
				findSyncObstacle(local, peer, a.options.ShardCount))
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
func (a *StatusAggregator) waitForStalledNodes() {
	ctx, cancel := context.WithTimeout(context.Background(), stalledNodeTimeout)
	defer cancel()
	isStalled := func(node ids.NodeID) bool { return a.options.Liveness.HasFailedWithin(node, maxStallDuration) }
	for node := range a.options.Transport.CallEach(ctx, a.options.SiteMap.GetMap().GetNodes(), isStalled, methodNodeSummary, nil) {
		for isStalled(node) {
			if clock.Sleep(ctx, livenessPollInterval) != nil {
				return
			}
		}
	}
}

// CheckReadiness implements storeapi.Store.
func (a *StatusAggregator) CheckReadiness() error {
	err := a.checkCanServe()
	if owedBytes, isPeerPreferred := a.backlog.getState(); err == nil && isPeerPreferred && !a.options.Liveness.IsPeerSiteGone() {
		return problem.Unavailablef(problem.ReasonStarting, "site %s lacks %d bytes of files, which site %s serves", a.site, owedBytes, a.site.GetPeer())
	}
	return err
}

// checkCanServe is CheckReadiness without the preference for the peer site.
func (a *StatusAggregator) checkCanServe() error {
	if a.isDraining() && !a.isDrainOverridden.Load() {
		return problem.Unavailablef(problem.ReasonDraining, "site %s is draining", a.site)
	}
	if count := a.options.SiteMap.CountUnverifiedReplicas(); count > 0 {
		return problem.Unavailablef(problem.ReasonStarting, "%d restarted replicas on node %s wait for the other nodes of their shards", count, a.options.Transport.GetSelf())
	}
	if !a.options.Shards.AreReplicasSeeded() {
		return problem.Unavailablef(problem.ReasonStarting, "a shard on node %s is being rebuilt or has halted", a.options.Transport.GetSelf())
	}
	if err := a.checkNotFencedOrIsolated(); err != nil {
		if a.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced {
			a.rejoin.reset()
		}
		return err
	}
	if a.isMostOfSiteDown() {
		return problem.Unavailablef(problem.ReasonNoQuorum, "half or more of the nodes of site %s are down or not admitted", a.site)
	}
	if !a.rejoin.isComplete(a.hasRejoined) {
		return problem.Unavailablef(problem.ReasonStarting, "site %s is learning which envelopes site %s has taken over", a.site, a.site.GetPeer())
	}
	return nil
}

// isMostOfSiteDown differs from liveness.Monitor.IsIsolated in counting the nodes that answer but are not admitted,
// and in applying to a half of the site that is no quorum, or that has lost the peer site. Only a majority can find that site gone.
func (a *StatusAggregator) isMostOfSiteDown() bool {
	const minDownTime = 2 * time.Second
	siteMap := a.options.SiteMap.GetMap()
	liveNodes := slices.DeleteFunc(slices.Clone(siteMap.GetNodes()), func(node ids.NodeID) bool {
		return !a.options.Liveness.IsUp(node) && !a.options.Liveness.HasFailedWithin(node, minDownTime)
	})
	return !siteMap.IsQuorum(liveNodes) || a.options.Liveness.AwaitsVerdict() && 2*len(liveNodes) == len(siteMap.GetNodes())
}

// collectStatusSummary is collectSiteSummary with the coverage of the file groups.
func (a *StatusAggregator) collectStatusSummary(includesRepair bool) *Summary {
	counts := make(chan int, 1)
	go func() { counts <- a.options.Files.Coverage.CountUncovered(context.Background()) }()
	summary := a.collectSiteSummary(includesRepair)
	summary.UncoveredFileGroups = int32(<-counts)
	summary.UnwritableFileGroups = int32(a.options.SiteMap.GetMap().CountUnwritableFileGroups(func(node ids.NodeID) bool {
		return slices.Contains(summary.LiveNodes, uint32(node))
	}))
	return summary
}

// collectSiteSummary waits out an election, so that one does not make the owed figures incomplete.
func (a *StatusAggregator) collectSiteSummary(includesRepair bool) *Summary {
	for deadline := time.Now().Add(electionTimeout); ; time.Sleep(electionTimeout / 8) {
		summary := a.sumNodeSummaries(includesRepair)
		if len(summary.indexShards()) == a.options.ShardCount || time.Now().After(deadline) {
			return summary
		}
	}
}

func (a *StatusAggregator) sumNodeSummaries(includesRepair bool) *Summary {
	return a.requestNodeSummaries(&SummaryRequest{IncludesRepair: includesRepair})
}

func (a *StatusAggregator) requestNodeSummaries(request *SummaryRequest) *Summary {
	deadline := time.Now().Add(nodeSummaryTimeout)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	payload, _ := request.MarshalVT()
	total := &Summary{}
	replies := a.callReachableNodes(ctx, methodNodeSummary, payload)
	for _, id := range a.options.SiteMap.GetMap().GetNodes() {
		reply, hasAnswered := replies[id]
		if node := new(Summary); hasAnswered && node.UnmarshalVT(reply) == nil {
			total.addSummary(node)
		}
		if hasAnswered || a.options.Liveness.IsUp(id) {
			total.LiveNodes = append(total.LiveNodes, uint32(id))
		}
	}
	// After a quicker failure, the heartbeats may not have noticed yet that the node has stopped.
	if !time.Now().Before(deadline) {
		total.UnresponsiveNodeCount = int32(len(total.LiveNodes)) - total.NodeCount
	}
	return total
}

func (a *StatusAggregator) serveNodeSummary(payload []byte) ([]byte, error) {
	var request SummaryRequest
	ctx, cancel := context.WithTimeout(context.Background(), nodeSummaryTimeout)
	defer cancel()
	shards, err := a.options.Shards.GetSummaries(ctx)
	if err = errors.Join(err, request.UnmarshalVT(payload)); err != nil {
		return nil, err
	}
	summary := &Summary{Shards: shards, NodeCount: 1, IsWitnessRecovering: a.options.Witness.IsRecovering()}
	summary.HasUnmergedReplicas = a.options.HasUnmergedReplicas()
	summary.AddArchiveView(a.options.GetArchiveView())
	if a.options.Witness.IsReachable() && (!request.ProbesWitness || a.options.Witness.ProbeWitness(ctx)) {
		summary.WitnessReachableCount = 1
	}
	if a.options.IsDiskFull() {
		summary.FullNodes = []uint32{uint32(a.options.Transport.GetSelf())}
	}
	if a.options.Shards.IsSpaceLow() {
		summary.LowSpaceNodes = summary.FullNodes
	}
	if a.options.Files.IsSpaceExhausted() {
		summary.ExhaustedNodes = summary.FullNodes
	}
	for _, id := range a.options.SiteMap.ListNonvotingShards(ctx) {
		summary.NonvotingReplicas = append(summary.NonvotingReplicas, &Replica{Shard: uint32(id), Node: uint32(a.options.Transport.GetSelf())})
	}
	if a.options.Files.HasSpaceMargin() {
		summary.SpaceMarginCount = 1
	}
	if a.isDraining() {
		summary.DrainingCount, summary.UnreadyCount = 1, 1
	} else if a.checkCanServe() != nil {
		summary.UnreadyCount = 1
	}
	summary.SetLostFiles(a.options.Files.Losses.ListLostFiles())
	if request.IncludesRepair {
		stats := a.options.Files.GetStats()
		summary.FilesStored = stats.FilesStored
		summary.UnderReplicated = int32(stats.UnderReplicatedGroups + a.options.SiteMap.CountUnderReplicated(ctx))
	}
	return summary.MarshalVT()
}

func (a *StatusAggregator) serveSiteSummary(payload []byte) ([]byte, error) {
	var request SummaryRequest
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if !request.ProbesWitness {
		return a.collectStatusSummary(false).MarshalVT()
	}
	probed := make(chan *Summary, 1)
	go func() { probed <- a.requestNodeSummaries(&request) }()
	summary := a.collectStatusSummary(false)
	summary.WitnessReachableCount = min(summary.WitnessReachableCount, (<-probed).WitnessReachableCount)
	return summary.MarshalVT()
}

func (a *StatusAggregator) relaySiteSummary(payload []byte) ([]byte, error) {
	if summary := a.queryPeerSite(nil, payload); summary != nil {
		return summary.MarshalVT()
	}
	return nil, errors.New("the peer site does not answer")
}

// fetchPeerSummary returns nil if the peer site answers neither this node nor its neighbors.
func (a *StatusAggregator) fetchPeerSummary() *Summary {
	return a.requestPeerSummary(&SummaryRequest{})
}

func (a *StatusAggregator) requestPeerSummary(request *SummaryRequest) *Summary {
	payload, _ := request.MarshalVT()
	neighbors := a.selectLiveNodes(a.options.SiteMap.GetMap().GetNodes())
	return a.queryPeerSite(slices.DeleteFunc(neighbors, func(node ids.NodeID) bool { return node == a.options.Transport.GetSelf() }), payload)
}

// queryPeerSite also asks relays after the first hedge delay, in case only this node has lost its route.
func (a *StatusAggregator) queryPeerSite(relays []ids.NodeID, payload []byte) *Summary {
	candidates := a.selectLiveNodes(a.options.GetPeerNodes())
	deadline := time.Now().Add(peerSummaryTimeout)
	summaries := make(chan *Summary, len(candidates)+len(relays))
	askNode := func(nodes []ids.NodeID, index int, method transport.Method) {
		if index < 0 || index >= len(nodes) {
			return
		}
		node := nodes[(index+int(a.options.Transport.GetSelf().GetNumber()))%len(nodes)]
		a.options.Transport.StartCall(node, transport.ChannelRequest, method, peerSummaryTimeout, func(reply []byte, err error) {
			if summary := new(Summary); err == nil && summary.UnmarshalVT(reply) == nil {
				summaries <- summary
			}
		}, payload)
	}
	for index := 0; time.Now().Before(deadline) && !a.options.Liveness.IsPeerSiteGone(); index++ {
		askNode(candidates, index, methodSiteSummary)
		askNode(relays, index-min(len(candidates), 1), methodRelaySiteSummary)
		select {
		case summary := <-summaries:
			return summary
		case <-time.After(a.options.Transport.ExtendTimeout(peerSummaryHedgeDelay)):
		}
	}
	return nil
}
