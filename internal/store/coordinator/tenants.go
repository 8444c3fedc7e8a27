package coordinator

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/tenants"
)

// NewTenantService returns a service that calls the shards through c. Its background work ends with lifetime.
func (c *Coordinator) NewTenantService(lifetime context.Context, fileGracePeriod time.Duration, getAgreedTime func() time.Time) *tenants.Service {
	shards := c.EnvelopeService.shardClient
	options := shards.options
	return tenants.NewService(lifetime, tenants.Options{
		ShardCount: options.ShardCount, SubmitOperation: shards.submitOperation, CheckServing: shards.checkCustodyAvailable, NewPlacement: c.newPlacement,
		IsPeerSiteGone: options.Liveness.IsPeerSiteGone, GetAgreedTime: getAgreedTime, FileGracePeriod: fileGracePeriod, FindReferenced: c.fileRecords.findReferencedAtSite,
		Transport: options.Transport, IsUp: options.Liveness.IsUp, GetPeerNodes: options.GetPeerNodes,
		GetSiteNodes: func() []ids.NodeID { return options.SiteMap.GetMap().GetNodes() },
	})
}

// findReferencedAtSite does not ask the peer site, so it also works during an outage.
func (r *fileRecords) findReferencedAtSite(ctx context.Context, keys []ids.FileKey) (isReferenced []bool, err error) {
	if err := r.searchSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.searchSlots.Release(1)
	for page := range slices.Chunk(keys, shard.MaxCleanupKeys) {
		found, err := r.findSiteReferences(ctx, newFileRequest(page))
		if err != nil {
			return nil, err
		}
		isReferenced = append(isReferenced, found.IsReferenced...)
	}
	return isReferenced, nil
}
