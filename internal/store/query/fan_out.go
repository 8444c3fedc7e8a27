package query

import (
	"context"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// A page of a list or of the feed calls every shard. Those calls queue with the signers' on the leaders.
const (
	// maxFanOutCallCount bounds the calls that the pages of one node have in flight.
	maxFanOutCallCount = 24
	// maxCallHoldTime is how long a call counts. It takes longer if it waits for the peer site or an election, or is a watch.
	maxCallHoldTime = 2 * time.Millisecond
	// maxQueuedCallCount bounds the calls of the pages that have started, unless there is only one.
	maxQueuedCallCount = 128
	// pageHoldTimePerShard ends the turn of a page, at the earliest when all its calls have had theirs.
	pageHoldTimePerShard = 4 * maxCallHoldTime / maxFanOutCallCount
	maxFanOutWait        = 2 * time.Second
)

var errFanOutQueueFull = problem.Errorf(problem.Overloaded, "the lists and feed reads in progress on this node leave no capacity for another")

// startFanOut waits for the tenant's turn to call every shard.
func (s *Service) startFanOut(ctx context.Context, tenant ids.Tenant) (endFanOut func(), err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, maxFanOutWait, errFanOutQueueFull)
	defer cancel()
	return s.fanOuts.AcquireCost(ctx, tenant, s.options.ShardCount, time.Duration(max(s.options.ShardCount, maxQueuedCallCount))*pageHoldTimePerShard)
}

// startFanOutCall waits for the tenant's turn to call one shard.
func (s *Service) startFanOutCall(ctx context.Context, tenant ids.Tenant) (endCall func(), err error) {
	return s.fanOutCalls.AcquireCost(ctx, tenant, 1, maxCallHoldTime)
}
