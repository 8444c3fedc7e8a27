package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const retryDelay = 10 * time.Millisecond

// shardClient submits operations to the leaders of this site's shards.
type shardClient struct {
	*siteView
	// onSharedBatch is called when rows of a bulk send have shared a shard with other steps.
	onSharedBatch func()
}

func (c *shardClient) getShard(key ids.EnvelopeKey) ids.Shard {
	return key.GetID().GetShard(c.options.ShardCount)
}

// getFileShard returns the shard that owes a file which belongs to no envelope.
func (c *shardClient) getFileShard(key ids.FileKey) ids.Shard {
	return ids.Shard(int(key.GetGroup()) % c.options.ShardCount)
}

// submitOperations returns one result per operation. It follows changes of leader, which is safe
// because every write has a request id.
func (c *shardClient) submitOperations(ctx context.Context, id ids.Shard, operations []*shard.Operation) ([]*shard.Result, error) {
	if operations[0].Kind == shard.OperationKind_OPERATION_KIND_WRITE && !operations[0].IsAuditRecord() && c.options.IsSpaceScarce() {
		return nil, problem.Unavailablef(problem.ReasonDiskFull, "the disk of the node that received the request is full").WithNotApplied()
	}
	// A bulk send outlasts the check at its start.
	if err := c.checkNotFencedOrIsolated(); err != nil && operations[0].Request.GetIsBulk() {
		return nil, problem.MarkNotApplied(err)
	}
	results := make([]*shard.Result, len(operations))
	deadline, minGeneration := time.Now().Add(shardhost.OperationTimeout), c.options.SiteMap.GetMap().GetMinGeneration(id)
	for pending := operations; ; {
		attempt, isLate, err := c.callLeader(ctx, id, pending, time.Until(deadline))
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
			if slices.ContainsFunc(results, hasSingleSiteReceipt) || operations[0].Kind == shard.OperationKind_OPERATION_KIND_RECORD_UPLOAD && results[0].Problem == nil {
				if err := c.confirmSingleSiteWrite(ctx, id, minGeneration); err != nil {
					return nil, err
				}
			}
			return results, nil
		}
		if isLate {
			return nil, problem.Unavailablef(problem.ReasonTimeout, "the leader of shard %d at site %s runs, but did not answer in time", id, c.site)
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
// with a *problem.Error has had no effect. isLate means that timeout has passed at a leader that counts as up.
func (c *shardClient) callLeader(ctx context.Context, id ids.Shard, operations []*shard.Operation, timeout time.Duration) (results []*shard.Result, isLate bool, err error) {
	type outcome struct {
		reply *shard.Reply
		err   error
	}
	outcomes, span := make(chan outcome, 1), timing.StartSpan(ctx)
	call := &shard.Call{Operations: &shard.Operations{Operations: operations, TimeoutMilliseconds: uint32(max(timeout.Milliseconds(), 0))}}
	c.options.Shards.StartCall(id, call, timeout+shardhost.ReplyMargin, func(reply *shard.Reply, err error) { outcomes <- outcome{reply, err} })
	var result outcome
	defer func() { c.recordLeaderCall(ctx, span, id, result.reply) }()
	select {
	case result = <-outcomes:
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	if result.err != nil {
		retries := make([]*shard.Result, len(operations))
		for index := range retries {
			retries[index] = &shard.Result{NeedsRetry: true, IsAmbiguous: !errors.Is(result.err, transport.ErrNotSent)}
		}
		return retries, errors.Is(result.err, transport.ErrTimeout) && !errors.Is(result.err, transport.ErrNotSent), nil
	}
	if len(result.reply.Results) != len(operations) {
		return nil, false, problem.Unavailablef(problem.ReasonStarting, "shard %d at site %s is being rebuilt or has halted", id, c.site)
	}
	if operations[0].Request.GetIsBulk() && !result.reply.HasOnlyBulkSteps {
		c.onSharedBatch()
	}
	return result.reply.Results, false, nil
}

func (c *shardClient) submitOperation(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
	results, err := c.submitOperations(ctx, id, []*shard.Operation{operation})
	if err != nil {
		return nil, err
	}
	return results[0], results[0].GetError()
}
