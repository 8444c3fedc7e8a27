// Package coordinator implements service.Store on one node. It joins the two channels: it puts a
// request's files in place before a shard orders the step, and checks a record's files before a client sees it.
package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/cluster/witness"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// operationTimeout leaves time to answer within the API's limit of 4 s.
	operationTimeout = 3400 * time.Millisecond
	// replyMargin lets the leader's own, more specific timeout answer come first.
	replyMargin = 300 * time.Millisecond
	retryDelay  = 10 * time.Millisecond
)

const (
	methodNodeSummary = transport.MethodBaseCoordinator + iota
	methodSiteSummary
	methodDeclareDestroyed
	methodConsentToFence
	methodAcceptLostFiles
	// methodRelaySiteSummary returns the summary of the peer site.
	methodRelaySiteSummary
	// methodDeliverMap returns a sitemap.DeliveryReport in JSON.
	methodDeliverMap
	methodRelayNodeCall
)

// Options configures a Coordinator.
type Options struct {
	ClusterID  string
	ShardCount int
	// GetPeerNodes returns the current members of the peer site.
	GetPeerNodes func() []ids.NodeID
	Transport    *transport.Transport
	Liveness     *liveness.Monitor
	SiteMap      *sitemap.Manager
	Shards       *shardhost.Host
	Files        *blob.Service
	// HasUnmergedReplicas reports whether this node's quarantine may hold steps that the live shards lack.
	HasUnmergedReplicas func() bool
	// IsDiskFull reports whether this node's free space is within its reserve. It is called for every write.
	IsDiskFull func() bool
	Witness    *witness.Client
}

// Coordinator is safe for concurrent use.
type Coordinator struct {
	options              Options
	site                 ids.Site
	statusCalls          singleflight.Group
	feedWatches          feedWatches
	bulkScheduler        bulkScheduler
	feedReads            sharedFeedReads
	fanOuts, fanOutCalls fairQueue
	recordPager          recordPager
	rejoin               rejoinGuard
	isDrainOverridden    atomic.Bool
	references           *referenceBatcher
}

var _ storeapi.Store = (*Coordinator)(nil)

// New requires a site map manager that has started.
func New(options Options) *Coordinator {
	c := &Coordinator{options: options, site: options.Transport.GetSelf().GetSite()}
	c.fanOuts.capacity, c.fanOutCalls.capacity = maxQueuedCallCount, maxFanOutCallCount
	c.handleInBackground(methodNodeSummary, transport.ScopeSite, c.serveNodeSummary)
	c.handleInBackground(methodSiteSummary, transport.ScopeCluster, c.serveSiteSummary)
	c.handleInBackground(methodRelaySiteSummary, transport.ScopeSite, c.relaySiteSummary)
	options.Transport.MarkOperatorMethod(methodDeclareDestroyed)
	c.handleInBackground(methodDeclareDestroyed, transport.ScopeSite, c.serveDeclaration)
	c.handleInBackground(methodAcceptLostFiles, transport.ScopeSite, c.serveLossAcceptance)
	c.startFileRecords()
	c.handleInBackground(methodConsentToFence, transport.ScopeCluster, c.serveFenceConsent)
	c.handleInBackground(methodDeliverMap, transport.ScopeSite, c.serveMapDelivery)
	c.getRelay().ServeMethods(methodNodeSummary, methodAcceptLostFiles)
	c.rejoin.isComplete(c.hasRejoined)
	return c
}

func (c *Coordinator) handleInBackground(method transport.Method, scope transport.Scope, serve func(payload []byte) ([]byte, error)) {
	c.options.Transport.Handle(method, scope, func(request *transport.Request) {
		go func() { request.Answer(serve(request.Payload)) }()
	})
}

