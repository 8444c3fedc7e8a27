package merge

import (
	"context"
	"errors"
	"maps"
	"slices"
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

// checkNoSourceIsDamaged precedes the clearing of the reports, after which releaseCoveredSources would delete the damaged replicas.
func (s *Service) checkNoSourceIsDamaged(ctx context.Context) error {
	replies, err := callLiveNodes[sourcesByShard](ctx, s, methodListSources)
	if err != nil {
		return errors.Join(problem.Unavailablef(problem.ReasonTimeout, "a node has not listed its damaged replicas; repeat the request"), err)
	}
	var nodes []ids.NodeID
	for _, reply := range replies {
		for _, source := range slices.Concat(slices.Collect(maps.Values(reply))...) {
			if source.IsDamaged {
				nodes = append(nodes, source.Node)
			}
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	return problem.Errorf(problem.InvalidTransition,
		"this would delete the replicas on the nodes %v that are damaged or await files, which may be the last copy of acknowledged steps. "+
			"Repair those disks, upload the files, or copy their quarantine directories; then add --confirm-data-loss (confirm_data_loss=true)", slices.Compact(slices.Sorted(slices.Values(nodes))))
}

// AcknowledgeLoss clears the loss reports of all shards. With isLossConfirmed it releases the damaged replicas, and otherwise
// it fails if there are any. It requires a service that has started.
func (s *Service) AcknowledgeLoss(ctx context.Context, isLossConfirmed bool) (*Acknowledgement, error) {
	if !isLossConfirmed {
		if err := s.checkNoSourceIsDamaged(ctx); err != nil {
			return nil, err
		}
	}
	acknowledged := &Acknowledgement{}
	var mutex sync.Mutex
	var calls errgroup.Group
	for id := range ids.Shard(s.options.ShardCount) {
		calls.Go(func() error {
			result, err := s.live.Load().submitLossChange(ctx, id, &shard.MergeRequest{Action: shard.MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS})
			mutex.Lock()
			defer mutex.Unlock()
			acknowledged.Loss.AddReport(result.GetLoss())
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	if !isLossConfirmed {
		return acknowledged, nil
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
