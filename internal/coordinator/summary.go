package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/transport"
)

const (
	nodeSummaryTimeout = 1200 * time.Millisecond
	electionTimeout    = 600 * time.Millisecond
	peerSummaryTimeout = 2 * time.Second
	// peerSummaryHedgeDelay is the wait before another node of the peer site is asked as well.
	peerSummaryHedgeDelay = 400 * time.Millisecond
)

// GetStatus implements service.Store. Concurrent calls share one query of the cluster.
func (c *Coordinator) GetStatus(context.Context) (service.Status, error) {
	shared, _, _ := c.statusCalls.Do("", func() (any, error) {
		var local, peer *Summary
		var queries sync.WaitGroup
		queries.Go(func() { local = c.collectSiteSummary(true) })
		queries.Go(func() { peer = c.fetchPeerSummary() })
		queries.Wait()
		siteMap := c.options.SiteMap.GetMap()
		status := computeStatus(local, peer, c.options.ShardCount)
		status.Site, status.Node = c.site.String(), c.options.Transport.GetSelf().String()
		status.Mode, status.NodesTotal = siteMap.GetSiteMode(), len(siteMap.GetNodes())
		status.GCRoundsCompleted = int64(siteMap.GetCleanupRoundCount())
		return status, nil
	})
	return shared.(service.Status), nil
}

// CheckReadiness implements service.Store.
func (c *Coordinator) CheckReadiness() error {
	if c.options.SiteMap.GetMap().GetSiteMode() == service.ModeDraining {
		return problem.Unavailablef(problem.ReasonDraining, "site %s is draining", c.site)
	}
	if !c.options.Shards.AreReplicasSeeded() {
		return problem.Unavailablef(problem.ReasonStarting, "a shard on node %s is being rebuilt or has halted", c.options.Transport.GetSelf())
	}
	if err := c.checkNotFencedOrIsolated(); err != nil {
		if c.options.SiteMap.GetMap().GetSiteMode() == service.ModeFenced {
			c.rejoin.reset()
		}
		return err
	}
	if !c.rejoin.isComplete(c.hasRejoined) {
		return problem.Unavailablef(problem.ReasonStarting, "site %s is learning which envelopes site %s has taken over", c.site, c.site.GetPeer())
	}
	return nil
}

// callSiteNodes calls every live node of this site, and returns the replies of those that answered.
func (c *Coordinator) callSiteNodes(ctx context.Context, method transport.Method, payload []byte) (replies [][]byte) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range c.options.SiteMap.GetMap().GetNodes() {
		if !c.options.Liveness.IsUp(node) {
			continue
		}
		calls.Go(func() {
			if reply, err := c.options.Transport.Call(ctx, node, transport.ChannelRequest, method, payload); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies = append(replies, reply)
			}
		})
	}
	calls.Wait()
	return replies
}

// collectSiteSummary waits out an election, so that one does not make the owed figures incomplete.
func (c *Coordinator) collectSiteSummary(includesRepair bool) *Summary {
	for deadline := time.Now().Add(electionTimeout); ; time.Sleep(electionTimeout / 8) {
		summary := c.sumNodeSummaries(includesRepair)
		if len(summary.indexShards()) == c.options.ShardCount || time.Now().After(deadline) {
			return summary
		}
	}
}

func (c *Coordinator) sumNodeSummaries(includesRepair bool) *Summary {
	ctx, cancel := context.WithTimeout(context.Background(), nodeSummaryTimeout)
	defer cancel()
	request, _ := (&SummaryRequest{IncludesRepair: includesRepair}).MarshalVT()
	total := &Summary{}
	for _, reply := range c.callSiteNodes(ctx, methodNodeSummary, request) {
		if node := new(Summary); node.UnmarshalVT(reply) == nil {
			total.addSummary(node)
		}
	}
	return total
}

func (c *Coordinator) serveNodeSummary(payload []byte) ([]byte, error) {
	var request SummaryRequest
	ctx, cancel := context.WithTimeout(context.Background(), nodeSummaryTimeout)
	defer cancel()
	shards, err := c.options.Shards.GetSummaries(ctx)
	if err = errors.Join(err, request.UnmarshalVT(payload)); err != nil {
		return nil, err
	}
	summary := &Summary{Shards: shards, NodeCount: 1, IsWitnessRecovering: c.options.Witness.IsRecovering()}
	if c.options.Witness.IsReachable() {
		summary.WitnessReachableCount = 1
	}
	if c.space.isDiskFull(c.options.CheckFreeSpace) {
		summary.FullNodes = []uint32{uint32(c.options.Transport.GetSelf())}
	}
	summary.SetLostFiles(c.options.Files.ListLostFiles())
	if request.IncludesRepair {
		stats := c.options.Files.GetStats()
		summary.FilesStored = stats.FilesStored
		summary.UnderReplicated = int32(stats.UnderReplicatedGroups + c.options.SiteMap.CountUnderReplicated(ctx))
	}
	return summary.MarshalVT()
}

func (c *Coordinator) serveSiteSummary([]byte) ([]byte, error) {
	return c.collectSiteSummary(false).MarshalVT()
}

// fetchPeerSummary returns nil if the peer site does not answer.
func (c *Coordinator) fetchPeerSummary() *Summary {
	candidates := c.selectLiveNodes(c.options.GetPeerNodes())
	deadline := time.Now().Add(peerSummaryTimeout)
	summaries := make(chan *Summary, len(candidates))
	for index := 0; time.Now().Before(deadline) && !c.options.Liveness.IsPeerSiteGone(); index++ {
		if index < len(candidates) {
			node := candidates[(index+int(c.options.Transport.GetSelf().GetNumber()))%len(candidates)]
			c.options.Transport.StartCall(node, transport.ChannelRequest, methodSiteSummary, peerSummaryTimeout, func(reply []byte, err error) {
				if summary := new(Summary); err == nil && summary.UnmarshalVT(reply) == nil {
					summaries <- summary
				}
			})
		}
		select {
		case summary := <-summaries:
			return summary
		case <-time.After(peerSummaryHedgeDelay):
		}
	}
	return nil
}
