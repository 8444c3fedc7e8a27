package merge

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

// Acknowledgement describes what the operator has given up.
type Acknowledgement struct {
	Loss shard.LossTotals `json:"loss"`
	// ReleasedCount counts the damaged replicas and disks that were deleted.
	ReleasedCount int `json:"released_replicas"`
}

// AcknowledgeLoss clears the loss reports of all shards, and releases the damaged replicas. It requires a service that has started.
func (s *Service) AcknowledgeLoss(ctx context.Context) (*Acknowledgement, error) {
	acknowledged := &Acknowledgement{}
	var mutex sync.Mutex
	var calls errgroup.Group
	for id := range ids.Shard(s.options.ShardCount) {
		calls.Go(func() error {
			result, err := s.live.Load().submitOperation(ctx, id, newOperation(ids.EnvelopeKey{}, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS}))
			mutex.Lock()
			defer mutex.Unlock()
			acknowledged.Loss.AddReport(result.GetLoss())
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	counts, err := callLiveNodes[int](ctx, s, methodReleaseDamaged)
	if err != nil {
		return nil, errors.Join(problem.Unavailablef(problem.ReasonOutcomeUnknown, "a node has not released its damaged replicas; repeat the request"), err)
	}
	for _, count := range counts {
		acknowledged.ReleasedCount += count
	}
	return acknowledged, nil
}