// checkNotFencedOrIsolated keeps a fenced site, and a node that cannot reach a majority of its site,
// from accepting work that it could not replicate.
func (c *Coordinator) checkNotFencedOrIsolated() error {
	if c.options.SiteMap.GetMap().GetSiteMode() == storeapi.ModeFenced {
		return shard.NewFencedError(c.site, false)
	}
	if c.options.Liveness.IsIsolated() {
		return problem.Unavailablef(problem.ReasonNoQuorum, "node %s cannot reach most of site %s", c.options.Transport.GetSelf(), c.site)
	}
	return nil
}

// submitOperations returns one result per operation. It follows changes of leader, which is safe
// because every write has a request id.
func (c *Coordinator) submitOperations(ctx context.Context, id ids.Shard, operations []*shard.Operation) ([]*shard.Result, error) {
	if operations[0].Kind == shard.OperationKind_OPERATION_KIND_WRITE && c.options.IsDiskFull() {
		return nil, problem.Unavailablef(problem.ReasonDiskFull, "the disk of the node that received the request is full").WithNotApplied()
	}
	// A bulk send outlasts the check at its start.
	if err := c.checkNotFencedOrIsolated(); err != nil && operations[0].Request.GetIsBulk() {
		return nil, problem.MarkNotApplied(err)
	}
	results := make([]*shard.Result, len(operations))
	deadline := time.Now().Add(operationTimeout)
	for pending := operations; ; {
		attempt, err := c.callLeader(ctx, id, pending, time.Until(deadline))
		if err != nil {
			return nil, markIfNotApplied(err, operations, pending)
		}
		var repeated []*shard.Operation
		next := 0
		for index := range results {
			if results[index] != nil {
				continue
			}
			if result := attempt[next]; result.NeedsRetry {
				repeated = append(repeated, pending[next].NewAttempt(result.IsAmbiguous))
			} else {
				results[index] = result
			}
			next++
		}
		if pending = repeated; len(pending) == 0 {
			return results, nil
		}
		if time.Until(deadline) < 2*retryDelay || c.options.Liveness.IsIsolated() {
			return nil, markIfNotApplied(problem.Unavailablef(problem.ReasonNoQuorum, "shard %d has no working leader at site %s", id, c.site), operations, pending)
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}

// markIfNotApplied marks err if all operations are still pending and no attempt of one can take effect.
func markIfNotApplied(err error, operations, pending []*shard.Operation) error {
	if len(pending) < len(operations) || slices.ContainsFunc(pending, (*shard.Operation).GetIsAmbiguous) {
		return err
	}
	return problem.MarkNotApplied(err)
}

// callLeader makes one attempt. A failed call gives results that ask for a retry. An attempt that ends
// with a *problem.Error has had no effect.
func (c *Coordinator) callLeader(ctx context.Context, id ids.Shard, operations []*shard.Operation, timeout time.Duration) ([]*shard.Result, error) {
	type outcome struct {
		reply *shard.Reply
		err   error
	}
	outcomes := make(chan outcome, 1)
	call := &shard.Call{Operations: &shard.Operations{Operations: operations, TimeoutMilliseconds: uint32(max(timeout.Milliseconds(), 0))}}
	c.options.Shards.StartCall(id, call, timeout+replyMargin, func(reply *shard.Reply, err error) { outcomes <- outcome{reply, err} })
	var result outcome
	select {
	case result = <-outcomes:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if result.err != nil {
		retries := make([]*shard.Result, len(operations))
		for index := range retries {
			retries[index] = &shard.Result{NeedsRetry: true, IsAmbiguous: !errors.Is(result.err, transport.ErrNotSent)}
		}
		return retries, nil
	}
	if len(result.reply.Results) != len(operations) {
		return nil, problem.Unavailablef(problem.ReasonStarting, "shard %d at site %s is being rebuilt or has halted", id, c.site)
	}
	if operations[0].Request.GetIsBulk() && !result.reply.HasOnlyBulkSteps {
		c.bulkScheduler.recordSigners()
	}
	return result.reply.Results, nil
}

func (c *Coordinator) submitOperation(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
	results, err := c.submitOperations(ctx, id, []*shard.Operation{operation})
	if err != nil {
		return nil, err
	}
	return results[0], results[0].GetError()
}
