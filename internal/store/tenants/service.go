// Package tenants sets the policies of tenants, measures their usage and enforces their quotas. Every shard stores a copy of each policy.
package tenants

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
)

const (
	// methodGetQuotaStatus takes a quotaRequest and returns a quotaReply, both in JSON.
	methodGetQuotaStatus = transport.MethodTenantsGetQuotaStatus
	methodNotifyQuota    = transport.MethodTenantsNotifyQuota
	// maxConcurrentPolicyBytes limits the shards that work on a large policy at once, so that other requests still run.
	maxConcurrentPolicyBytes = 4 << 20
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
	// NewPlacement returns nil below cluster version 6.
	NewPlacement func() *custody.Placement
	// FindReferenced reports for each key whether an envelope at this site lists the file.
	FindReferenced func(context.Context, []ids.FileKey) ([]bool, error)
	// IsFileListed is FindReferenced for a request. It shares a search with other requests, and is charged to the tenant.
	IsFileListed      func(context.Context, ids.FileKey) (bool, error)
	GetEnvelopeStatus func(context.Context, ids.EnvelopeKey) (envelope.Status, error)
	FileGracePeriod   time.Duration

	Transport                  *transport.Transport
	GetSiteNodes, GetPeerNodes func() []ids.NodeID
	IsUp                       func(ids.NodeID) bool
}

// Service is safe for concurrent use.
type Service struct {
	lifetime context.Context
	options  Options
	names    nameRegistry
	// cachedQuotas and meters map an ids.Tenant to a *cachedQuota and a *meter.
	cachedQuotas, meters sync.Map
	measurements         singleflight.Group
	noticedRevisions     quotaRevisions
	// envelopeUploadBytes has the size of this node's uploads for open envelopes of tenants with a quota.
	envelopeUploadBytes *lru.Cache[ids.EnvelopeKey, int64]
}

// NewService returns a service whose background work ends with lifetime.
func NewService(lifetime context.Context, options Options) *Service {
	s := &Service{lifetime: lifetime, options: options, noticedRevisions: quotaRevisions{revisions: map[ids.Tenant]int64{}}}
	options.Transport.Handle(methodMergeQuotaRevisions, transport.ScopeCluster, s.handleQuotaRevisions)
	s.envelopeUploadBytes, _ = lru.New[ids.EnvelopeKey, int64](maxTrackedEnvelopes) // It fails only for a size of 0.
	options.Transport.Handle(methodGetQuotaStatus, transport.ScopeSite, s.handleQuotaRequest)
	options.Transport.Handle(methodNotifyQuota, transport.ScopeCluster, s.handleQuotaNotice)
	return s
}

func hashTenant(tenant ids.Tenant) int { return int(binary.BigEndian.Uint16(tenant[:])) }

// getPrimaryShard returns the shard that stores the name of tenant even without a policy.
func (s *Service) getPrimaryShard(tenant ids.Tenant) ids.Shard {
	return ids.Shard(hashTenant(tenant) % s.options.ShardCount)
}

// submitToAllShards returns one result per shard. A failure in one shard does not cancel the others.
// policyBytes is the size of the policies that each shard decodes for operation.
func (s *Service) submitToAllShards(ctx context.Context, operation *shard.Operation, policyBytes int) ([]*shard.Result, error) {
	results := make([]*shard.Result, s.options.ShardCount)
	var calls errgroup.Group
	calls.SetLimit(max(maxConcurrentPolicyBytes/max(policyBytes, 1), 1))
	for index := range results {
		calls.Go(func() (err error) {
			results[index], err = s.options.SubmitOperation(ctx, ids.Shard(index), operation.NewAttempt(false))
			if err == nil {
				watchdog.ReportProgress(ctx)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}
