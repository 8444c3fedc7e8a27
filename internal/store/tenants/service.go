// Package tenants sets the policies of tenants, measures their usage and enforces their quotas. Every shard stores a copy of each policy.
package tenants

import (
	"context"
	"encoding/binary"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/records/shard"
)

// Options configures a Service.
type Options struct {
	ShardCount int
	// SubmitOperation calls the leader of a shard at this site. It also returns the result's problem as an error.
	SubmitOperation func(context.Context, ids.Shard, *shard.Operation) (*shard.Result, error)
	// CheckServing returns nil if this node may submit operations on policies.
	CheckServing   func() error
	IsPeerSiteGone func() bool
	GetAgreedTime  func() time.Time
}

// Service is safe for concurrent use.
type Service struct {
	lifetime context.Context
	options  Options
	names    nameRegistry
}

// NewService returns a service whose background work ends with lifetime.
func NewService(lifetime context.Context, options Options) *Service {
	return &Service{lifetime: lifetime, options: options}
}

// getPrimaryShard returns the shard that stores the name of tenant even without a policy.
func (s *Service) getPrimaryShard(tenant ids.Tenant) ids.Shard {
	return ids.Shard(binary.BigEndian.Uint32(tenant[:]) % uint32(s.options.ShardCount))
}

// submitToAllShards returns one result per shard. A failure in one shard does not cancel the others.
func (s *Service) submitToAllShards(ctx context.Context, operation *shard.Operation) ([]*shard.Result, error) {
	if err := s.options.CheckServing(); err != nil {
		return nil, err
	}
	results := make([]*shard.Result, s.options.ShardCount)
	var calls errgroup.Group
	for index := range results {
		calls.Go(func() (err error) {
			results[index], err = s.options.SubmitOperation(ctx, ids.Shard(index), operation.NewAttempt(false))
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	watchdog.ReportProgress(ctx)
	return results, nil
}
