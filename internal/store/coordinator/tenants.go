package coordinator

import (
	"context"
	"time"

	"serafin.example/store/internal/store/tenants"
)

// NewTenantService returns a service that calls the shards through c. Its background work ends with lifetime.
func (c *Coordinator) NewTenantService(lifetime context.Context, getAgreedTime func() time.Time) *tenants.Service {
	shards := c.EnvelopeService.shardClient
	return tenants.NewService(lifetime, tenants.Options{
		ShardCount: shards.options.ShardCount, SubmitOperation: shards.submitOperation, CheckServing: shards.checkCustodyAvailable,
		IsPeerSiteGone: shards.options.Liveness.IsPeerSiteGone, GetAgreedTime: getAgreedTime,
	})
}
