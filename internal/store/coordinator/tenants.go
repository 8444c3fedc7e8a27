package coordinator

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/tenants"
)

// NewTenantService returns a service that calls the shards through c. Its background work ends with lifetime.
func (c *Coordinator) NewTenantService(lifetime context.Context, fileGracePeriod time.Duration, getAgreedTime func() time.Time) *tenants.Service {
	shards := c.EnvelopeService.shardClient
	options := shards.options
	batcher := newReferenceBatcher(func(ctx context.Context, keys []ids.FileKey) (*shard.FileReply, error) {
		found, err := c.fileRecords.findSiteReferences(ctx, newFileRequest(keys))
		return &shard.FileReply{IsReferenced: found.GetIsReferenced()}, err
	})
	isFileListed := func(ctx context.Context, key ids.FileKey) (bool, error) {
		if err := c.admitSearch(ctx, key.GetTenant()); err != nil {
			return false, err
		}
		return (&referenceLookups{batcher: batcher}).startLookup(key).waitForResult(ctx)
	}
	return tenants.NewService(lifetime, tenants.Options{
		ShardCount: options.ShardCount, SubmitOperation: shards.submitOperation, CheckServing: shards.checkCustodyAvailable, NewPlacement: c.newPlacement,
		IsPeerSiteGone: options.Liveness.IsPeerSiteGone, GetAgreedTime: getAgreedTime, FileGracePeriod: fileGracePeriod, FindReferenced: c.fileRecords.findReferencedAtSite,
		IsFileListed: isFileListed, GetEnvelopeStatus: c.getEnvelopeStatus,
		Transport: options.Transport, IsUp: options.Liveness.IsUp, GetPeerNodes: options.GetPeerNodes,
		GetSiteNodes: func() []ids.NodeID { return options.SiteMap.GetMap().GetNodes() },
	})
}

// getEnvelopeStatus checks no files.
func (s *EnvelopeService) getEnvelopeStatus(ctx context.Context, key ids.EnvelopeKey) (envelope.Status, error) {
	page, err := s.readRecordPage(ctx, key, &shard.RecordRange{}, 1)
	if lastVersion := page.GetRemainder().GetLastVersion(); err == nil && lastVersion > 0 {
		page, err = s.readRecordPage(ctx, key, &shard.RecordRange{AfterVersion: lastVersion - 1, LastVersion: lastVersion}, lastVersion)
	}
	if err != nil {
		return 0, err
	}
	steps, err := page.DecodeSteps()
	if err != nil || len(steps) == 0 {
		return envelope.Status_STATUS_SENT, err
	}
	return steps[len(steps)-1].Status, nil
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
